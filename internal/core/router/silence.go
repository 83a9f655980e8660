package router

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// A node that owes an answer is watched, and once the fleet finds it silent, its calls go elsewhere.

func (r *Router) watchPeers() {
	t := &r.fleet
	if len(t.watched) > 0 && r.now.Mono >= t.watchDue {
		t.watchDue = r.now.Mono + watchInterval
		// Checking may add to the list. Those wait for the next round.
		for _, p := range t.watched {
			r.check(p)
		}
		t.watched = slices.DeleteFunc(t.watched, func(p *peer) bool {
			p.watched = p.calls.first != nil || (p.owes && !p.silent)
			return !p.watched
		})
	}
	t.recheckSilent()
}

func (r *Router) check(p *peer) {
	if !p.owes && p.calls.first == nil {
		return
	}
	p.owes = true
	if !p.silent && r.fleet.seemsDead(p) {
		r.fleet.markSilent(p)
	}
	if p.silent {
		r.watches.abandon(p.ID)
		r.moveCalls(p)
		return
	}
	if r.fleet.quiet(p) >= r.fleet.pingAfter(p) {
		r.investigate(p)
	}
	r.chaseOverdue(p)
}

// investigate gathers what a verdict on a quiet node needs. While no later question has been answered,
// all nodes are about as quiet, and pings to each would only lengthen the queue that they are in.
func (r *Router) investigate(p *peer) {
	c, quiet, pingAfter := r.fleet.cells[p.Cell], r.fleet.quiet(p), r.fleet.pingAfter(p)
	overtaken := c.delays.asked > r.now.Mono-quiet
	switch {
	case p.challenged == 0 && (overtaken || quiet >= mostSuspicionTimeout/2):
		r.fleet.ping(p, 0, vital)
	case overtaken:
		// Another packet shows the kernel a lost one long before its own timeout would.
		r.fleet.ping(p, max(pingAfter, p.pinged-p.challenged), optional)
	}
	ripe := quiet >= r.fleet.silentAfter(p)-pingAfter-watchInterval
	if !overtaken || (ripe && c.delays.asked <= p.challenged) {
		r.fleet.seekWitness(c, max(watchInterval, quiet/4))
	}
}

// moveCalls takes the calls from a silent node. A large one fills that node's link, and so may be
// the very cause of the silence. It is costly to send again, so it gets the longest suspicion timeout.
func (r *Router) moveCalls(p *peer) {
	for c := p.calls.first; c != nil; {
		next := c.links[placeLink].next
		if len(c.Body) < wire.LargeBytes || r.fleet.quiet(p) >= mostSuspicionTimeout {
			r.abandon(c)
			r.sendOrWait(c)
		} else {
			r.fleet.ping(p, r.fleet.pingAfter(p), vital)
		}
		c = next
	}
}

// sendOrWait moves a call off a silent node. The first of each lane goes to
// another voter at the next poll, and the rest wait for what it learns.
func (r *Router) sendOrWait(c *call) {
	switch leader := r.fleet.byID[c.shard.leader]; {
	case c.givenUp:
		r.fail(c, callerLeft)
	case leader != nil && r.fleet.answers(leader):
		r.send(c, nil)
	default:
		r.hold(c, silentLeader)
	}
}
