package planner

import (
	"cmp"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// routePage bounds the routes in one answer.
const routePage = 2048

// routeLog lists shards in the order in which their routes changed.
type routeLog struct {
	epoch, version uint64
	entries        []routeEntry
}

type routeEntry struct {
	version uint64
	shard   *shard
}

func (e routeEntry) superseded() bool { return e.shard.routeVersion != e.version }

func (l *routeLog) record(s *shard, shards int) {
	l.version++
	s.routeVersion = l.version
	if len(l.entries) >= 2*shards {
		l.entries = slices.DeleteFunc(l.entries, routeEntry.superseded)
	}
	l.entries = append(l.entries, routeEntry{l.version, s})
}

// Routes returns a page of the routes that changed after since. A cursor from
// another planner gets them all.
func (p *Planner) Routes(since wire.MapCursor) (routes []wire.Route, cursor wire.MapCursor, more bool) {
	l := &p.routes
	if since.Epoch != l.epoch {
		since.Version = 0
	}
	first, _ := slices.BinarySearchFunc(l.entries, since.Version+1, func(e routeEntry, v uint64) int { return cmp.Compare(e.version, v) })
	for _, e := range l.entries[first:] {
		if e.superseded() {
			continue
		}
		if len(routes) == routePage {
			return routes, wire.MapCursor{Epoch: l.epoch, Version: e.version - 1}, true
		}
		route := wire.Route{Shard: e.shard.id, Term: e.shard.term, Voters: voters(&e.shard.config)}
		if e.shard.leader != nil {
			route.Leader = e.shard.leader.ID
		}
		routes = append(routes, route)
	}
	return routes, wire.MapCursor{Epoch: l.epoch, Version: l.version}, false
}

// voters returns the nodes that vote in either half of a configuration.
func voters(c *cluster.Config) []cluster.NodeID {
	nodes := make([]cluster.NodeID, 0, cluster.Copies+1)
	for i := range c.Members {
		if c.Members[i].Role != cluster.Learner {
			nodes = append(nodes, c.Members[i].Node)
		}
	}
	return nodes
}
