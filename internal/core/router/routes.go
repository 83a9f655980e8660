package router

import (
	"cmp"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A route comes in one of three ways:
//   - With a reply, when the request went by an older one. This is how a gateway follows a wave.
//   - From the planner by name, for a shard whose calls are held.
//   - In the planner's pages (cell.go), which are slow but reach the shards that no call has asked for.

// label adds to a frame that is leaving for a peer what the router knows of it, and of the routes that led to it.
func (d *directory) label(f *wire.Frame, to *peer) {
	f.ToNews = to.Version + d.fleet.cells[to.Cell].relayed[to.ID]
	for i := range f.Requests {
		f.Requests[i].WantedEpoch = d.shards[f.Requests[i].Shard].epoch + 1
	}
}

// learnFrom takes what a reply says of the way to its shard. Moved stays only if the shard is there, and a key is not.
func (d *directory) learnFrom(sender *peer, reply *wire.Reply) {
	if reply.Status == wire.Moved && reply.Leader != cmp.Or(reply.From, sender.ID) {
		reply.Status = wire.NotLeader
	}
	if p := d.fleet.byID[reply.From]; p != nil && p.silent {
		d.fleet.cells[p.Cell].relayed[p.ID]++
	}
	if route := reply.Route; route != nil && d.believe(route) && d.learnDepth(route.Shard, route.Depth) && route.Epoch > d.shards[route.Shard].epoch {
		d.takeRoute(route)
	}
}

// takePlanned takes a planner's routes. An older one than the router's own may be of old disks. It is taken only
// in place of a recovery's that leads nowhere, since an operator may have given that up for the history before it.
func (d *directory) takePlanned(routes []wire.Route) {
	for i := range routes {
		route := &routes[i]
		if !d.believe(route) || !d.learnDepth(route.Shard, route.Depth) {
			continue
		}
		if s := d.shards[route.Shard]; route.Epoch >= s.epoch || (cluster.RecoveryBetween(route.Epoch, s.epoch) && d.allRefused(s)) {
			d.takeRoute(route)
		}
	}
}

func (d *directory) takeRoute(route *wire.Route) {
	s := d.shards[route.Shard]
	if d.forgetLostSplits(route); len(route.Voters) > 0 {
		was := s.voters
		if clear(s.voters[copy(s.voters[:], route.Voters):]); s.voters != was {
			s.refusals, s.leaderless = refusals{}, 0
		}
		if c := d.cellOf(route.Shard); !s.routed {
			s.routed, c.routed, c.progressed = true, c.routed+1, d.fleet.now.Mono
		}
		s.epoch, s.revivals, s.recovery = route.Epoch, route.Revivals, route.Recovery
	}
	// Within a term, what the replicas said is fresher than the planner's word.
	if route.Leader != 0 && (route.Term > s.term || s.leader == 0) {
		d.learnLeader(s, route.Term, route.Leader)
	}
}

// hurryMap has the next query ask for the route of a shard that holds a call. That query is brought
// forward only if no voter is left to ask, since any of them knows more than the planner, and only once.
func (d *directory) hurryMap(id cluster.ShardID) {
	s, c := d.shards[id], d.cellOf(id)
	if d.seekElsewhere(s); s.heldAt == 0 {
		if len(c.held) == wire.MaxRoutesWanted {
			return
		}
		c.held = append(c.held, id)
	}
	s.unchecked = s.unchecked || d.fleet.now.Mono-s.lastHeld > refusalMemory
	s.heldAt, s.lastHeld = d.fleet.now.Mono, d.fleet.now.Mono
	soon := c.asked + wire.MapInterval/mapHurry
	if soon < c.next && d.allRefused(s) && !slices.Contains(c.named, id) && d.fleet.mayReact(c, vital) {
		c.askBy(soon)
	}
}

// takeHeld returns the shards that have held a call since the last query, and served none after that.
func (d *directory) takeHeld(c *cell) []cluster.ShardID {
	c.named = slices.DeleteFunc(c.held, func(id cluster.ShardID) bool {
		s := d.shards[id]
		served := s.served[0] >= s.heldAt // any success counts as a read's
		s.heldAt = 0
		return served
	})
	c.held = nil
	return c.named
}
