package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	// routePage bounds the routes in one answer.
	routePage = 2048
	// An answer takes answerTurn of the planner's timetable, and routeTurn for each route. Each is
	// several times what it costs a processor, and together they come to about 10 MB a second.
	answerTurn = 250 * time.Microsecond
	routeTurn  = time.Microsecond
)

// routeLog lists shards in the order in which their routes changed.
type routeLog struct {
	epoch, version uint64
	entries        []routeEntry
	// booked is the last turn that a gateway has been given.
	booked time.Duration
}

type routeEntry struct {
	version uint64
	shard   *shard
	voters  []cluster.NodeID // shared by every page
}

func (e routeEntry) superseded() bool { return e.shard.routeVersion != e.version }

func (l *routeLog) record(s *shard, shards int) {
	l.version++
	s.routeVersion = l.version
	if len(l.entries) >= 2*shards {
		l.entries = slices.DeleteFunc(l.entries, routeEntry.superseded)
	}
	l.entries = append(l.entries, routeEntry{l.version, s, voters(&s.config)})
}

// Routes returns a page of the routes that changed after since. A cursor from
// another planner gets them all.
func (p *Planner) Routes(since wire.MapCursor) (routes []wire.Route, cursor wire.MapCursor, more bool) {
	l := &p.routes
	if since.Epoch != l.epoch {
		since.Version = 0
	}
	first, _ := slices.BinarySearchFunc(l.entries, since.Version+1, func(e routeEntry, v uint64) int { return cmp.Compare(e.version, v) })
	routes = slices.Grow(routes, min(len(l.entries)-first, routePage))
	for _, e := range l.entries[first:] {
		if e.superseded() {
			continue
		}
		if len(routes) == routePage {
			return routes, wire.MapCursor{Epoch: l.epoch, Version: e.version - 1}, true
		}
		route := wire.Route{Shard: e.shard.id, Term: e.shard.term, Voters: e.voters}
		if e.shard.leader != nil {
			route.Leader = e.shard.leader.ID
		}
		routes = append(routes, route)
	}
	return routes, wire.MapCursor{Epoch: l.epoch, Version: l.version}, false
}

// NextTurn returns how long a gateway that has just been sent some routes is to wait before it asks
// again. Turns follow one another, so the more the gateways cost, the less often each of them asks.
func (p *Planner) NextTurn(routes int) time.Duration {
	l := &p.routes
	l.booked = min(max(l.booked+answerTurn+time.Duration(routes)*routeTurn, p.now+wire.MapInterval), p.now+wire.LongestMapInterval)
	return l.booked - p.now
}

// voters returns the nodes that vote in either half of a configuration.
func voters(c *cluster.Config) []cluster.NodeID {
	nodes := make([]cluster.NodeID, 0, cluster.ReplicationFactor+1)
	for i := range c.Members {
		if c.Members[i].Role != cluster.Learner {
			nodes = append(nodes, c.Members[i].Node)
		}
	}
	return nodes
}
