package follow

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/ops/feed"
)

// Only a later base makes up for a gap. Until there is one, the plan's Bookmark stays before the gap, and the follower
// applies what a feed.Sieve passes of the later segments. So a region that is lost meanwhile costs only what the gap has touched.

// errAtGap means that the next segment has a gap.
var errAtGap = fmt.Errorf("%w: the feed has a gap", errNeedsBase)

// beyondGap is how far a cluster has got behind a gap. The Bookmark and the Position are as in a feedPlan.
type beyondGap struct {
	backup.Bookmark
	Position uint64
	// Passed and Held count the requests up to there that the cluster has, and that it lacks.
	Passed, Held int64
}

// awaitBaseBeyondGap is awaitBase, and applies what it can meanwhile. With errNoBase it has done so up to the feed's end.
func (r *Region) awaitBaseBeyondGap(ctx context.Context) (*foundBase, error) {
	group, ctx := errgroup.WithContext(ctx)
	// A base ends only the reading. A write that was given up could land behind the base's.
	reading, stopReading := context.WithCancel(ctx)
	defer stopReading()
	at := r.current().Bookmark
	group.Go(func() error { return r.applyBeyondGap(ctx, reading) })

	base, err := awaitBase(ctx, r.From, r.id, at, errAtGap, r.options())
	if !errors.Is(err, errNoBase) {
		stopReading()
	}
	if failure := group.Wait(); failure != nil {
		return nil, failure
	}
	return base, err
}

// applyBeyondGap returns nil at the feed's end, once the reading is stopped, or if the feed does not go on from where the cluster is.
func (r *Region) applyBeyondGap(ctx, reading context.Context) error {
	p := r.current()
	at := beyondGap{Bookmark: p.Bookmark, Position: p.Position}
	if p.Beyond != nil {
		at = *p.Beyond
	}
	err := at.Check(ctx, r.From, r.options())
	if errors.Is(err, feed.ErrForked) || errors.Is(err, feed.ErrPruned) {
		return nil
	}
	if err != nil {
		return err
	}

	var sieve feed.Sieve
	segments, failure := readSegments(reading, r.From, p.Bookmark, r.options())
	for segment := range segments {
		passed, held, err := sieve.Sift(&segment.Segment)
		if err == nil && segment.Number >= at.Segment { // of an earlier one, only the sieve needs to know
			err = r.applyPassed(ctx, &at, segment, passed, len(held))
		}
		if err != nil {
			return fmt.Errorf("segment %d: %w", segment.Number, err)
		}
	}
	err = failure()
	if errors.Is(err, context.Canceled) || errors.Is(err, feed.ErrEnded) || errors.Is(err, errNeedsBase) {
		return nil
	}
	return err
}

// applyPassed writes some of a segment's steps, and moves past that segment.
func (r *Region) applyPassed(ctx context.Context, at *beyondGap, segment *backup.Stretch, steps []feed.Step, held int) error {
	s, changes := r.newSink(at.Position), 0
	for _, step := range steps {
		changes += len(step)
		if err := segment.EachRecord(step, s.addRecord); err != nil {
			return err
		}
	}
	// As noteBegun does, it first saves which segments the next positions stand for: this one, and the one with the gap.
	at.Begun = segment.After.Digest
	r.update(func(p *feedPlan, _ *RegionStatus) {
		p.Beyond = new(*at)
		if segment.Number == p.Segment {
			p.Begun = segment.After.Digest
		}
	})
	if err := r.save(ctx); err != nil {
		return err
	}
	if err := s.flush(ctx); err != nil {
		return err
	}
	at.Bookmark, at.Position = segment.After, s.position
	at.Passed += int64(len(steps))
	at.Held += int64(held)
	r.update(func(p *feedPlan, status *RegionStatus) {
		p.Beyond = new(*at)
		status.Changes += int64(changes)
		if segment.Number > p.Segment {
			gaps := slices.Concat(p.Gaps, segment.Gaps)
			p.Gaps = gaps[:min(len(gaps), mostGapsKept)]
		}
	})
	return nil
}
