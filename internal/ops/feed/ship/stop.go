package ship

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// stopsAtOnce is how many shards are told together.
const stopsAtOnce = 256

// Stop has every shard give up its changes, and keep no more. A shipper that still runs turns them on again, behind a gap.
func Stop(ctx context.Context, c Cluster) error {
	err := eachShard(c, func(shard cluster.HashRange) error {
		_, err := ask(ctx, c, switchCall(shard, 0, nil))
		return err
	})
	if err != nil {
		return err
	}
	return LeaveNote(ctx, c, nil)
}

// release is Stop for only those shards that keep their changes for some feed.
// The first shard is the last, so that it shows whether this was cut short.
func release(ctx context.Context, c Cluster, id change.FeedID) error {
	releaseShard := func(shard cluster.HashRange) error {
		current, err := feedOf(ctx, c, shard)
		if err != nil || current != id {
			return err
		}
		if shard.First == 0 {
			err = LeaveNote(ctx, c, nil)
		}
		if err == nil {
			_, err = ask(ctx, c, switchCall(shard, 0, nil))
		}
		return err
	}
	first := c.Map().At(0).HashRange
	err := eachShard(c, func(shard cluster.HashRange) error {
		if shard.First == 0 {
			return nil
		}
		return releaseShard(shard)
	})
	if err != nil {
		return err
	}
	return releaseShard(first) // which fails if it has split meanwhile
}

// anyKeepsChangesFor reports whether some shard keeps its changes for a feed. It fails only if it cannot tell.
func anyKeepsChangesFor(ctx context.Context, c Cluster, id change.FeedID) (bool, error) {
	return anyKeepsChanges(ctx, c, func(current change.FeedID) bool { return current == id })
}

// anyKeepsChanges is anyKeepsChangesFor any feed that is wanted.
func anyKeepsChanges(ctx context.Context, c Cluster, wanted func(change.FeedID) bool) (bool, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var found atomic.Bool
	err := eachShard(c, func(shard cluster.HashRange) error {
		if found.Load() {
			return nil
		}
		current, err := feedOf(ctx, c, shard)
		if err == nil && wanted(current) {
			found.Store(true)
			stop()
		}
		return err
	})
	if found.Load() {
		return true, nil
	}
	return false, err
}

// feedOf returns the feed for which a shard keeps its changes, or zero.
func feedOf(ctx context.Context, c Cluster, shard cluster.HashRange) (change.FeedID, error) {
	body, err := send(ctx, c, router.Call{To: shard, AtLeader: true, Operator: true, Body: change.Fetch{}.Encode()})
	if err != nil {
		return 0, err
	}
	page, err := change.DecodePage(body)
	return page.Feed, err
}

func eachShard(c Cluster, do func(cluster.HashRange) error) error {
	var group errgroup.Group
	group.SetLimit(stopsAtOnce)
	for whole := range c.Map().Over(cluster.AllHashes) {
		group.Go(func() error {
			return cluster.Cover(c.Map, whole.HashRange, func(shard cluster.Range) error {
				if err := do(shard.HashRange); err != nil {
					return fmt.Errorf("shard %d: %w", shard.Shard, err)
				}
				return nil
			})
		})
	}
	return group.Wait()
}

// ask makes a call whose body is one command, and returns the text of its reply.
func ask(ctx context.Context, c Cluster, call router.Call) ([]byte, error) {
	body, err := send(ctx, c, call)
	if err != nil {
		return nil, err
	}
	reply, err := command.Reply(body)
	return reply.Text, err
}

func send(ctx context.Context, c Cluster, call router.Call) ([]byte, error) {
	done := make(chan router.Result, 1)
	call.Done = func(result router.Result) {
		result.Body = slices.Clone(result.Body)
		done <- result
	}
	c.Submit(call)
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case result := <-done:
		return result.Body, result.Err
	}
}
