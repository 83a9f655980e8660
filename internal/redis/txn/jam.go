package txn

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// Trains that want the same keys take turns. In a long queue they wait for longer than the shards' patience, are called off,
// and come back in pieces, which lengthens the queue. So pipelines of any length go in rounds past a shard that has such a jam.
// All do, since each of their commands would otherwise wait for the locks of the rest.

// noteJam looks whether an attempt has waited for half the least patience, in a long queue.
func (a *attempt) noteJam() {
	if a.ahead <= wire.NearTurn {
		return
	}
	c, began := a.stream.c, a.began
	if a.isCarrier() {
		began = a.earliest(func(member *job) time.Duration { return member.began })
	}
	if c.mono()-began < leastPatience/2 {
		return
	}
	for i, p := range a.plan.parts {
		if a.visits[i].ahead > 0 {
			c.jammed.keep(p.shard, c.mono()+awayFor)
		}
	}
}

// meetsJam reports whether some items use a shard that has lately had a jam.
func (c *Coordinator) meetsJam(items []*item) bool {
	jammed := c.jammed.at(c.mono())
	return slices.ContainsFunc(items, func(it *item) bool { return slices.ContainsFunc(it.shards, jammed) })
}
