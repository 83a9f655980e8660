package ship

import (
	"context"
	"errors"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/ops/feed/order"
)

// A feed ends with a cut-over to a second region, in one of two ways. docs/replication.md has the argument.
//
//   - Planned: the cluster is retired. Whichever shipper is active sees that, ships the last changes, and writes the end.
//   - Forced: the second region writes the end. A shipper that finds it retires the cluster, and ships the rest to the feed's remainder.

// Door stops a cluster's writes, as a follow.Target does.
type Door interface {
	// Shut tries once to shut each shard, whichever others are down.
	Shut(ctx context.Context) error
	// Retire shuts every shard. It is safe to repeat.
	Retire(ctx context.Context) error
	// Forgetful reports whether every shard has been recovered, and the cluster knows of no cut-over or follow that has come to an end.
	Forgetful(ctx context.Context) (bool, error)
	// Retirement returns the number of the one that is in force, or zero, and the end that has been sealed for it, or nil.
	Retirement(ctx context.Context) (job uint64, end *feed.Ending, err error)
	// Seal must succeed before a retirement's end is written. It fails with feed.ErrCalledOff if that retirement is over.
	Seal(ctx context.Context, job uint64, end feed.Ending) error
}

// CheckFeeds fails unless a cluster keeps its changes for the feed in a place.
func CheckFeeds(ctx context.Context, c Cluster, place feed.Place) error {
	_, id, err := feed.Identify(ctx, place)
	if err != nil {
		return err
	}
	current, err := feedOf(ctx, c, cluster.Point(0))
	if err == nil && current != id {
		return errors.New("the cluster does not ship its changes to that place")
	}
	return err
}

// CheckLastFeed fails if a retired cluster has had a later feed than the one in a place.
func CheckLastFeed(ctx context.Context, c Cluster, place feed.Place, sealed *feed.Ending) error {
	_, id, err := feed.Identify(ctx, place)
	if err != nil {
		return err
	}
	current, err := feedOf(ctx, c, cluster.Point(0))
	if err == nil && ((current != 0 && current != id) || (sealed != nil && sealed.Feed != id)) {
		return errors.New("the cluster has had a later feed, so this one lacks its last writes: name the place of that one")
	}
	return err
}

// HasFeed reports whether a cluster keeps its changes for any feed.
func HasFeed(ctx context.Context, c Cluster) (bool, error) {
	id, err := feedOf(ctx, c, cluster.Point(0))
	return id != 0, err
}

// watchDoor looks at the door once a round.
func (r *run) watchDoor(ctx context.Context) {
	for err := error(nil); err == nil; err = sleep(ctx, r.Interval) {
		job, _, _ := r.Door.Retirement(ctx) // a shard that does not answer holds up the end anyway
		select {
		case r.doorSeen <- job:
		case <-ctx.Done():
		}
	}
}

// noteDoor takes the number of the retirement that is in force, or zero.
func (r *run) noteDoor(job uint64) {
	if job == r.retirement {
		return
	}
	r.retirement, r.shutAt = job, 0
	if job != 0 {
		r.shutAt = r.sequencer.Moment()
		r.beginRound()
	}
}

// sealEnd comes before the writing of a segment that ends a retirement's feed. If that has been called off, the feed goes on.
// So it does if an earlier end with that number was called off, and never written.
func (r *run) sealEnd(ctx context.Context, job uint64, segment *feed.Segment) error {
	if !segment.End || r.baseless {
		return nil
	}
	spent, err := feed.HasVerdict(ctx, r.Store, segment.Number)
	if err == nil && !spent {
		err = r.Door.Seal(ctx, job, feed.Ending{Feed: r.id, Place: r.Name, Segment: segment.Number})
	}
	if spent || errors.Is(err, feed.ErrCalledOff) {
		segment.End = false
		return nil
	}
	return err
}

// mayEnd reports whether a segment that has just been cut, with the newest base, gives all that a retired cluster has.
func (r *run) mayEnd(segment *feed.Segment) bool {
	r.mu.Lock()
	healed := r.baseless || r.healed >= segment.GapIn
	r.mu.Unlock()
	return r.shutAt != 0 && healed && r.sequencer.Drained(r.shutAt)
}

// afterEnd saves what a forced end has left out, and has the shards keep no more changes for the feed.
func (s *Shipper) afterEnd(ctx context.Context, id change.FeedID) error {
	if err := s.insist(ctx, mayPass, func() error { return s.remindRecreated(ctx, id) }); err != nil {
		return err
	}
	if s.State().Last.Forced {
		if err := s.saveRemainder(ctx, id); err != nil {
			return err
		}
	}
	return s.insist(ctx, mayPass, func() error { return release(ctx, s.Cluster, id) })
}

// remindRecreated is for a cluster whose shards `recover` has all recreated, so that none knows of the feed or of its end.
// After a planned end it retires that cluster again. After a forced one it turns the feed on, and saveRemainder does the rest.
func (s *Shipper) remindRecreated(ctx context.Context, id change.FeedID) error {
	feeds, err := anyKeepsChanges(ctx, s.Cluster, func(other change.FeedID) bool { return other != 0 })
	if err != nil || feeds {
		return err
	}
	forgetful, err := s.Door.Forgetful(ctx)
	if err != nil || !forgetful {
		return err
	}
	end := s.State().Last
	calledOff, err := feed.IsCalledOff(ctx, s.Store, end.Number)
	if err != nil || calledOff {
		return err
	}
	saved, err := s.remainderHasEnded(ctx)
	if err != nil {
		return err
	}
	if end.Forced && !saved {
		_, err = ask(ctx, s.Cluster, switchCall(cluster.Point(0), id, nil))
		return err
	}
	s.Log.Warn("the feed has ended with a cut-over, and every shard has been recreated since, so this cluster is shut again")
	return s.retire(ctx, id)
}

func (s *Shipper) remainderHasEnded(ctx context.Context) (bool, error) {
	last, err := feed.Last(ctx, feed.Remainder(s.Store))
	if errors.Is(err, feed.ErrNone) {
		return false, nil
	}
	return err == nil && last.End, err
}

// saveRemainder leaves a cluster alone if none of its shards keeps changes for the feed, as after a way back.
// One that does is enough, since others may be down, or may have been recreated empty.
func (s *Shipper) saveRemainder(ctx context.Context, id change.FeedID) error {
	rest := &Shipper{Cluster: s.Cluster, Door: s.Door, Store: feed.Remainder(s.Store), Log: s.Log, Interval: s.Interval, baseless: true}
	var needed bool
	err := s.insist(ctx, mayPass, func() error {
		saved, err := s.remainderHasEnded(ctx)
		if err != nil || saved {
			return err
		}
		needed, err = anyKeepsChangesFor(ctx, s.Cluster, id)
		return err
	})
	if err != nil || !needed {
		return err
	}
	s.Log.Warn("a second region has taken over, so this cluster is shut, and the changes that were not shipped are saved", "folder", feed.RemainderFolder)
	if err := s.retire(ctx, id); err != nil {
		return err
	}
	taken, err := s.awaitTaken(ctx)
	if err != nil {
		return err
	}
	err = s.insist(ctx, mayPass, func() error {
		sequencer := order.New(s.Cluster.Spec(), id, budget)
		if _, err := sequencer.Resume(ctx, s.Store); !errors.Is(err, feed.ErrEnded) {
			return errors.Join(errors.New("read the feed up to its end"), err)
		}
		return feed.BeginRemainder(ctx, s.Store, taken, sequencer.Sequel())
	})
	if err != nil && !errors.Is(err, feed.ErrEnded) {
		return err
	}
	return rest.shipToEnd(ctx, id)
}

// retire follows the feed's end. It shuts each shard as soon as it answers, and returns once all are shut.
func (s *Shipper) retire(ctx context.Context, id change.FeedID) error {
	for tries := 0; ; tries++ {
		err := s.Door.Shut(ctx)
		if err == nil {
			break
		}
		if tries%10 == 0 {
			s.Log.Warn("the shards that answer are shut, and the changes are saved once all do: bring the others back, or run `spotkv recover`", "error", err)
		}
		if err := sleep(ctx, s.Interval); err != nil {
			return err
		}
	}
	if err := s.Door.Retire(ctx); err != nil {
		return err
	}
	job, _, err := s.Door.Retirement(ctx)
	if err != nil {
		return err
	}
	end := s.State().Last
	return s.Door.Seal(ctx, job, feed.Ending{Feed: id, Place: s.Name, Segment: end.Number, Forced: end.Forced})
}

// awaitTaken returns what the second region has of the feed, once that has said so.
func (s *Shipper) awaitTaken(ctx context.Context) (taken feed.Taken, err error) {
	err = s.insist(ctx, mayPass, func() error {
		taken, err = feed.TakenBefore(ctx, s.Store, new(s.State().Last))
		if errors.Is(err, feed.ErrNotYet) {
			return errors.New("the second region has not said how far it has got: let its `import --cut-over` finish, or run that again")
		}
		return err
	})
	return taken, err
}
