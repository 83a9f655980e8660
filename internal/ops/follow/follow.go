// Package follow keeps a cluster equal to a live Redis or Valkey, compares the two, and moves the writes over.
// From the feed of changes it does so for a second cluster (Region), and for a Redis server (Outflow).
//
// All that must last is in the cluster: each shard has a ingest.Pact, and one has the plan. So the follower may be
// killed, and started again anywhere. The commands that compare and cut over are processes of their own, which watch the plan.
package follow

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/ingest"
)

const (
	// roundPause lets changes gather between two rounds, and lies between two saves of the plan.
	roundPause = 25 * time.Millisecond
	// nonceBits are the low bits of a runner's or a turn's number, which tell apart two that start at once.
	nonceBits = 32
)

// plan is what a follower keeps in the home shard.
type plan struct {
	Job    uint64
	Events bool
	Parts  []Part
	// Feed stands in place of the parts if the source is another cluster's feed.
	Feed *feedPlan `cbor:",omitempty"`
}

// Part is one master's share of a source, whichever server is that master.
type Part struct {
	// Slots are spelt as by CLUSTER NODES.
	Slots string
	// Addrs are its latest master, and then other servers that it has had.
	Addrs []string
	// Heirs were that master's replicas when it was last seen. One that had left it by then may have been put to another use.
	Heirs []string
	// History is that master's replication id.
	History string
	// Copied means that every shard has all up to the Checkpoint. With events, its Offset is the master's time.
	Copied bool
	// Copy is drawn anew whenever the keys are copied.
	Copy uint64 `cbor:",omitempty"`
	Checkpoint
}

// meet notes who the master is.
func (p *Part) meet(master string, replicas []string) {
	var addrs []string
	for _, addr := range slices.Concat([]string{master}, replicas, p.Addrs) {
		if len(addrs) < maxAddrs && !slices.Contains(addrs, addr) {
			addrs = append(addrs, addr)
		}
	}
	p.Addrs, p.Heirs = addrs, replicas
}

func (p *Part) firstSlot() int {
	first, _, _ := strings.Cut(strings.Fields(p.Slots)[0], "-")
	return int(number(first))
}

// Follower copies a source, and keeps up with it.
type Follower struct {
	From Source
	To   *Target
	// Events uses keyspace events and DUMP in place of PSYNC, for a source that refuses that. It is off unless asked
	// for, since some writes have no event, and every break starts the copy over. See journal/following.md.
	Events bool
	// Afresh copies everything again, though an earlier run could be resumed.
	Afresh bool
	// Counted is the operator's word that the source may count the follower among its replicas.
	Counted bool

	runner uint64
	// loaded counts the keys of the copies.
	loaded atomic.Int64
	saving sync.Mutex

	mu   sync.Mutex
	plan plan
	lags []lag
}

// Run follows until that is cut over or abandoned, and then returns nil. After an error the cluster may still be shut.
func (f *Follower) Run(ctx context.Context) error {
	positions, err := f.begin(ctx)
	for err == nil {
		if err = f.keepUp(ctx, positions); errors.Is(err, ingest.ErrFollowEnded) || errors.Is(err, ingest.ErrSuperseded) {
			if positions, err = f.afterRefusal(ctx); positions == nil {
				break
			}
		}
	}
	return err
}

// afterRefusal finds out why a shard has refused this run. It returns nothing if the follow has really ended.
// If a shard has only forgotten it, as after a recovery, it shuts that again, and returns as begin does.
func (f *Follower) afterRefusal(ctx context.Context) ([]uint64, error) {
	pacts, err := f.To.pacts(ctx)
	if err != nil || slices.ContainsFunc(pacts, func(p ingest.Pact) bool {
		return p.Job > f.plan.Job || (p.Job == f.plan.Job && p.Stage != ingest.Following)
	}) {
		return nil, err
	} else if slices.ContainsFunc(pacts, func(p ingest.Pact) bool { return p.Runner > f.runner }) {
		return nil, ingest.ErrSuperseded
	}
	f.To.Tell("A shard has lost what it was given, as after a recovery. All keys are copied again.")
	parts := slices.Clone(f.plan.Parts)
	for i := range parts {
		parts[i].Copied = false
	}
	return f.take(ctx, ingest.Pact{Job: f.plan.Job, Runner: f.runner, Stage: ingest.Following}, parts)
}

// keepUp takes each part's last position, and returns only with an error.
func (f *Follower) keepUp(ctx context.Context, positions []uint64) error {
	group, ctx := errgroup.WithContext(ctx)
	for i, position := range positions {
		group.Go(func() error { return (&tracker{f, i}).run(ctx, position) })
	}
	group.Go(func() (err error) {
		for err == nil {
			if err = pause(ctx, roundPause); err == nil {
				err = f.save(ctx)
			}
		}
		return err
	})
	return group.Wait()
}

// begin settles the plan, and returns the last position that any shard has of each part.
func (f *Follower) begin(ctx context.Context) ([]uint64, error) {
	pact, p, err := f.To.planned(ctx)
	if err != nil {
		return nil, err
	}
	if pact.Job == 0 { // even if a recovery has shut the home
		pact.Stage = ingest.Open
	}
	if pact.Stage == ingest.Retired || (p.Feed != nil && pact.Stage != ingest.Open) {
		return nil, errors.New("the cluster follows another cluster, or has been cut over to one: name an empty cluster")
	}
	if pact.Stage == ingest.Open || f.Afresh || p.Events != f.Events || len(p.Parts) == 0 {
		if p.Parts, err = f.From.parts(ctx); err != nil {
			return nil, err
		}
	}
	if err := f.From.checkIs(ctx, p.Parts, f.checkHarmless); err != nil {
		return nil, err
	}
	return f.take(ctx, pact, p.Parts)
}

// take makes this run the only writer.
func (f *Follower) take(ctx context.Context, last ingest.Pact, parts []Part) ([]uint64, error) {
	pact, positions, err := f.To.shut(ctx, last, parts)
	if err != nil {
		return nil, err
	}
	f.mu.Lock()
	f.runner, f.plan, f.lags = pact.Runner, plan{Job: pact.Job, Events: f.Events, Parts: parts}, make([]lag, len(parts))
	f.mu.Unlock()
	return positions, f.save(ctx)
}

func numberAfter(last uint64) uint64 {
	return (last>>nonceBits+1)<<nonceBits | rand.Uint64N(1<<nonceBits)
}

// shut makes a new runner the only writer of every shard, given the home's pact. It returns that runner's, and each part's last position.
// A part of which some shard knows nothing is no longer Copied.
func (t *Target) shut(ctx context.Context, last ingest.Pact, parts []Part) (ingest.Pact, []uint64, error) {
	pact := ingest.Pact{Job: last.Job, Runner: numberAfter(last.Runner), Stage: ingest.Following}
	if last.Stage == ingest.Open || last.Stage == ingest.Retired {
		pact.Job = pact.Runner
	}
	if last.Stage == ingest.Open {
		if keys, err := t.keyspace(ctx, 0).Count(); err != nil {
			return pact, nil, err
		} else if keys > 0 {
			return pact, nil, ingest.ErrHoldsKeys
		}
	}
	if _, err := t.ask(ctx, home, true, pact.Enter()); err != nil {
		return pact, nil, err
	}
	var mu sync.Mutex
	positions := make([]uint64, len(parts))
	err := t.eachShard(ctx, func(ctx context.Context, shard cluster.HashRange) error {
		v, err := t.ask(ctx, shard, true, pact.Enter())
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		own := ingest.DecodePact(v.Text).Positions
		for i, position := range append(own, make([]uint64, len(parts))...)[:len(parts)] {
			positions[i], parts[i].Copied = max(positions[i], position), parts[i].Copied && position > 0
		}
		return nil
	})
	if err != nil {
		err = unfinished(err)
	}
	return pact, positions, err
}

// save stores the plan as it is now. That is also how an idle follower learns of its end.
func (f *Follower) save(ctx context.Context) error {
	f.saving.Lock()
	defer f.saving.Unlock()
	f.mu.Lock()
	encoded := codec.Marshal(&f.plan)
	f.mu.Unlock()
	_, err := f.To.ask(ctx, home, true, ingest.Author{Runner: f.runner}.SavePlan(0, encoded))
	return err
}

// Status is how far a Follower has got.
type Status struct {
	// Copying of the Parts have yet to be copied whole. Loaded counts the keys of all copies so far.
	Parts, Copying int
	Loaded         int64
	// Lag is the time since the cluster last had all that the source had.
	Lag time.Duration
}

// Status may be called while Run is under way.
func (f *Follower) Status() Status {
	f.mu.Lock()
	defer f.mu.Unlock()
	s := Status{Parts: len(f.plan.Parts), Loaded: f.loaded.Load()}
	for i, p := range f.plan.Parts {
		if !p.Copied {
			s.Copying++
		} else {
			s.Lag = max(s.Lag, f.lags[i].at(time.Now(), p.Offset))
		}
	}
	return s
}

func (t *Target) tellf(format string, args ...any) { t.Tell(fmt.Sprintf(format, args...)) }
