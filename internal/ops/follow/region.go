package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/ops/clock"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/redis/ingest"
)

// This file has the life of a process that follows another cluster's feed: standing by, taking over, and staying alive.
// regionapply.go writes the keys, regiongap.go does so behind a gap, and regioncut.go opens the cluster.
// docs/replication.md has the argument.

const (
	// The active follower saves its plan at least once a beat. A spare takes over after silentBeats without that.
	beat, silentBeats = time.Second, 5
	// After so many beats it asks every shard for its setbacks.
	beatsPerInspection = 30
)

// The shards keep two positions for a feed's follower.
const (
	ofChanges = iota
	ofSaves
)

// errDrifted means that the cluster's keys have their lifetimes by a tie between the two running times that no longer holds.
var errDrifted = errors.New("a region's clock has been set right, or has stood still")

// errRebuilt means that a shard may have lost changes that it had taken.
var errRebuilt = errors.New("`spotkv recover` has rebuilt a shard, or one has started from disks that may be snapshots")

// feedPlan is how far a cluster has followed a feed.
type feedPlan struct {
	ID change.FeedID
	// Saves counts the saves of the plan.
	Saves uint64
	// The Bookmark's Segment is zero until a base has been loaded whole. Position is that of the last change before it.
	backup.Bookmark
	Position uint64
	// OwnLeads are this cluster's from when the Bookmark got the source's. Together they tie the two running times.
	OwnLeads *clock.Leads `cbor:",omitempty"`
	// The setbacks are those from before the base was loaded.
	setbacks
	// Ended means that the last segment was the feed's end, and Forced that it was no planned one.
	Ended, Forced bool
	// Gaps are those from the next segment on, which the Bookmark cannot pass without a later base. Beyond may then say what it has all the same.
	Gaps   []feed.Gap
	Beyond *beyondGap `cbor:",omitempty"`
	// Decided means that a cut-over has begun to open the shards, so that nothing more may be written.
	Decided bool
}

// Region keeps a cluster equal to another, from the place of that one's feed.
type Region struct {
	From backup.Storage
	To   *Target
	// Afresh loads the newest base again, and replaces the keys of any other follow.
	Afresh bool

	id     change.FeedID
	pact   ingest.Pact
	saving sync.Mutex

	mu     sync.Mutex
	plan   feedPlan
	status RegionStatus
	// date is a reading of the cluster's clock, by the plan's OwnLeads, which was taken at dated.
	date  cluster.Millis
	dated time.Time
}

// RegionStatus is how far a Region has got.
type RegionStatus struct {
	// Active means that this process writes, and is no spare.
	Active bool
	// Loading is the progress of a base, or nil.
	Loading *backup.Progress
	// Through is the date before which the cluster has every write that the source has acknowledged, or zero.
	Through cluster.Millis
	// AtGap means that it waits for a base, and Ended that it waits for the cut-over.
	AtGap, Ended bool
	// Lag is how long ago Through was, by the cluster's clock.
	Lag time.Duration
	// Changes counts those that this process has applied: one for each request and shard of the source.
	Changes int64
}

// Status may be called while Run or CutOver is under way.
func (r *Region) Status() RegionStatus {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.status
	s.Through, s.AtGap, s.Ended = r.plan.Through, len(r.plan.Gaps) > 0, r.plan.Ended
	s.Lag = max(r.date.Sub(s.Through)+time.Since(r.dated), 0)
	return s
}

// readClock returns the cluster's time, and keeps it for the status.
func (r *Region) readClock(ctx context.Context) (clock.Time, error) {
	now, err := backup.ReadClock(ctx, r.To, r.options())
	if err == nil {
		r.update(func(p *feedPlan, _ *RegionStatus) { r.date, r.dated = now.By(p.OwnLeads).Earliest(), time.Now() })
	}
	return now, err
}

// update changes the plan or the status, and returns the plan.
func (r *Region) update(edit func(*feedPlan, *RegionStatus)) feedPlan {
	r.mu.Lock()
	defer r.mu.Unlock()
	edit(&r.plan, &r.status)
	return r.plan
}

func (r *Region) current() feedPlan { return r.update(func(*feedPlan, *RegionStatus) {}) }

func (r *Region) options() backup.Options {
	return backup.Options{Patience: r.To.Patience, Tell: r.To.Tell, Parallel: baseShardsAtOnce}
}

// Run follows until that is cut over or abandoned, and then returns nil. It stands by while another process follows.
func (r *Region) Run(ctx context.Context) error {
	if err := r.identify(ctx); err != nil {
		return err
	}
	for mayBegin := true; ; mayBegin = false {
		last, err := r.awaitTurn(ctx, mayBegin)
		if last == nil {
			return err
		}
		if err := r.checkWorthReplacing(ctx, last); err != nil {
			return err
		}
		err = r.lead(ctx, *last, func(ctx context.Context) error {
			if err := r.applyToEnd(ctx); err != nil {
				return err
			}
			<-ctx.Done()
			return context.Cause(ctx)
		})
		if !mayLeadAgain(err) {
			return err
		}
	}
}

// checkWorthReplacing keeps a follower that is only restarted from putting an old feed's keys over those of a retired cluster.
func (r *Region) checkWorthReplacing(ctx context.Context, pact *ingest.Pact) error {
	if pact.Stage != ingest.Retired || r.Afresh {
		return nil
	}
	last, err := lastHeader(ctx, r.From, r.options())
	if err == nil && last.End {
		err = fmt.Errorf("the feed in %s has ended, and may be older than the cluster's keys. To replace those all the same, pass --afresh", r.From)
	}
	return err
}

// mayLeadAgain reports whether a run has ended only since the shards have changed under it.
func mayLeadAgain(err error) bool {
	return errors.Is(err, ingest.ErrSuperseded) || errors.Is(err, ingest.ErrFollowEnded) || errors.Is(err, errRebuilt) || errors.Is(err, errDrifted)
}

func (r *Region) identify(ctx context.Context) error {
	var source cluster.ID
	err := backup.Patiently(ctx, r.options(), func() (err error) {
		source, r.id, err = feed.Identify(ctx, r.From)
		return err
	})
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", r.From, err)
	case source == r.To.Spec().ID:
		return fmt.Errorf("%s has this cluster's own feed: --seed must name the other cluster", r.From)
	case feed.IsRemainder(ctx, r.From):
		return fmt.Errorf("%s has only the changes that a cut-over has lost: read them with `spotkv changes`", r.From)
	}
	return nil
}

// standing returns the cluster's latest pact, and its plan for this feed, or nil. It fails if the cluster follows something else.
func (r *Region) standing(ctx context.Context) (ingest.Pact, *feedPlan, error) {
	pact, p, err := r.To.planned(ctx)
	if err == nil && pact.Job == 0 { // a recovery may have emptied the home
		var all []ingest.Pact
		all, err = r.To.pacts(ctx)
		pact.Stage = ingest.Open
		for _, other := range all {
			if other.Job > pact.Job {
				pact = other
			}
		}
	}
	ours := p.Feed != nil && p.Feed.ID == r.id
	switch {
	case err != nil:
		return pact, nil, err
	case ours:
		return pact, p.Feed, nil
	case pact.Stage == ingest.Ending:
		return pact, nil, errors.New("the cluster is in the middle of another cut-over: finish that, or pass --abandon")
	case pact.Stage == ingest.Following && p.Job != 0 && !r.Afresh:
		return pact, nil, errors.New("the cluster follows another source. To replace its keys by those of this one, pass --afresh")
	}
	return pact, nil, nil
}

// awaitTurn returns the last pact once no other process follows, or nil if there is nothing more to do.
// To be wrong about the other's silence is safe: the shards take changes only from the later of the two.
func (r *Region) awaitTurn(ctx context.Context, mayBegin bool) (*ingest.Pact, error) {
	var saves uint64
	for silent, told := 0, false; ; silent++ {
		pact, p, err := r.standing(ctx)
		switch {
		case err != nil:
			return nil, err
		case pact.Stage != ingest.Following && (!mayBegin || (p != nil && p.Decided)):
			return nil, nil
		case pact.Stage != ingest.Following || p == nil || (r.Afresh && !p.Decided):
			return &pact, nil
		case p.Saves == saves && silent >= silentBeats && p.Decided:
			return nil, errors.New("a cut-over was cut short: run it again")
		case p.Saves == saves && silent >= silentBeats:
			return &pact, nil
		case p.Saves != saves && saves != 0 && !told:
			r.To.Tell("Another process follows this feed, so this one stands by.")
			told = true
		}
		if p.Saves != saves {
			saves, silent = p.Saves, 0
		}
		r.update(func(own *feedPlan, _ *RegionStatus) { *own = *p })
		if err := pause(ctx, beat); err != nil {
			return nil, err
		}
	}
}

// lead makes this process the only writer, and does some work while it shows that it is alive.
func (r *Region) lead(ctx context.Context, last ingest.Pact, work func(context.Context) error) error {
	if err := r.takeOver(ctx, last); err != nil {
		return err
	}
	defer r.update(func(_ *feedPlan, s *RegionStatus) { s.Active, s.Loading = false, nil })
	group, ctx := errgroup.WithContext(ctx)
	done := errors.New("done")
	group.Go(func() error { return r.keepAlive(ctx) })
	group.Go(func() error {
		keepNotingFollowed(ctx, r.From, r.To.Tell)
		return nil
	})
	group.Go(func() error {
		if err := work(ctx); err != nil {
			return err
		}
		return done
	})
	if err := group.Wait(); !errors.Is(err, done) {
		return err
	}
	return nil
}

func (r *Region) takeOver(ctx context.Context, last ingest.Pact) error {
	parts := []Part{ofChanges: {Copied: true}, ofSaves: {}}
	pact, positions, err := r.To.shut(ctx, last, parts)
	if err != nil {
		return err
	}
	_, stored, err := r.standing(ctx) // which no earlier run can change any more
	if err != nil {
		return err
	}
	setbacks, err := r.To.setbacks(ctx)
	if err != nil {
		return err
	}
	p := feedPlan{ID: r.id, setbacks: setbacks}
	switch {
	case stored != nil && stored.Decided:
		return ingest.ErrFollowEnded
	case stored == nil || stored.Segment == 0 || r.Afresh:
	case parts[ofChanges].Copied && !setbacks.follow(&stored.setbacks):
		p = *stored
		p.setbacks = setbacks
	default:
		r.To.Tell("A shard may have lost what it was given, as after a recovery or a start from snapshots. The newest base is loaded again.")
	}
	if err := r.checkClocks(ctx, &p); errors.Is(err, errDrifted) {
		r.To.tellf("The newest base is loaded again, since %v.", err)
		p = feedPlan{ID: r.id, setbacks: setbacks}
	} else if err != nil {
		return err
	}
	p.Saves = positions[ofSaves]
	r.pact, r.Afresh = pact, false
	r.update(func(own *feedPlan, s *RegionStatus) { *own, s.Active = p, true })
	return r.save(ctx)
}

// keepAlive returns only with an error. That is also how an idle follower learns of its end.
func (r *Region) keepAlive(ctx context.Context) (err error) {
	for beats := 1; err == nil; beats++ {
		err = pause(ctx, beat)
		if err == nil {
			err = r.save(ctx)
		}
		if err == nil && beats%beatsPerInspection == 0 {
			err = r.checkUnrecovered(ctx)
		}
		if err == nil && beats%beatsPerInspection == 0 {
			err = cmp.Or(r.checkClocks(ctx, new(r.current())), r.tieClocks(ctx)) // the cluster may have been upgraded since it began
		}
	}
	return err
}

// checkClocks fails with errDrifted if a plan's tie between the two clusters' running times no longer holds.
func (r *Region) checkClocks(ctx context.Context, p *feedPlan) error {
	if p.Segment == 0 {
		return nil
	}
	now, err := r.readClock(ctx)
	if err != nil {
		return err
	}
	last, err := lastHeader(ctx, r.From, r.options())
	if err == nil && hasDrifted(last, p.Leads, now.Earliest(), now.By(p.OwnLeads).Earliest()) {
		return errDrifted
	}
	return err
}

func (r *Region) checkUnrecovered(ctx context.Context) error {
	now, err := r.To.setbacks(ctx)
	if err != nil {
		return err
	}
	r.update(func(p *feedPlan, _ *RegionStatus) {
		if now.follow(&p.setbacks) {
			err = errRebuilt
		} else {
			p.setbacks = now
		}
	})
	return err
}

// save stores the plan as it is now.
func (r *Region) save(ctx context.Context) error {
	r.saving.Lock()
	defer r.saving.Unlock()
	p := r.update(func(p *feedPlan, _ *RegionStatus) { p.Saves++ })
	encoded := codec.Marshal(&plan{Job: r.pact.Job, Feed: &p})
	_, err := r.To.ask(ctx, home, true, ingest.Author{Runner: r.pact.Runner, Part: ofSaves}.SavePlan(p.Saves, encoded))
	return err
}
