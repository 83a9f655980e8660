package ship

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// stopsAtOnce is how many shards are told together.
const stopsAtOnce = 256

// Stop has every shard give up its changes, and keep no more. A shipper that still runs turns them on again, behind a gap.
func Stop(ctx context.Context, c Cluster) error {
	var group errgroup.Group
	group.SetLimit(stopsAtOnce)
	for whole := range c.Map().Over(cluster.AllHashes) {
		group.Go(func() error {
			return cluster.Cover(c.Map, whole.HashRange, func(shard cluster.Range) error {
				_, err := ask(ctx, c, switchCall(shard.HashRange, 0, nil))
				if err != nil {
					return fmt.Errorf("shard %d: %w", shard.Shard, err)
				}
				return nil
			})
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return LeaveNote(ctx, c, nil)
}

// ask makes a call whose body is one command, and returns the text of its reply.
func ask(ctx context.Context, c Cluster, call router.Call) ([]byte, error) {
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
		if result.Err != nil {
			return nil, result.Err
		}
		reply, err := command.Reply(result.Body)
		return reply.Text, err
	}
}
