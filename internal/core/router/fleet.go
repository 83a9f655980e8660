package router

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// fleet is a router's machines: which there are, whether each answers (peer.go), how promptly (load.go), and what time it has
// (stamp.go). It sends the pings that this takes, within each cell's budget (budget.go). It knows nothing of shards.
type fleet struct {
	out    *wire.Outbox
	rand   *rand.Rand
	now    cluster.Now
	stalls stalls
	// silences are the times in which no node was heard, though several owed an answer. heard is when the last frame came.
	silences stalls
	heard    time.Duration
	// connectsAhead is from the Options.
	connectsAhead bool

	cells           []*cell
	byID            map[cluster.NodeID]*peer
	watched, silent []*peer
	// attention is a clock that nearly stands still while the router is not
	// running, so that its own pause does not look like its peers' silence.
	attention            time.Duration
	watchDue, recheckDue time.Duration
}

// advance begins a step that was due at some time.
func (fl *fleet) advance(now cluster.Now, due time.Duration) {
	fl.attention += min(now.Mono-fl.now.Mono, maxAttentionStep)
	fl.stalls.note(now.Mono-max(due, fl.now.Mono), now.Mono)
	fl.now, fl.out.Header.Wall = now, now.Wall
	for i := range fl.cells {
		fl.cells[i].reactions.advance(now.Mono)
		fl.cells[i].delays.advance(now.Mono)
	}
}

func (fl *fleet) wake() time.Duration {
	wake := never
	if len(fl.watched) > 0 {
		wake = fl.watchDue
	}
	if len(fl.silent) > 0 {
		wake = min(wake, fl.recheckDue)
	}
	return wake
}

// jitter returns a time within a quarter of d, so that gateways which start together soon fall out of step.
func (fl *fleet) jitter(d time.Duration) time.Duration {
	return d*3/4 + time.Duration(fl.rand.Int64N(int64(d/2)+1))
}

func (fl *fleet) takeMachines(c *cell, reply *wire.MapReply) {
	c.digest = reply.Digest
	for _, m := range reply.Machines {
		if m.ID != 0 {
			fl.takeMachine(c, reply.Cell, m, slices.Contains(reply.Silent, m.ID))
		}
	}
}

func (fl *fleet) takeMachine(c *cell, id cluster.CellID, m cluster.Machine, silent bool) {
	p := fl.byID[m.ID]
	if p == nil {
		p = &peer{}
		p.Cell = id
		fl.byID[m.ID] = p
		c.peers = append(c.peers, p)
	}
	was := p.Machine
	if !was.Newer(&m) {
		p.Machine = m
	}
	p.Cell, p.Fenced = was.Cell, was.Fenced || m.Fenced
	if p.Fenced || (p.Gone && !was.Gone) {
		fl.markSilent(p)
	}
	if fl.connectsAhead && (p.Contact() != was.Contact() || p.Boot != was.Boot || (was.Gone && !p.Gone)) {
		c.ahead.add(p, fl.now.Mono, silent)
	}
}

// forgetAbsent drops machines that are no longer listed. Another node than the planner may be new and know
// few, so its list drops only those that are Gone. A fenced one is kept, so that it is still ignored should it return.
func (fl *fleet) forgetAbsent(c *cell, listed []cluster.Machine, byPlanner bool) {
	c.peers = slices.DeleteFunc(c.peers, func(p *peer) bool {
		dead := p.silent || p.heard == 0 || fl.now.Mono-p.heard > forgetAfter
		if !dead || (!byPlanner && !p.Gone) || p.watched || p.Fenced || slices.ContainsFunc(listed, func(m cluster.Machine) bool { return m.ID == p.ID }) {
			return false
		}
		delete(fl.byID, p.ID)
		delete(c.relayed, p.ID)
		return true
	})
}
