package planner

import (
	"math/bits"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/membership"
)

// A standby is a shard's sixth copy: a learner that takes over when a voter is lost, so that
// no byte has to move against the deadline. This file assesses it. Promotions are in
// promote.go, and building and dropping standbys in rebuild.go.

// standbyNeeds is the assessment of a shard's standby. At most one of its sets has a member.
type standbyNeeds struct {
	// standby is one that is staying a standby, built or not.
	standby cluster.MemberSet
	// lapsed is one to drop or replace when that is convenient.
	lapsed cluster.MemberSet
	// called is one that is to be promoted, in the place of the voter relieved, if that is not zero.
	called   cluster.MemberSet
	relieved cluster.ReplicaID
	// source is the machine that a standby is being built from, as far as the planner can foresee.
	source *machine
	// hasty says that the shard is in too much danger for the promotion to wait its turn.
	hasty bool
}

// SetStandbys says whether the cell's shards should have standbys.
func (p *Planner) SetStandbys(on bool) {
	if on != p.standbys {
		p.standbys = on
		for _, m := range p.machines {
			p.markStale(&m.holds)
		}
		p.stir()
	}
}

// usable reports whether a standby could ever be promoted.
func (p *Planner) usable(s *shard, i int) bool {
	_, sharesPool := membership.Target(&s.config, i)
	return s.nodes[i].cond < leaving && !p.hopeless(s, i) && !s.misfiled(i) && !sharesPool
}

// caughtUp reports whether a member has a whole copy on a machine that is well.
func (s *shard) caughtUp(i int) bool { return s.nodes[i].cond == fit && !s.behind.Has(i) }

// standbyReady reports whether the shard has a standby that could be promoted now.
func (s *shard) standbyReady() bool { return s.standby != 0 && s.caughtUp(first(s.standby)) }

// callReadyStandby has a caught-up standby make up for a voter, if the shard lacks one. It is
// also called up for a voter that is only missing: if that returns it is the standby, and no byte has moved.
func (p *Planner) callReadyStandby(s *shard, i int) {
	if !p.usable(s, i) || !s.caughtUp(i) {
		return
	}
	// A new planner may be part of a fleet whose machines are still starting.
	if absent := s.staying &^ s.sound; !s.short() && absent != 0 && p.now-p.started >= deadAfter {
		s.failing = only(first(absent))
		s.staying &^= s.failing
	}
	if s.short() {
		p.callUp(s, i)
	}
}

// assessStandby follows the assessment of the voters and of the other learners.
func (p *Planner) assessStandby(s *shard, i int) {
	m := s.nodes[i]
	switch usable := p.usable(s, i); {
	case s.called != 0:
	case s.short() && usable && m.cond == fit && !m.Full:
		p.callUp(s, i) // its snapshot becomes a repair
	case s.short() && m.cond == leaving && !s.behind.Has(i) && s.safe < cluster.SavePools:
		// It is one of few sources.
	case s.short():
		s.useless = s.useless.With(i) // its pool may be needed
	case !usable || !p.standbys || m.OnDemand:
		s.lapsed = only(i)
	default:
		s.standby = only(i)
		if s.behind.Has(i) && m.cond == fit {
			s.copying[i], s.source = cluster.ReplicationFactor, s.sourceFor(m)
		}
	}
}

// callUp counts on a short shard's standby to fill a vacancy, or else to replace the first voter to be lost.
func (p *Planner) callUp(s *shard, i int) {
	s.called = only(i)
	s.hasty = s.urgent() || (s.deadline != 0 && s.deadline.Sub(p.agreed) < 2*promotionTime)
	if s.vacancies > 0 {
		s.vacancies--
	} else {
		voter := s.firstLost(s.failingUnclaimed())
		s.relieved, s.failing = s.config.Members[voter].ID, s.failing&^only(voter)
	}
	s.expect(i, min(s.safe, cluster.ReplicationFactor-1))
	s.relyOn(i)
}

// failingUnclaimed returns the failing voters that no learner is to replace, or if there are none, all.
func (s *shard) failingUnclaimed() cluster.MemberSet {
	unclaimed := s.failing
	for i := range s.config.Members {
		if m := &s.config.Members[i]; m.Role == cluster.Learner && !m.Standby && !m.Retired {
			if voter, _ := membership.Target(&s.config, i); voter >= 0 {
				unclaimed &^= only(voter)
			}
		}
	}
	if unclaimed == 0 {
		return s.failing
	}
	return unclaimed
}

// first returns the position of the first member of a set that is not empty.
func first(set cluster.MemberSet) int { return bits.TrailingZeros16(uint16(set)) }
