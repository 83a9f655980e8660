package follow

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/ops/clock"
	"github.com/spotkv/spotkv/internal/ops/feed"
)

// This file reads the place of a feed, for a Region and for an Outflow. Both load a base, and apply segments until they need another.

var (
	errNeedsBase = errors.New("the segments cannot be applied without a new base")
	errNoBase    = errors.New("the feed has ended, and has no whole base to go on from")
)

// foundBase is a base with its folder.
type foundBase struct {
	*backup.Manifest
	folder backup.Storage
}

// awaitBase follows some errNeedsBase of a reader, and returns the newest whole base once that takes the reader further.
// It returns none if the place was only away, so that the reader can go on from its bookmark.
func awaitBase(ctx context.Context, place backup.Storage, id change.FeedID, at backup.Bookmark, why error, o backup.Options) (*foundBase, error) {
	forked := errors.Is(why, feed.ErrForked)
	for told := false; ; told = true {
		if forked && at.Check(ctx, place, o) == nil {
			return nil, pause(ctx, beat)
		}
		if err := checkSameFeed(ctx, place, id, o); err != nil {
			return nil, err
		}
		last, err := lastHeader(ctx, place, o)
		if err != nil {
			return nil, err
		}
		base, folder, err := backup.NewestBase(ctx, place, o)
		switch {
		case err != nil:
			return nil, err
		case base != nil && goesFurther(base, last, &at, why):
			return &foundBase{base, folder}, nil
		case last.End:
			return nil, fmt.Errorf("%s: %w", place, errNoBase)
		case !told:
			o.Tell("Waiting for a whole base, which the shipper takes. Any keys stay as they are meanwhile.")
		}
		if err := pause(ctx, beat); err != nil {
			return nil, err
		}
	}
}

// goesFurther reports whether a base and the segments up to the last give more than a reader has.
func goesFurther(base *backup.Manifest, last *feed.Header, at *backup.Bookmark, why error) bool {
	switch {
	case errors.Is(why, feed.ErrForked): // the reader's number means nothing in this history
		return base.Segment >= last.GapIn && last.By(at.Leads).Through >= at.Through
	case errors.Is(why, backup.ErrBaseGone):
		return true
	}
	return base.Segment >= at.Segment
}

// keepNotingFollowed shows the source that it can call a cut-over off in this place, until the context ends.
// A follower needs no right to write there, so a failure costs only that.
func keepNotingFollowed(ctx context.Context, place backup.Storage, tell func(string)) {
	for told := false; ctx.Err() == nil; _ = pause(ctx, beatsPerInspection*beat) {
		_, _, err := feed.Identify(ctx, place) // or it would write beneath a volume that is not mounted
		if err == nil {
			err = feed.NoteFollowed(ctx, place)
		}
		if err != nil && ctx.Err() == nil && !told {
			tell(fmt.Sprintf("A note could not be left in the feed's place: %v. Until one is, `import --abandon` on the source needs --accept-data-loss.", err))
			told = true
		}
	}
}

// checkSameFeed fails if a place has come to hold another feed. One that holds none may only be away.
func checkSameFeed(ctx context.Context, place backup.Storage, id change.FeedID, o backup.Options) error {
	return backup.Patiently(ctx, o, func() error {
		_, found, err := feed.Identify(ctx, place)
		switch {
		case errors.Is(err, feed.ErrNone):
			return nil
		case err == nil && found != id:
			return fmt.Errorf("%s now holds another feed", place)
		}
		return err
	})
}

// lastHeader returns an empty one if the shipper has yet to write its first.
func lastHeader(ctx context.Context, place backup.Storage, o backup.Options) (*feed.Header, error) {
	last, err := backup.LastSegment(ctx, place, o)
	if errors.Is(err, feed.ErrNone) {
		return new(feed.Header), nil
	}
	return last, err
}

// readSegments sends those after a bookmark. Once it has closed its channel, failure says why.
func readSegments(ctx context.Context, place backup.Storage, from backup.Bookmark, o backup.Options) (_ <-chan *backup.Stretch, failure func() error) {
	segments, cause := backup.FeedReading{Place: place, From: from, Options: o}.Start(ctx)
	return segments, func() error {
		err := cause()
		if errors.Is(err, feed.ErrPruned) || errors.Is(err, feed.ErrForked) || errors.Is(err, backup.ErrBaseGone) {
			o.Tell(fmt.Sprintf("The feed does not go on from segment to segment: %v.", err))
			return fmt.Errorf("%w: %w", errNeedsBase, err)
		}
		return err
	}
}

// mostDrift is how far a follower lets all lifetimes be off before it loads a base again.
const mostDrift = expirySlack * time.Millisecond

// hasDrifted reports whether the tie between a follower's running time and its source's no longer holds.
//
// A follower reads its source's expiries by the leads of one moment, and spells its own by those of the same moment. So a later step of
// either side's clocks changes no lifetime. But a step may have set a clock right, or a running time may have stood still in a reboot.
// The present dates then fit each other better than the tied ones. In doubt, lifetimes had better be too long than too short.
// The target's date is now by its present leads, and tied by the earlier ones.
func hasDrifted(last *feed.Header, leads *clock.Leads, now, tied cluster.Millis) bool {
	least, most := last.Leads.StepsTo(leads)
	lag := now.Sub(last.Latest)
	tooShort, tooLong := tied.Sub(last.Latest+least), tied.Sub(last.Latest+most)
	return (tooShort-lag > mostDrift && lag.Abs() < tooShort.Abs()) || (lag-tooLong > mostDrift && lag.Abs() < tooLong.Abs()/2)
}

// leadsToLoadBy returns those by which a follower whose date is now reads a base, and all that comes after it.
// If the source's clocks have lately been set back, the follower's own clock says whether that has set them right.
func leadsToLoadBy(last *feed.Header, now cluster.Millis) *clock.Leads {
	lenient := last.Leads.Lenient()
	if hasDrifted(last, lenient, now, now) {
		return last.Leads
	}
	return lenient
}
