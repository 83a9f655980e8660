package clock

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// Cluster takes requests to shards, as a dispatch.Dispatcher does.
type Cluster interface {
	Spec() cluster.Spec
	Format() cluster.Format
	Submit(calls ...router.Call)
}

// Ask returns the call that reads a founded cell's clock. Any of the cell's shards can answer, and turn chooses which.
func Ask(spec cluster.Spec, format cluster.Format, cell cluster.CellID, turn uint32, done func(Reading, error)) router.Call {
	cells := uint32(max(spec.Cells, 1))
	roots := (spec.Shards - uint32(cell) + cells - 1) / cells
	root := cluster.ShardID(uint32(cell) + turn%roots*cells)
	args, parse := command.ClockArgs(), parseClock
	if format < cluster.Format9 {
		args, parse = command.Words("time"), parseTime
	}
	return router.Call{To: cluster.Point(spec.Hashes(root, 0).First), AtLeader: true, Body: command.Body(args), Done: func(result router.Result) {
		var reply resp.Value
		err := result.Err
		if err == nil {
			reply, err = command.Reply(result.Body)
		}
		if err == nil && len(reply.Items) != 2 {
			err = resp.ErrMalformed
		}
		if err != nil {
			done(Reading{}, fmt.Errorf("read the cluster's clock at shard %d: %w", root, err))
			return
		}
		done(parse(reply.Items), nil)
	}}
}

func parseClock(items []resp.Value) Reading {
	running, lead := cluster.Millis(items[0].Int), cluster.Millis(items[1].Int)
	return Reading{Date: running + lead, Lead: lead, HasLead: true}
}

func parseTime(items []resp.Value) Reading {
	seconds, _ := resp.ParseInt(items[0].Text)
	micros, _ := resp.ParseInt(items[1].Text)
	return Reading{Date: cluster.Millis(seconds*1000 + micros/1000)}
}

// Read returns a moment during the call. It asks one shard of each founded cell, and another the next time.
func Read(ctx context.Context, c Cluster) (Time, error) {
	spec := c.Spec()
	t := Time{Shards: spec.Shards, Cells: make([]Reading, max(spec.Cells, 1))}
	answers := make(chan error, len(t.Cells))
	for cell := range t.Cells {
		c.Submit(Ask(spec, c.Format(), cluster.CellID(cell), rand.Uint32(), func(r Reading, err error) {
			t.Cells[cell] = r
			answers <- err
		}))
	}
	for range len(t.Cells) {
		select {
		case <-ctx.Done():
			return Time{}, ctx.Err()
		case err := <-answers:
			if err != nil {
				return Time{}, err
			}
		}
	}
	return t, nil
}
