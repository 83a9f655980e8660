package router

import (
	"math/bits"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A shard serves only what was sent for its depth, so a router hears of a split with its first call there, if no route has told it sooner.
// That needs no query: the child begins on its parent's machines.
//
// What the router has heard moves no call that is under way. An attempt may have applied before the split, and only the
// id that got it remembers so. A call moves when that id has refused it for good.

// ErrRegroup ends a call to a range that has split. The router's Map has the halves by then.
var ErrRegroup = refusal(OnMap, cluster.ErrSplit.Error())

func (d *directory) setOwners(owners cluster.Map) {
	d.owners, d.shards = owners, append(d.shards, make([]*shard, max(owners.IDs()-len(d.shards), 0))...)
	if len(d.byHash) < owners.Len() {
		parts := int(d.spec.Shards) // so that they end where shards do
		for parts < owners.Len() {
			parts *= 4
		}
		d.byHash = make([]*shard, parts)
	}
	d.published.Store(&owners)
}

// serving is cluster.Map.Serving.
func (d *directory) serving(hashes cluster.HashRange) *shard {
	part, _ := bits.Mul64(hashes.First, uint64(len(d.byHash)))
	if s := d.byHash[part]; s != nil && s.hashes.Serves(hashes) {
		return s
	}
	r := d.owners.Serving(hashes)
	if r == nil {
		return nil
	}
	d.byHash[part] = d.shards[r.Shard]
	return d.byHash[part]
}

// learnDepth takes in that a shard has reached a depth, and reports whether there is such a shard.
func (d *directory) learnDepth(id cluster.ShardID, depth cluster.Depth) bool {
	whole := d.owners.Range(id)
	if whole.Depth >= depth {
		return whole.Shard == id
	}
	d.setOwners(d.owners.With(id, depth))
	for part := range d.owners.Over(whole.HashRange) {
		if d.shards[part.Shard] == nil {
			d.shards[part.Shard] = d.shards[whole.Shard].child(part.Shard)
		}
		d.shards[part.Shard].hashes, d.shards[part.Shard].depth = part.HashRange, part.Depth
	}
	return d.owners.Has(id)
}

// forgetLostSplits takes a rebuilt shard's word on its depth. A recovery that finds no trace of a split, with both halves lost, brings back the whole.
// If the word is merely old, the router is told of the split again.
func (d *directory) forgetLostSplits(route *wire.Route) {
	if route.Epoch >= cluster.RecoveryLeap {
		d.undoSplits(route)
	}
}

func (d *directory) undoSplits(route *wire.Route) {
	if route.Depth < d.owners.Range(route.Shard).Depth && d.spec.Valid(route.Shard, route.Depth) {
		whole := d.spec.Hashes(route.Shard, route.Depth)
		for part := range d.owners.Over(whole) {
			d.shards[part.Shard].hashes = cluster.HashRange{First: 1}
		}
		d.shards[route.Shard].hashes, d.shards[route.Shard].depth = whole, route.Depth
		d.setOwners(d.owners.Undone(route.Shard, route.Depth))
	}
}

// child returns the best guess at a shard that comes from this one. A router that is still fetching
// the map does not count that as a route, since the split may be long past.
func (s *shard) child(id cluster.ShardID) *shard {
	child := &shard{id: id, cell: s.cell, leader: s.leader, voters: s.voters, epoch: s.epoch, recovery: s.recovery, revivals: s.revivals, lead: s.lead, leadAt: s.leadAt, routed: s.routed && s.cell.mapped}
	if s.cell.shards++; child.routed {
		s.cell.routed++
	}
	return child
}

// followSplit takes a refusal as wire.Split, and reports whether that is about the call's depth. The call then
// begins anew with what is left of its hold. It needs a new number, since its new shard's Floor may have passed the old.
func (r *Router) followSplit(c *call, reply *wire.Reply) bool {
	if reply.Depth <= c.depth || !r.routes.spec.Valid(c.Shard, reply.Depth) {
		return false
	}
	r.routes.learnDepth(c.Shard, reply.Depth)
	c.detach()
	c.uncertain, c.abandoned = false, nil
	to := r.routes.serving(c.Hashes())
	switch {
	case c.givenUp:
		r.fail(c, callerLeft)
	case to == nil:
		r.finish(c, Result{Err: ErrRegroup})
	default:
		c.window.leave(c, r.now.Mono)
		c.window.leaveBulk(c)
		if delete(r.calls, c.seq); c.Write {
			if c.shard.writes.remove(writeLink, c); c.shard.fence != nil {
				r.reviewSoon(c.Shard)
			}
		}
		c.attempt, c.hops, c.overdue, c.poll, c.holders = 0, 0, 0, poll{}, holders{}
		r.address(c, to)
		r.enter(c)
	}
	return true
}
