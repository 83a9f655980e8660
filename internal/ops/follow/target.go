package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/ingest"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// retryPause lies between two tries of anything.
const retryPause = 100 * time.Millisecond

// home addresses the shard that keeps the plan. A follow begins there, and its end is decided there.
var home = cluster.Point(0)

// Cluster takes requests to shards, as a dispatch.Dispatcher does.
type Cluster interface {
	Spec() cluster.Spec
	Map() cluster.Map
	Format() cluster.Format
	Submit(calls ...router.Call)
}

// Target is the cluster that follows.
type Target struct {
	Cluster
	// Parallel is how many shards are asked at once, at least one.
	Parallel int
	// Patience is how long a shard, or a master of the source, may be unavailable.
	Patience time.Duration
	// Tell is given what an operator should know meanwhile. It must be safe for concurrent use.
	Tell func(news string)

	// waitToldIn numbers the last span of tellEvery in which a wait for a shard was told.
	waitToldIn atomic.Int64
}

func pause(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(d):
		return nil
	}
}

// call sends a request, which must be safe to repeat, until it is answered or its range has split.
func (t *Target) call(ctx context.Context, to cluster.HashRange, write bool, body []byte) ([]byte, error) {
	for began := time.Now(); ctx.Err() == nil; _ = pause(ctx, retryPause) {
		done := make(chan router.Result, 1)
		t.Submit(router.Call{To: to, Write: write, Operator: write, AtLeader: true, Body: body, Done: func(r router.Result) { done <- r }})
		select {
		case <-ctx.Done():
		case r := <-done:
			if errors.Is(r.Err, cluster.ErrSplit) || (!errors.Is(r.Err, router.ErrNotApplied) && !errors.Is(r.Err, router.ErrUnknown)) {
				return r.Body, r.Err
			} else if time.Since(began) >= t.Patience {
				return nil, fmt.Errorf("gave up on shard %d after %v: %w", t.Map().ShardOf(to.First), t.Patience, r.Err)
			} else if span := time.Now().UnixNano() / int64(tellEvery); t.waitToldIn.Swap(span) != span {
				t.tellf("Waiting for shard %d: %v", t.Map().ShardOf(to.First), r.Err)
			}
		}
	}
	return nil, context.Cause(ctx)
}

func (t *Target) ask(ctx context.Context, to cluster.HashRange, write bool, args command.Args) (resp.Value, error) {
	reply, err := t.call(ctx, to, write, command.Body(args))
	if err != nil {
		return resp.Value{}, err
	}
	return command.Reply(reply)
}

// keyspace reads the keys as the follower sees them.
func (t *Target) keyspace(ctx context.Context, db command.DB) command.Keyspace {
	return command.Keyspace{Map: t.Map, DB: db, Ask: func(to cluster.HashRange, _ bool, args command.Args) (resp.Value, error) {
		return t.ask(ctx, to, false, ingest.Timeless(args))
	}}
}

// writableKeyspace is for the hidden writes that a shut shard takes.
func (t *Target) writableKeyspace(ctx context.Context) command.Keyspace {
	return command.Keyspace{Map: t.Map, Ask: func(to cluster.HashRange, write bool, args command.Args) (resp.Value, error) {
		return t.ask(ctx, to, write, args)
	}}
}

// eachShard does something for shards that tile the hashes.
func (t *Target) eachShard(ctx context.Context, do func(context.Context, cluster.HashRange) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(t.Parallel)
	for r := range t.Map().Over(cluster.AllHashes) {
		group.Go(func() error {
			return cluster.Cover(t.Map, r.HashRange, func(shard cluster.Range) error { return do(ctx, shard.HashRange) })
		})
	}
	return group.Wait()
}

// byShard gives each shard's items, in their order, to do. If that meets a split, each half gets its own again.
func byShard[T any](ctx context.Context, t *Target, items []T, hash func(T) uint64, do func(context.Context, cluster.HashRange, []T) error) error {
	owners, shares := t.Map(), map[cluster.HashRange][]T{}
	for _, item := range items {
		shard := owners.At(hash(item)).HashRange
		shares[shard] = append(shares[shard], item)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(t.Parallel)
	for shard, share := range shares {
		group.Go(func() error {
			if err := do(ctx, shard, share); !errors.Is(err, cluster.ErrSplit) {
				return err
			}
			return byShard(ctx, t, share, hash, do)
		})
	}
	return group.Wait()
}

// halving does something for some items, or if a shard refuses that, for each half in turn: together they may pass a limit.
func halving[T any](items []T, do func([]T) error) error {
	err := do(items)
	if _, refused := errors.AsType[resp.Error](err); !refused || len(items) == 1 {
		return err
	} else if err := halving(items[:len(items)/2], do); err != nil {
		return err
	}
	return halving(items[len(items)/2:], do)
}

// pacts returns every shard's. After a recovery the home's does not tell of the others.
func (t *Target) pacts(ctx context.Context) (all []ingest.Pact, err error) {
	var mu sync.Mutex
	err = t.eachShard(ctx, func(ctx context.Context, shard cluster.HashRange) error {
		pact, err := t.pactAt(ctx, shard)
		mu.Lock()
		defer mu.Unlock()
		if err == nil {
			all = append(all, pact)
		}
		return err
	})
	return all, err
}

// highestPosition returns the last that any shard has of a part.
func (t *Target) highestPosition(ctx context.Context, part int) (highest uint64, err error) {
	pacts, err := t.pacts(ctx)
	for _, pact := range pacts {
		if part < len(pact.Positions) {
			highest = max(highest, pact.Positions[part])
		}
	}
	return highest, err
}

// noteRefilled records that the shards which some recoveries recreated have all their keys, so that backups are whole again.
func (t *Target) noteRefilled(ctx context.Context, recoveries []int64) error {
	if len(recoveries) == 0 {
		return nil
	}
	k := t.writableKeyspace(ctx)
	return t.eachShard(ctx, func(ctx context.Context, shard cluster.HashRange) error {
		v, err := t.ask(ctx, shard, false, ingest.RecoveryArgs())
		if err != nil || !slices.Contains(recoveries, v.Int) {
			return err
		}
		return ingest.NoteRefilled(k, shard, cluster.ReplicaID(v.Int))
	})
}

func (t *Target) pactAt(ctx context.Context, shard cluster.HashRange) (ingest.Pact, error) {
	v, err := t.ask(ctx, shard, false, ingest.PlanArgs())
	if err != nil || len(v.Items) == 0 {
		return ingest.Pact{}, cmp.Or(err, resp.ErrMalformed)
	}
	return ingest.DecodePact(v.Items[0].Text), nil
}

// planned returns the home's pact, and the plan if it is of that job.
func (t *Target) planned(ctx context.Context) (pact ingest.Pact, p plan, err error) {
	v, err := t.ask(ctx, home, false, ingest.PlanArgs())
	if err != nil {
		return pact, p, err
	} else if len(v.Items) != 2 {
		return pact, p, resp.ErrMalformed
	}
	if pact = ingest.DecodePact(v.Items[0].Text); len(v.Items[1].Text) > 0 {
		err = codec.Unmarshal(v.Items[1].Text, &p)
	}
	if p.Job != pact.Job {
		p = plan{}
	}
	return pact, p, err
}
