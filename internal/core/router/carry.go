package router

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Nodes that tick are short of processors or of network, and send each other a frame in every tick anyway. So a poll's first try
// then goes only to the voter that is to give the value, which carries it to the other two, and returns all three answers together.
// That takes two packets of its own for six, and two more hops. Later tries go directly.

// pollTicks is how many ticks a try may take at least: a carried one takes up to two.
const pollTicks = 3

// panel is the voters of a first try: the one that is to give the value, then the leader if that is another.
type panel [cluster.ReplicationFactor/2 + 1]*peer

func panelOf(voters []*peer, leader cluster.NodeID) panel {
	p := panel(voters)
	if at := slices.IndexFunc(voters, func(p *peer) bool { return p.ID == leader }); at > 1 {
		p[1], p[2] = voters[at], p[1]
	}
	return p
}

// teamOf returns the first of some voters, with the leader and then the first of other zones. Those
// get each entry at once, so they are the ones with frames between them. It reports false without three zones.
func teamOf(voters []*peer, leader cluster.NodeID) (p panel, ok bool) {
	team := p[:0]
	for _, voter := range voters {
		if len(team) < len(p) && !slices.ContainsFunc(team, func(other *peer) bool { return other.Zone == voter.Zone }) {
			team = append(team, voter)
		}
	}
	if len(team) < len(p) {
		return p, false
	}
	return panelOf(team, leader), true
}

// choosePanel returns the voters of a first try, and whether that is carried. Direct polls keep to the gateway's zone where they can.
func (fl *fleet) choosePanel(c *cell, voters []*peer, leader cluster.NodeID) (p panel, carried bool) {
	if voters[0].tick > 0 && c.format >= cluster.Format6 {
		// One that ticks alone is a slow machine, and no busy cell.
		if team, ok := teamOf(voters, leader); ok && team[1].tick+team[2].tick > 0 && !fl.lags(team[1]) && !fl.lags(team[2]) {
			return team, true
		}
	}
	return panelOf(voters, leader), false
}

// lags reports whether polls are to pass a voter over.
func (fl *fleet) lags(p *peer) bool { return !p.Prompt() || fl.quiet(p) > fl.lateAfter(p) }

func (p *panel) tick() time.Duration { return max(p[0].tick, p[1].tick, p[2].tick) }

// askPanel makes a first try.
func (r *Router) askPanel(c *call, p panel) {
	s := c.shard
	if c.poll.carried {
		q := c.pollFor(s, wire.WantValue, 0)
		q.Poll.Also, q.Poll.AlsoLeads = [2]cluster.NodeID{p[1].ID, p[2].ID}, p[1].ID == s.leader
		r.fleet.request(p[0], &q)
		c.poll.asked, c.poll.unanswered = append(c.poll.asked, p[0].ID, p[1].ID, p[2].ID), len(p)
		r.counts.Carried++
		return
	}
	if r.ask(c, p[0], wire.WantValue, 0); p[1].ID == s.leader {
		r.ask(c, p[1], wire.WantValueIfStale, p[0].ID)
	} else {
		r.ask(c, p[1], wire.WantAttestation, 0)
	}
	r.ask(c, p[2], wire.WantAttestation, 0)
}

// forgetCarried reports whether a carried try has brought nothing. Any of its voters may be to blame, so none counts as asked.
func (p *poll) forgetCarried() bool {
	lost := p.carried && p.unanswered == len(p.asked)
	if p.carried = false; lost {
		p.asked, p.unanswered = p.asked[:0], 0
	}
	return lost
}
