package router

import (
	"math"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	// timePerByte lengthens the suspicion timeout by the steps that a node takes over large requests.
	timePerByte   = 20 * time.Nanosecond
	watchInterval = 10 * time.Millisecond
	// maxAttentionStep is the most that one step counts as a peer's silence.
	maxAttentionStep = 15 * time.Millisecond
	// checkTimeout is how long one voter is left to replace a silent leader.
	checkTimeout = 250 * time.Millisecond
	// A silent node that no call needs is pinged at a hundredth of its silence, within these.
	minRecheck, maxRecheck = 250 * time.Millisecond, 2 * time.Second

	// maxPeerBytes keeps the calls that await one node within the transport's queue.
	maxPeerBytes budget.Limit = 32 << 20
)

// peer is a machine, and how it has been answering.
type peer struct {
	cluster.Machine
	calls queue // in the order sent
	bytes int

	heard time.Duration
	// owes means that it was asked something after it was last heard.
	owes, watched bool
	// reported means that a node has been asked to check it, since it was last heard.
	reported bool
	// quietFrom is on the attention clock.
	quietFrom time.Duration
	pinged    time.Duration

	// arrivingUntil is how long a large reply from it is taken to be on its way.
	arrivingUntil time.Duration

	silent      bool
	silentSince time.Duration
}

type peerTable struct {
	byID            map[cluster.NodeID]*peer
	watched, silent []*peer
	// attention is a clock that nearly stands still while the router is not
	// running, so that its own pause does not look like its peers' silence.
	attention            time.Duration
	suspicionTimeout     suspicionTimeout
	watchDue, recheckDue time.Duration
}

func (t *peerTable) wake() time.Duration {
	wake := time.Duration(math.MaxInt64)
	if len(t.watched) > 0 {
		wake = t.watchDue
	}
	if len(t.silent) > 0 {
		wake = min(wake, t.recheckDue)
	}
	return wake
}

func (r *Router) heardFrom(p *peer) {
	if p.silent && p.owes {
		r.peers.suspicionTimeout.noteFalseAlarm(p.ID, r.now.Mono, r.quiet(p))
	}
	p.heard, p.quietFrom = r.now.Mono, r.peers.attention
	p.owes, p.silent, p.reported = false, false, false
}

// watch notes that a peer has been asked something.
func (r *Router) watch(p *peer) {
	t := &r.peers
	if !p.owes {
		p.owes, p.quietFrom = true, t.attention
	}
	if !p.watched {
		if len(t.watched) == 0 {
			t.watchDue = r.now.Mono + watchInterval
		}
		p.watched = true
		t.watched = append(t.watched, p)
	}
}

// answers reports whether a peer is worth a call, and pings one that is not.
func (r *Router) answers(p *peer) bool {
	if p.Fenced {
		return false
	}
	// A machine is presumed dead at its deadline, until it is heard after that.
	if p.Doomed() && !p.silent && r.agreedTime() >= p.Deadline && r.agreedTime().Add(p.heard-r.now.Mono) < p.Deadline {
		r.markSilent(p)
	}
	if p.silent {
		r.ping(p, min(max(r.pingAfter(), r.now.Mono-p.silentSince), minRecheck))
	}
	return !p.silent
}

func (r *Router) ping(p *peer, interval time.Duration) {
	if r.now.Mono-p.pinged >= interval {
		p.pinged = r.now.Mono
		r.out.Control(p.Contact(), &wire.Ping{})
	}
}

func (r *Router) markSilent(p *peer) {
	if p.silent {
		return
	}
	p.silent, p.silentSince = true, r.now.Mono
	if !slices.Contains(r.peers.silent, p) {
		r.peers.silent = append(r.peers.silent, p)
	}
}

func (r *Router) watchPeers() {
	t := &r.peers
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
	if len(t.silent) > 0 && r.now.Mono >= t.recheckDue {
		t.recheckDue = r.now.Mono + minRecheck
		t.silent = slices.DeleteFunc(t.silent, func(p *peer) bool { return !p.silent || p.Gone || p.Fenced || t.byID[p.ID] != p })
		for _, p := range t.silent {
			r.ping(p, min(max((r.now.Mono-p.silentSince)/100, minRecheck), maxRecheck))
		}
	}
}

func (r *Router) check(p *peer) {
	if !p.owes && p.calls.first == nil {
		return
	}
	p.owes = true
	quiet := r.quiet(p)
	if !p.silent && quiet >= r.silentAfter() {
		r.markSilent(p)
		if r.silentAfter() == leastSuspicionTimeout {
			r.probePool(p)
		}
	}
	if p.silent {
		r.moveCalls(p)
		return
	}
	if quiet >= r.pingAfter() {
		r.ping(p, r.pingAfter())
	}
	if quiet >= r.silentAfter()-r.pingAfter()-watchInterval {
		r.probeStandIns(p)
	}
	r.chaseOverdue(p)
}

// quiet returns how long a peer has been overdue with any word at all.
func (r *Router) quiet(p *peer) time.Duration {
	if !p.owes {
		return 0
	}
	return r.peers.attention - p.quietFrom - time.Duration(p.bytes)*timePerByte
}

// moveCalls takes the calls from a silent node. A large one fills that node's link, and so may be
// the very cause of the silence. It is costly to send again, so it gets the longest suspicion timeout.
func (r *Router) moveCalls(p *peer) {
	for c := p.calls.first; c != nil; {
		next := c.links[placeLink].next
		if len(c.Body) < wire.LargeBytes || r.quiet(p) >= mostSuspicionTimeout {
			c.casualties.note(p, &r.shards[c.Shard], r.silentAfter())
			c.abandon()
			r.sendOrWait(c)
		} else {
			r.ping(p, r.pingAfter())
		}
		c = next
	}
}

// sendOrWait moves a call off a silent node. The first of each lane goes to
// another voter at the next poll, and the rest wait for what it learns.
func (r *Router) sendOrWait(c *call) {
	switch leader := r.peers.byID[r.shards[c.Shard].leader]; {
	case c.givenUp:
		r.fail(c, callerLeft)
	case leader != nil && r.answers(leader):
		r.send(c, nil)
	default:
		r.hold(c, silentLeader)
	}
}

// probePool pings the machines that may have died with a silent one, so that
// no call has to find that out.
func (r *Router) probePool(silent *peer) {
	for _, p := range r.cells[silent.Cell].peers {
		if p.Pool == silent.Pool {
			r.probe(p)
		}
	}
}

// probeStandIns pings the voters that would get a quiet node's calls, in time to
// pass over one that is dead too. The first is asked to check that node, so that the
// cell's suspicion timeout and the gateway's run side by side.
func (r *Router) probeStandIns(quiet *peer) {
	for c := quiet.calls.first; c != nil; c = c.links[placeLink].next {
		s := &r.shards[c.Shard]
		for range s.voters {
			if id := s.voters[s.turn]; id == quiet.ID || id == 0 {
				s.nextTurn()
			}
		}
		if p := r.peers.byID[s.voters[s.turn]]; p != nil {
			if !quiet.reported && !p.silent && len(c.Body) < wire.LargeBytes {
				quiet.reported = true
				r.out.Control(p.Contact(), &wire.Ping{Suspect: quiet.ID})
			}
			r.probe(p)
		}
	}
}

func (r *Router) probe(p *peer) {
	if !p.silent && !p.owes && r.now.Mono-p.heard >= r.pingAfter() {
		r.ping(p, 0)
		r.watch(p)
	}
}
