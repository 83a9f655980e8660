package router

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	// A cell's map is asked for as often as its planner says, or mapHurry times as
	// often while calls are held, or after mapTimeout without an answer.
	mapHurry     = 10
	mapTimeout   = 100 * time.Millisecond
	seedInterval = 200 * time.Millisecond
	// mostMapBackoff bounds the wait before a query to the planner is repeated.
	mostMapBackoff = 3200 * time.Millisecond
	// Every secondOpinion queries also go to a machine other than the planner,
	// which may be cut off from its cell and yet answer.
	secondOpinion = 8
	// forgetAfter is how long a machine that left the map must also be unheard.
	forgetAfter = time.Minute
)

// cell is how far the router has followed one cell's map.
type cell struct {
	peers    []*peer
	contacts []cluster.Contact // from the atlas's row with this stamp
	stamp    cluster.Millis
	planner  cluster.NodeID
	cursor   wire.MapCursor
	digest   uint64
	atlas    uint64
	// mapped means that the whole map has arrived once.
	mapped bool

	asked, due time.Duration
	// wait is the planner's last word on the time between queries.
	wait    time.Duration
	queries int
	// unanswered counts the queries since the planner last answered.
	unanswered int
	turn       int
	// Every repeat of a query costs the planner a page of the map. Repeats back
	// off, or gateways would bury a planner that is already slow.
	repeatAt, backoff time.Duration
}

func (r *Router) hurryMap(shard cluster.ShardID) {
	r.cells[r.spec.CellOf(shard)].hurry()
}

func (c *cell) interval() time.Duration {
	return min(max(c.wait, wire.MapInterval), wire.LongestMapInterval)
}

func (c *cell) hurry() { c.due = min(c.due, c.asked+c.interval()/mapHurry) }

// followMap sends the queries that are due, and returns when the next one is.
func (r *Router) followMap() time.Duration {
	if r.spec.ID == 0 {
		r.askSeeds(seedInterval)
		return r.seedsDue
	}
	wake := r.now.Mono + wire.MapInterval
	for i := range r.cells {
		c := &r.cells[i]
		if c.due <= r.now.Mono {
			r.queryCell(c)
		}
		wake = min(wake, c.due)
	}
	return wake
}

func (r *Router) askSeeds(interval time.Duration) {
	if r.now.Mono < r.seedsDue {
		return
	}
	r.seedsDue = r.now.Mono + interval
	for _, addr := range r.options.Seeds {
		r.out.Control(cluster.Contact{Addr: addr}, &wire.MapQuery{})
	}
	// Any address that a node had is as good as a seed, whoever has it now.
	if len(r.cells) > 0 {
		if peers := r.cells[r.rand.IntN(len(r.cells))].peers; len(peers) > 0 {
			r.out.Control(cluster.Contact{Addr: peers[r.rand.IntN(len(peers))].Addr}, &wire.MapQuery{})
		}
	}
}

func (r *Router) queryCell(c *cell) {
	r.latest = max(r.latest, r.agreedTime())
	query := &wire.MapQuery{Since: c.cursor, Digest: c.digest, Atlas: c.atlas}
	query.SkipAtlas = !slices.ContainsFunc(r.cells, func(c cell) bool { return !c.mapped || c.unanswered > secondOpinion })
	planner := r.peers.byID[c.planner]
	reachable := planner != nil && r.answers(planner)
	if reachable {
		if r.now.Mono >= c.repeatAt {
			r.out.Control(planner.Contact(), query)
			c.backoff = min(max(mapTimeout, 2*c.backoff), mostMapBackoff)
			c.repeatAt = r.now.Mono + c.backoff
		}
		r.watch(planner)
	}
	if c.queries++; !reachable || c.unanswered > 0 || c.queries%secondOpinion == 0 {
		if other, ok := r.nextInformant(c); ok {
			r.out.Control(other, query)
		}
	}
	if c.unanswered++; c.unanswered > secondOpinion {
		r.askSeeds(wire.LongestMapInterval)
	}
	c.asked, c.due = r.now.Mono, r.now.Mono+mapTimeout
}

// nextInformant goes round all that is known of a cell, but for its planner.
func (r *Router) nextInformant(c *cell) (cluster.Contact, bool) {
	known := len(c.peers) + len(c.contacts)
	for range known {
		c.turn = (c.turn + 1) % known
		var contact cluster.Contact
		if c.turn < len(c.peers) {
			contact = c.peers[c.turn].Contact()
		} else {
			contact = c.contacts[c.turn-len(c.peers)]
		}
		p := r.peers.byID[contact.ID]
		moved := p != nil && !p.Fenced && p.Addr != contact.Addr // its silence was at the other address
		if moved || (contact.ID != c.planner && (p == nil || r.answers(p))) {
			return contact, true
		}
	}
	return cluster.Contact{}, false
}

func (r *Router) takeMap(from cluster.NodeID, reply *wire.MapReply) {
	if r.spec.ID == 0 && reply.Spec.Validate() == nil {
		r.adopt(reply.Spec)
	}
	if reply.Spec != r.spec || int(reply.Cell) >= len(r.cells) {
		return
	}
	c := &r.cells[reply.Cell]
	// Another node's answer may have replaced the table that this one adds to.
	if whole := reply.Base == 0; len(reply.Machines) > 0 && (whole || reply.Base == c.digest) {
		r.takeMachines(c, reply)
		if from == reply.Planner && whole {
			r.forgetAbsent(c, reply.Machines)
		}
	}
	r.takeAtlas(c, reply.Atlas)
	if from == reply.Planner {
		c.planner, c.unanswered = from, 0
		r.takeRoutes(c, reply)
	} else if reply.Planner != 0 && reply.Planner != c.planner {
		c.planner, c.repeatAt, c.backoff = reply.Planner, 0, 0
		c.hurry()
		if c.cursor.Epoch == 0 && c.unanswered <= 1 {
			c.due = r.now.Mono
		}
	}
}

func (r *Router) adopt(spec cluster.Spec) {
	r.spec, r.out.Header.Cluster = spec, spec.ID
	r.shards = make([]shard, spec.Shards)
	r.cells = make([]cell, spec.Cells)
	for i := range r.cells {
		r.cells[i].turn = r.rand.IntN(1 << 16)
	}
}

// takeAtlas keeps the latest contacts of every cell, from one cell's atlas.
func (r *Router) takeAtlas(from *cell, atlas cluster.Atlas) {
	if len(atlas) != len(r.cells) {
		return
	}
	from.atlas = atlas.Version()
	for i, row := range atlas {
		if c := &r.cells[i]; row.Stamp >= c.stamp && len(row.Contacts) > 0 {
			c.contacts, c.stamp = row.Contacts, row.Stamp
		}
	}
}

func (r *Router) takeMachines(c *cell, reply *wire.MapReply) {
	c.digest = reply.Digest
	for _, m := range reply.Machines {
		if m.ID == 0 {
			continue
		}
		p := r.peers.byID[m.ID]
		if p == nil {
			p = &peer{}
			p.Cell = reply.Cell
			r.peers.byID[m.ID] = p
			c.peers = append(c.peers, p)
		}
		was := p.Machine
		if !was.Newer(&m) {
			p.Machine = m
		}
		p.Cell, p.Fenced = was.Cell, was.Fenced || m.Fenced
		if p.Fenced || (p.Gone && !was.Gone) {
			r.markSilent(p)
		}
	}
}

// forgetAbsent drops machines that the planner no longer lists. A fenced one is
// kept, so that it is still ignored should it return.
func (r *Router) forgetAbsent(c *cell, listed []cluster.Machine) {
	c.peers = slices.DeleteFunc(c.peers, func(p *peer) bool {
		dead := p.silent || p.heard == 0 || r.now.Mono-p.heard > forgetAfter
		if !dead || p.watched || p.Fenced || slices.ContainsFunc(listed, func(m cluster.Machine) bool { return m.ID == p.ID }) {
			return false
		}
		delete(r.peers.byID, p.ID)
		return true
	})
}

func (r *Router) takeRoutes(c *cell, reply *wire.MapReply) {
	fromStart := reply.Since.Epoch != reply.Cursor.Epoch || reply.Since.Version == 0
	if reply.Since != c.cursor && (reply.Cursor.Epoch == c.cursor.Epoch || !fromStart) {
		return // an answer to an older query
	}
	c.cursor, c.wait = reply.Cursor, reply.Wait
	c.repeatAt, c.backoff = 0, 0
	c.mapped, c.due = c.mapped || !reply.More, r.now.Mono
	if c.mapped {
		c.due += c.interval()
	}
	for _, route := range reply.Routes {
		if uint32(route.Shard) >= r.spec.Shards {
			continue
		}
		s := &r.shards[route.Shard]
		if len(route.Voters) > 0 {
			was := s.voters
			if clear(s.voters[copy(s.voters[:], route.Voters):]); s.voters != was {
				s.refusals = refusals{}
			}
			s.routed = true
		}
		// Within a term, what the replicas said is fresher than the planner's word.
		if route.Leader != 0 && (route.Term > s.term || s.leader == 0) {
			r.learnLeader(s, route.Term, route.Leader)
		}
	}
}
