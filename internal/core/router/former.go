package router

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// believe reports whether a route is not that of a former self, by what the router knows of its hashes.
// If it shows that the router has gone by one, that is forgotten, with its splits. In a dispute it keeps its own until that leads nowhere.
func (d *directory) believe(route *wire.Route) bool {
	if d.anyRevival = d.anyRevival || route.Revivals != nil; !d.anyRevival || !d.spec.Valid(route.Shard, route.Depth) {
		return true
	}
	var former []*shard
	for part := range d.owners.Over(d.spec.Hashes(route.Shard, route.Depth)) {
		// The router may have heard of a split without its configuration, so a greater depth of its own proves nothing.
		s, told := d.shards[part.Shard], route.History()
		known := cluster.History{Version: s.epoch, Revivals: s.revivals, Recovery: s.recovery, Depth: min(s.depth, route.Depth)}
		// A route that has only forgotten the router's own is the later one, unless it is of other machines altogether.
		apart := !slices.ContainsFunc(route.Voters, func(id cluster.NodeID) bool { return slices.Contains(s.voters[:], id) })
		if disputed := told.Disputes(known) || (apart && told.HasForgotten(known)); told.Yields(known) || (disputed && !d.allRefused(s)) {
			return false
		} else if known.Yields(told) || (disputed && route.Epoch > s.epoch) {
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
