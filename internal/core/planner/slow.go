package planner

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A machine that has long been slow is emptied, but its copies are whole and no cloud is about to take them. So each one
// counts until a routine move has replaced it. No standby is spent, and the standbys that a loss has used are rebuilt first.

// vacateSlow returns the step that takes a shard off such a machine. The slow member may well be behind, but no other.
func vacateSlow(p *Planner, s *shard) step {
	member := s.slowMember()
	if member < 0 {
		return step{}
	}
	for i := range s.nodes {
		settled := s.caughtUp(i) && (s.votes(i) || s.standby.Has(i))
		if i != member && !settled && !s.lapsed.Has(i) {
			return step{}
		}
	}
	from := s.nodes[member]
	o := s.opening(only(member), s.standby.Has(member), cluster.ReplicationFactor)
	o.from = from
	o.anchor = from.OnDemand
	to := p.destination(s, &o)
	if to == nil && o.anchor {
		o.anchor = false
		to = p.destination(s, &o)
	}
	keepsZones := func(m *machine) bool { return o.standby || o.asVoter(m)/zoneCrowded <= o.asVoter(from)/zoneCrowded }
	switch {
	case to != nil && keepsZones(to):
		return step{class: refining, order: o.order(to, s.idOf(member))}
	case s.votes(member) && s.standbyReady() && !s.nodes[first(s.standby)].LongSlow && keepsZones(s.nodes[first(s.standby)]):
		// No machine can take another copy, so the slow one becomes the standby.
		return step{class: refining, order: order{action: wire.Promote, replica: s.idOf(member), standby: true}}
	}
	return step{}
}

// slowMember returns the position of a voter, or else of the standby, whose machine has long been slow, or -1.
func (s *shard) slowMember() int {
	member := -1
	for i, m := range s.nodes {
		if m.LongSlow && s.votes(i) {
			return i
		}
		if m.LongSlow && s.standby.Has(i) {
			member = i
		}
	}
	return member
}
