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

// Door stops a cluster's writes.
type Door interface {
	// Retire shuts every shard. It is safe to repeat.
	Retire(ctx context.Context) error
	// IsRetired reports whether that has been done to the end.
	IsRetired(ctx context.Context) (bool, error)
}

// CheckFeeds fails unless a cluster keeps its changes for the feed in a place.
func CheckFeeds(ctx context.Context, c Cluster, place feed.Place) error {
	_, id, err := feed.Identify(ctx, place)
	if err != nil {
		return err
	}
	keeps, err := keepsChangesFor(ctx, c, cluster.Point(0), id)
	if err == nil && !keeps {
		return errors.New("the cluster does not ship its changes to that place")
	}
	return err
}

// watchDoor looks at the door once a round.
func (r *run) watchDoor(ctx context.Context) {
	for err := error(nil); err == nil; err = sleep(ctx, r.Interval) {
		retired, _ := r.Door.IsRetired(ctx) // a shard that does not answer holds up the end anyway
		select {
		case r.doorSeen <- retired:
		case <-ctx.Done():
		}
	}
}

func (r *run) noteDoor(retired bool) {
	switch {
	case !retired:
		r.shutAt = 0
	case r.shutAt == 0:
		r.shutAt = r.sequencer.Moment()
		r.beginRound()
	}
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
	if s.State().Last.Forced {
		if err := s.saveRemainder(ctx, id); err != nil {
			return err
		}
	}
	return s.insist(ctx, mayPass, func() error { return release(ctx, s.Cluster, id) })
}

// saveRemainder leaves a cluster alone that has gone on to another feed or to none, as after a way back.
func (s *Shipper) saveRemainder(ctx context.Context, id change.FeedID) error {
	rest := &Shipper{Cluster: s.Cluster, Door: s.Door, Store: feed.Remainder(s.Store), Log: s.Log, Interval: s.Interval, baseless: true}
	var needed bool
	err := s.insist(ctx, mayPass, func() error {
		last, err := feed.Last(ctx, rest.Store)
		if err == nil && last.End {
			return nil
		}
		if err != nil && !errors.Is(err, feed.ErrNone) {
			return err
		}
		needed, err = keepsChangesFor(ctx, s.Cluster, cluster.Point(0), id)
		return err
	})
	if err != nil || !needed {
		return err
	}
	s.Log.Warn("a second region has taken over, so this cluster is shut, and the changes that were not shipped are saved", "folder", feed.RemainderFolder)
	if err := s.Door.Retire(ctx); err != nil {
		return err
	}
	err = s.insist(ctx, mayPass, func() error {
		sequencer := order.New(s.Cluster.Spec(), id, budget)
		if _, err := sequencer.Resume(ctx, s.Store); !errors.Is(err, feed.ErrEnded) {
			return errors.Join(errors.New("read the feed up to its end"), err)
		}
		return feed.BeginRemainder(ctx, s.Store, sequencer.Sequel())
	})
	if err != nil {
		return err
	}
	return rest.shipToEnd(ctx, id)
}
