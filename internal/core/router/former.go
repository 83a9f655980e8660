package router

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// believe reports whether to take a route. It is refused if it has a revival that the router's own route for its hashes has passed by.
// If only the router's own has such a revival, the router has gone by reverted disks, and forgets that route with its splits.
func (d *directory) believe(route *wire.Route) bool {
	d.anyRevival = d.anyRevival || route.Revivals != nil
	if !d.anyRevival || !d.spec.Valid(route.Shard, route.Depth) {
		return true
	}
	var former []*shard
	for part := range d.owners.Over(d.spec.Hashes(route.Shard, route.Depth)) {
		s, told := d.shards[part.Shard], route.History()
		known := cluster.History{Version: s.epoch, Revivals: s.revivals, Recovery: s.recovery}
		if told.StraysFrom(known) {
			return false
		}
		if known.StraysFrom(told) {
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
