package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// routePage bounds the routes in one answer.
const routePage = 2048

// timetable gives gateways their turns for pages of routes. Turns follow one another, so the
// planner does the same work for any number of gateways, and each of many waits longer.
type timetable struct {
	// booked is the last turn that has been given.
	booked time.Duration
}

// turnCost is how much of a timetable an answer takes, and each route in it.
type turnCost struct{ answer, route time.Duration }

var (
	// A gateway that lacks routes is not ready, so those get up to 2.5 million a second: 30 MB, and half a processor.
	firstRoutes = turnCost{250 * time.Microsecond, 400 * time.Nanosecond}
	// A route that has changed comes with the first reply that needs it. The pages only spare
	// that request a detour, and take 100 answers or 50,000 routes a second.
	changedRoutes = turnCost{10 * time.Millisecond, 20 * time.Microsecond}
)

// book returns the time until the turn after an answer. An idle timetable has a MapInterval in hand.
func (t *timetable) book(cost turnCost, routes int, now time.Duration) time.Duration {
	t.booked = min(max(t.booked, now-wire.MapInterval)+cost.answer+time.Duration(routes)*cost.route, now+wire.LongestTurn)
	return max(t.booked-now, time.Nanosecond)
}

// routeLog lists shards in the order in which their routes changed.
type routeLog struct {
	epoch, version uint64
	entries        []routeEntry
	first, changed timetable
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
	l.entries = append(l.entries, routeEntry{l.version, s, s.config.VoterNodes()})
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
		routes = append(routes, e.shard.route(e.voters))
	}
	return routes, wire.MapCursor{Epoch: l.epoch, Version: l.version}, false
}

func (s *shard) route(voters []cluster.NodeID) wire.Route {
	route := wire.RouteOf(s.id, &s.config, s.term, voters)
	if s.leader != nil {
		route.Leader = s.leader.ID
	}
	return route
}

// Depths returns those above zero that a planner's routes have.
func Depths(p *Planner) map[cluster.ShardID]cluster.Depth {
	depths := map[cluster.ShardID]cluster.Depth{}
	for _, e := range p.routes.entries {
		if depth := e.shard.config.Depth; depth > 0 {
			depths[e.shard.id] = depth
		}
	}
	return depths
}

// AddRoutes adds to the answer to a query the routes that it asks for.
func (p *Planner) AddRoutes(query *wire.MapQuery, reply *wire.MapReply) {
	for _, id := range query.Wanted[:min(len(query.Wanted), wire.MaxRoutesWanted)] {
		if s := p.shard(id); s != nil && s.known() {
			reply.Wanted = append(reply.Wanted, s.route(s.config.VoterNodes()))
		}
	}
	switch query.Paging {
	case wire.PageNow:
		reply.Routes, reply.Cursor, reply.More = p.Routes(query.Since)
		for i := range reply.Routes {
			reply.Routes[i].Epoch = 0
		}
	case wire.PageInTurn:
		reply.Routes, reply.Cursor, reply.More = p.Routes(query.Since)
		if query.Routed < p.known {
			reply.Turn = p.routes.first.book(firstRoutes, len(reply.Routes), p.now)
		} else {
			reply.Turn = p.routes.changed.book(changedRoutes, len(reply.Routes), p.now)
		}
	}
}
