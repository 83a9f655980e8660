// Package ship runs a shipper: it fetches a cluster's changes, has package order put them in order, and writes the segments.
// It may be killed at any step. Of several on one place one writes, and the others stand by.
package ship

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/ops/feed/order"
)

const (
	// Interval is how often every shard is asked, unless the cluster is very busy.
	Interval = time.Second
	// Each round in which the cluster answers has a segment, even with no change. A spare takes over after silentRounds without one.
	silentRounds = 5
	// budget bounds the changes that wait to be written, and again those that wait for each other. A segment is cut at half of it.
	budget = 256 << 20
)

// errMoved ends a run whose place has gone back to an earlier state, or is not mounted. The next goes on from what the place then has.
var errMoved = errors.New("the segment does not count as stored")

// Cluster takes requests to shards, as a dispatch.Dispatcher does.
type Cluster interface {
	Spec() cluster.Spec
	Map() cluster.Map
	Format() cluster.Format
	Submit(calls ...router.Call)
}

// Shipper ships one cluster's changes to one place.
type Shipper struct {
	Cluster Cluster
	Door    Door
	Store   feed.Store
	// Name is the store's, as an operator gives it.
	Name string
	// Passing reports whether a failure of the store may pass. At the start any other is fatal. Later all are tried again.
	Passing func(error) bool
	Log     *slog.Logger
	// Stored, if set, is told of each segment that this shipper has written. It must not block.
	Stored func(*feed.Header)
	// Interval, unless it is zero, replaces the constant.
	Interval time.Duration

	mu    sync.Mutex
	state State
	// healed is the latest segment after which a base has begun and been finished.
	healed uint64
	// baseless means that it writes a feed's remainder, whose end waits for no base.
	baseless bool
}

// State is what a shipper knows of its feed.
type State struct {
	// Active means that it has written the last segment, and is no spare.
	Active bool
	// Last is that segment's header, without its cursors.
	Last feed.Header
	// Backlog is the bytes of changes that the shards keep, in one replica each.
	Backlog int64
	// Changes and Gaps count those that this process has written.
	Changes, Gaps int64
}

// State returns the present one. Any goroutine may call it.
func (s *Shipper) State() State {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.state
}

// Healed takes the segment after which the feed's newest whole base began, or zero.
func (s *Shipper) Healed(segment uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.healed = segment
}

func (s *Shipper) update(change func(*State)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change(&s.state)
	s.state.Last.Cursors, s.state.Last.Marks = nil, nil
}

// Run ships until the context ends, and then returns nil, or until the feed has ended with a cut-over. Its State then has that end.
// It fails only for what needs an operator.
func (s *Shipper) Run(ctx context.Context) error {
	if s.Interval == 0 {
		s.Interval = Interval
	}
	err := s.run(ctx)
	if ctx.Err() != nil {
		return nil //nolint:nilerr // the error is only a symptom
	}
	return err
}

func (s *Shipper) run(ctx context.Context) error {
	if format := s.Cluster.Format(); format < cluster.Format8 {
		return fmt.Errorf("the feed of changes needs cluster format 8, and the cluster is at %d: finish upgrading every node", format)
	}
	var id change.FeedID
	err := s.insist(ctx, s.Passing, func() (err error) {
		id, err = feed.Claim(ctx, s.Store, s.Cluster.Spec().ID)
		return err
	})
	if err == nil {
		err = s.shipToEnd(ctx, id)
	}
	if err == nil {
		err = s.afterEnd(ctx, id)
	}
	return err
}

// shipToEnd returns nil once the feed has ended, whoever has written that.
func (s *Shipper) shipToEnd(ctx context.Context, id change.FeedID) (err error) {
	for err == nil {
		err = s.ship(ctx, id)
		if errors.Is(err, errMoved) {
			s.Healed(0)
			s.update(func(state *State) { state.Active = false })
			s.Log.Warn("the feed's place is not as this shipper has left it, so the shards keep their changes", "error", err)
			err = sleep(ctx, s.Interval)
		}
		if errors.Is(err, feed.ErrTaken) {
			s.update(func(state *State) { state.Active, state.Backlog = false, 0 })
			s.Log.Info("another shipper is writing this feed, so this one stands by")
			err = s.standBy(ctx)
		}
	}
	s.update(func(state *State) { state.Active, state.Backlog = false, 0 })
	if errors.Is(err, feed.ErrEnded) {
		return nil
	}
	return err
}

// mayPass reports whether to try a step again, once the place has been seen to work. Credentials and space can be mended meanwhile.
func mayPass(err error) bool {
	for _, final := range []error{feed.ErrTaken, feed.ErrEnded, feed.ErrForked, feed.ErrDamaged, feed.ErrUnknown} {
		if errors.Is(err, final) {
			return false
		}
	}
	return true
}

// insist repeats a step of the store for as long as it fails in a way that may pass. The shards keep their changes meanwhile.
func (s *Shipper) insist(ctx context.Context, passing func(error) bool, step func() error) error {
	for tries := 0; ; tries++ {
		err := step()
		if err == nil || ctx.Err() != nil || !passing(err) {
			return err
		}
		if tries%30 == 0 {
			s.Log.Warn("the feed's place has failed, and is tried again", "error", err)
		}
		if err := sleep(ctx, s.Interval); err != nil {
			return err
		}
	}
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(d):
		return nil
	}
}

// standBy returns once the other shipper has written nothing for a while. To be wrong about that is safe: one of the two then loses the next segment.
func (s *Shipper) standBy(ctx context.Context) error {
	var last *feed.Header
	err := s.insist(ctx, mayPass, func() (err error) {
		last, err = feed.Last(ctx, s.Store)
		return err
	})
	if err != nil {
		return err
	}
	chain := feed.At(s.Store, last.Number+1)
	for silent := 0; silent < silentRounds; {
		s.update(func(state *State) { state.Last = *last })
		if last.End {
			return feed.ErrEnded
		}
		next, err := chain.ReadHeader(ctx)
		if err == nil {
			last, silent = next, 0
			continue
		}
		silent++
		if err := sleep(ctx, s.Interval); err != nil {
			return err
		}
	}
	s.Log.Info("the other shipper is silent, so this one takes over")
	return nil
}

// checkPlace fails unless the place has a feed's id. Otherwise the bare folder beneath an unmounted volume would pass for a feed with no segment yet.
func (s *Shipper) checkPlace(ctx context.Context, id change.FeedID) error {
	_, found, err := feed.Identify(ctx, s.Store)
	if errors.Is(err, feed.ErrNone) || (err == nil && found != id) {
		return errors.New("the place no longer has this feed: is its volume mounted?")
	}
	return err
}

// ship goes on from what the place has, until that fails.
func (s *Shipper) ship(ctx context.Context, id change.FeedID) error {
	r := &run{Shipper: s, id: id, written: make(chan error, 1), woken: make(chan struct{}, 1), doorSeen: make(chan uint64)}
	err := s.insist(ctx, mayPass, func() (err error) {
		r.sequencer = order.New(s.Cluster.Spec(), id, budget)
		if err := s.checkPlace(ctx, id); err != nil {
			return err
		}
		r.chain, err = r.sequencer.Resume(ctx, s.Store)
		if err == nil && s.baseless {
			err = r.sequencer.RecallTorn(ctx, s.Store)
		}
		return err
	})
	s.update(func(state *State) { state.Last = r.sequencer.Last() })
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go r.watchDoor(ctx)
	err = r.loop(ctx)
	if ctx.Err() == nil { // if the feed has ended, none of those calls may land after the shards' release
		r.switching.Wait()
	}
	if errors.Is(err, feed.ErrForked) {
		return fmt.Errorf("%w: %w", errMoved, err)
	}
	return err
}
