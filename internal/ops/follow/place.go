package follow

import (
	"context"
	"errors"
	"fmt"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/ops/feed"
)

// This file reads the place of a feed, for a Region and for an Outflow. Both load a base, and apply segments until they need another.

var (
	errNeedsBase = errors.New("the segments cannot be applied without a new base")
	errNoBase    = errors.New("the feed has ended, and has no whole base to go on from")
)

// awaitBase returns the newest whole base, once one has begun after some segment.
func awaitBase(ctx context.Context, place backup.Storage, segment uint64, o backup.Options) (*backup.Manifest, backup.Storage, error) {
	for told := false; ; told = true {
		last, err := lastHeader(ctx, place, o)
		if err != nil {
			return nil, nil, err
		}
		base, folder, err := backup.NewestBase(ctx, place, o)
		switch {
		case err != nil || (base != nil && base.Segment >= segment):
			return base, folder, err
		case last.End:
			return nil, nil, fmt.Errorf("%s: %w", place, errNoBase)
		case !told:
			o.Tell("Waiting for a whole base, which the shipper takes. Any keys stay as they are meanwhile.")
		}
		if err := pause(ctx, beat); err != nil {
			return nil, nil, err
		}
	}
}

// lastHeader returns an empty one if the shipper has yet to write its first.
func lastHeader(ctx context.Context, place backup.Storage, o backup.Options) (last *feed.Header, err error) {
	err = backup.Patiently(ctx, o, func() (err error) {
		last, err = feed.Last(ctx, place)
		return err
	})
	if errors.Is(err, feed.ErrNone) {
		return new(feed.Header), nil
	}
	return last, err
}

// overlappingBase takes a reader's next segment, and the folder of the base that it has loaded, if that still matters.
// It returns that base's manifest, or nil. After errNeedsBase any base will do.
func overlappingBase(ctx context.Context, place backup.Storage, segment uint64, folder string, o backup.Options) (*backup.Manifest, error) {
	if segment == 0 {
		return nil, errNeedsBase
	}
	if folder == "" {
		return nil, nil
	}
	base, err := backup.ReadManifest(ctx, place.Folder(folder), o)
	if errors.Is(err, backup.ErrNoBackup) {
		o.Tell(fmt.Sprintf("The base %s has been pruned.", folder))
		return nil, errNeedsBase
	}
	return base, err
}

// readSegments sends those from a number on. Once it has closed its channel, failure says why.
func readSegments(ctx context.Context, place backup.Storage, first uint64, o backup.Options) (_ <-chan *feed.Segment, failure func() error) {
	segments := make(chan *feed.Segment)
	var err error
	go func() {
		defer close(segments)
		err = backup.ReadSegments(ctx, place, first, o, segments)
		if errors.Is(err, feed.ErrPruned) {
			o.Tell(fmt.Sprintf("The follower is too far behind: %v.", err))
			err = errNeedsBase
		}
	}()
	return segments, func() error { return err }
}

// eachLacking visits the records of a request that a base lacks, or all if that is nil.
func eachLacking(step feed.Step, base *backup.Manifest, visit func(*change.Record) error) (err error) {
	for i := 0; i < len(step) && err == nil; i++ {
		err = step[i].EachRecord(func(r *change.Record) error {
			if base != nil && base.Has(&step[i], r.Hash) {
				return nil
			}
			return visit(r)
		})
	}
	return err
}
