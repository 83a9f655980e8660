package planner

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// catalog has the shards that a planner answers for: the roots that belong in its cell, and the children that reports imply.
type catalog struct {
	spec cluster.Spec
	cell cluster.CellID
	// shards are in no order. Each knows its index.
	shards []*shard
	byID   map[cluster.ShardID]*shard
	// known counts those that have a configuration.
	known int
}

func newCatalog(spec cluster.Spec, cell cluster.CellID) catalog {
	c := catalog{spec: spec, cell: cell, byID: map[cluster.ShardID]*shard{}}
	for id := cluster.ShardID(cell); uint32(id) < spec.Shards; id += cluster.ShardID(spec.Cells) {
		c.add(id)
	}
	return c
}

// shard returns nil for one that is not in the catalog.
func (c *catalog) shard(id cluster.ShardID) *shard { return c.byID[id] }

func (c *catalog) add(id cluster.ShardID) *shard {
	s := &shard{id: id, index: uint(len(c.shards))}
	c.shards, c.byID[id] = append(c.shards, s), s
	return s
}

// expect returns a shard that is known to exist, unless it belongs in another cell.
func (c *catalog) expect(id cluster.ShardID) *shard {
	if s := c.byID[id]; s != nil || id >= cluster.MaxShards || c.spec.HomeOf(id, 0) != c.cell {
		return s
	}
	return c.add(id)
}

// noteChildren adds those that a report shows a shard to have, before it is taken in.
// One that has just been born stands as its parent last did, until its own leader reports.
func noteChildren(p *Planner, parent *shard, r *wire.ShardReport) {
	for id := range p.spec.Children(parent.id, parent.config.Depth, r.Config.Depth) {
		if p.shard(id) != nil {
			continue
		}
		child := p.add(id)
		if !parent.known() {
			continue
		}
		config := parent.config
		config.Depth = p.spec.BornAt(id)
		p.update(child, func() {
			p.reconfigure(child, &config)
			child.service, child.bytes, child.team = parent.service, max(r.Bytes, 0), parent.team
			child.behind, child.behindSince, child.ledUntil, child.resignedAt = parent.behind, p.now, p.now, p.now
		})
		p.routes.record(child, len(p.shards))
	}
}
