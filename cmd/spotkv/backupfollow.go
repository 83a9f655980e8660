package main

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/spotkv/spotkv/internal/ops/admin"
	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/ops/feed/ship"
)

const (
	// baseInterval is that of --follow without --every, and onlyAfterGaps that of --cut-over.
	baseInterval, onlyAfterGaps = 6 * time.Hour, 100 * 365 * 24 * time.Hour
	// mostCutOverLag is how far the feed may be behind when a cut-over stops the writes.
	mostCutOverLag = 30 * time.Second
)

// following is a shipper, with the schedule of its bases.
type following struct {
	*backupCommand
	storage backup.Storage
	shipper *ship.Shipper
	// base is the newest whole one, or nil.
	base atomic.Pointer[backup.Manifest]
	// lastStored is the number of the last segment that this process has written.
	lastStored atomic.Uint64
	// stored is signalled after each segment, and gapped after one that needs a base.
	stored, gapped chan struct{}
}

// follow ships changes and takes bases until the context ends.
func (c *backupCommand) follow(ctx context.Context, storage backup.Storage, log *slog.Logger, metrics *prometheus.Registry, schedule backup.Schedule) error {
	session, err := dialCluster(ctx, c.Seed, c.SecretFile)
	if err != nil {
		return err
	}
	defer session.Close()
	if err := session.CheckOperator(); err != nil {
		return err
	}
	if err := backup.CheckSeries(ctx, storage, session.Spec().ID, backup.Options{Patience: c.Patience}); err != nil {
		return err
	}
	if err := backup.CheckUnbroken(ctx, storage, backup.Options{Patience: c.Patience}); err != nil {
		return err
	}
	f := &following{backupCommand: c, storage: storage, stored: make(chan struct{}, 1), gapped: make(chan struct{}, 1)}
	f.shipper = &ship.Shipper{
		Cluster: session, Door: c.target(session), Store: backup.Hurried(storage), Name: storage.String(),
		Passing: backup.IsPassing, Log: log, Stored: f.noteStored,
	}
	f.register(metrics)
	if c.CutOver {
		if err := f.retire(ctx); err != nil {
			return err
		}
	}
	if err := f.run(ctx, schedule); err != nil {
		return err
	}
	return f.reportEnd(ctx)
}

func (f *following) run(ctx context.Context, schedule backup.Schedule) error {
	ctx, cancel := context.WithCancel(ctx)
	var others sync.WaitGroup
	defer others.Wait()
	defer cancel()
	others.Go(func() { f.takeBases(ctx, schedule) })
	others.Go(func() { f.leaveNotes(ctx) })
	return f.shipper.Run(ctx)
}

func signalOnce(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (f *following) noteStored(h *feed.Header) {
	signalOnce(f.stored)
	// After a break the place may have gone back to before the base that is known.
	unbroken := f.lastStored.Swap(h.Number)+1 == h.Number
	if !unbroken || len(h.Gaps) > 0 || f.needsBase(h) {
		signalOnce(f.gapped)
	}
}

// needsBase reports whether no whole base has begun since the feed's last gap.
func (f *following) needsBase(h *feed.Header) bool {
	base := f.base.Load()
	return base == nil || base.Segment < h.GapIn
}

// takeBases runs a schedule in which a backup counts only if it began after the last gap. A spare takes none.
func (f *following) takeBases(ctx context.Context, schedule backup.Schedule) {
	covered, take := schedule.Covered, schedule.Take
	schedule.Wake = f.gapped
	schedule.Covered = func(ctx context.Context) (time.Time, error) {
		base, _, err := backup.NewestBase(ctx, f.storage, backup.Options{Patience: f.Patience})
		if err != nil {
			return time.Time{}, err
		}
		f.base.Store(base)
		if _, err := covered(ctx); err != nil || base == nil {
			f.shipper.Healed(0)
			return time.Time{}, err
		}
		f.shipper.Healed(base.Segment)
		if f.needsBase(new(f.shipper.State().Last)) {
			return time.Time{}, nil
		}
		return base.Started, nil
	}
	schedule.Take = func(ctx context.Context) error {
		if !f.shipper.State().Active {
			return backup.ErrNotNow
		}
		return take(ctx)
	}
	schedule.Run(ctx)
}

// leaveNotes keeps the cluster's status up to date.
func (f *following) leaveNotes(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.stored:
		}
		state := f.shipper.State()
		if state.Last.End {
			return
		}
		note := ship.Note{
			Feed:  admin.Feed{Place: f.storage.String(), Through: state.Last.Through, Backlog: state.Backlog, Unhealed: f.needsBase(&state.Last)},
			Leads: state.Last.Leads,
		}
		if base := f.base.Load(); base != nil {
			note.Base = base.Tied().Started
		}
		if state.Last.GapIn > 1 {
			note.GapIn = state.Last.GapIn
		}
		_ = ship.LeaveNote(ctx, f.shipper.Cluster, &note) // the next segment brings another
	}
}

func (f *following) register(metrics *prometheus.Registry) {
	one := map[bool]float64{true: 1}
	gauge := func(name, help string, value func(ship.State) float64) {
		metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return value(f.shipper.State()) }))
	}
	counter := func(name, help string, value func(ship.State) int64) {
		metrics.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(value(f.shipper.State())) }))
	}
	gauge("spotkv_feed_through_timestamp_seconds", "Every write that was acknowledged before this time is in the feed, or in a gap that it names. 0 if none is known.",
		func(s ship.State) float64 { return float64(s.Last.Through) / 1000 })
	gauge("spotkv_feed_active", "1 if this process writes the feed, and 0 if it stands by.",
		func(s ship.State) float64 { return one[s.Active] })
	gauge("spotkv_feed_backlog_bytes", "The changes that the shards keep until they are shipped, in one replica each.",
		func(s ship.State) float64 { return float64(s.Backlog) })
	gauge("spotkv_feed_needs_base", "1 if no whole base has begun since the feed's last gap, or since it began.",
		func(s ship.State) float64 { return one[s.Active && f.needsBase(&s.Last)] })
	counter("spotkv_feed_changes_total", "Changes that this process has shipped: one for each request and shard.",
		func(s ship.State) int64 { return s.Changes })
	counter("spotkv_feed_gaps_total", "Gaps that this process has named.",
		func(s ship.State) int64 { return s.Gaps })
}

// unfollow ends the cluster's feed.
func (c *backupCommand) unfollow(ctx context.Context) error {
	session, err := dialCluster(ctx, c.Seed, c.SecretFile)
	if err != nil {
		return err
	}
	defer session.Close()
	if err := session.CheckOperator(); err != nil {
		return err
	}
	if err := ship.Stop(ctx, session); err != nil {
		return fmt.Errorf("%w\nSome shards may still keep their changes: run the same command again", err)
	}
	fmt.Println("The cluster keeps no changes any more. A shipper that still runs would turn that on again.")
	return nil
}

// feedWait is how long the status waits for the shipper's note, once it has all else.
const feedWait = time.Second

// askFeed begins to read the shipper's note. Its result is nil if there is no feed, or if the note's shard does not answer.
func askFeed(ctx context.Context, f *operatorFlags) (result func() *admin.Feed) {
	ctx, cancel := context.WithCancel(ctx)
	found := make(chan *admin.Feed, 1)
	go func() {
		defer close(found)
		session, err := dialCluster(ctx, f.Seed, f.SecretFile)
		if err != nil {
			return
		}
		defer session.Close()
		note, _ := ship.ReadNote(ctx, session) // the rest of the status says what is wrong
		found <- note
	}()
	return func() *admin.Feed {
		defer cancel()
		select {
		case note := <-found:
			return note
		case <-time.After(feedWait):
			return nil
		}
	}
}
