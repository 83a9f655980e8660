package router

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func (s *shard) history() cluster.History {
	return cluster.History{Version: s.epoch, Revivals: s.revivals, Recovery: s.recovery}
}

// believe reports whether a route is not that of a former self, by what the router knows of its hashes.
// If it shows that the router has gone by one, that is forgotten, with its splits.
func (d *directory) believe(route *wire.Route) bool {
	if d.anyRevival = d.anyRevival || route.Revivals != nil; !d.anyRevival || !d.spec.Valid(route.Shard, route.Depth) {
		return true
	}
	var former []*shard
	for part := range d.owners.Over(d.spec.Hashes(route.Shard, route.Depth)) {
		if s := d.shards[part.Shard]; route.History().Yields(s.history()) {
			return false
		} else if s.history().Yields(route.History()) {
			former = append(former, s)
		}
	}
	for _, s := range former {
		s.epoch, s.revivals, s.leader, s.term, s.ledTerm, s.committed = 0, nil, 0, 0, 0, wire.Position{}
	}
	if former != nil {
		d.undoSplits(route)
	}
	return true
}
