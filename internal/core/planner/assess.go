package planner

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/membership"
)

const (
	// A member is given up once it has been behind for lagTimeout, plus lagCopies
	// times what its link needs for a copy: it may be waiting on a shared link.
	lagTimeout = 2 * time.Minute
	lagCopies  = 100
	// notCopying marks a member that is not waiting for a copy.
	notCopying = -1
)

// needs is the assessment of a shard.
type needs struct {
	// sound are the members with a copy, made or under way, on a machine that is staying. Safe counts them.
	sound    cluster.MemberSet
	safe     int
	deadline cluster.Millis
	// vacancies and failing are the voters that are lacking and those that must go,
	// where no learner is on its way to make up for them.
	vacancies int
	failing   cluster.MemberSet
	// staying are the members that will be voters once the moves under way are done.
	staying cluster.MemberSet
	// copyset is a digest of their machines.
	copyset uint64
	// unseat says that the leader's own replica is being moved for balance.
	unseat bool
	// useless are the learners to drop.
	useless cluster.MemberSet
	// copying is the urgency of the copy that each member waits for.
	copying [cluster.MaxMembers]int8
	standbyNeeds
}

// assess works out what a shard needs.
func (p *Planner) assess(s *shard) {
	s.needs = needs{}
	if !s.known() {
		return
	}
	p.assessVoters(s)
	var learners cluster.MemberSet
	for i, m := range s.nodes {
		s.copying[i] = notCopying
		switch member := &s.config.Members[i]; {
		case member.Role != cluster.Learner || member.Retired || member.Standby:
		case m.cond == dead || p.hopeless(s, i) || s.misfiled(i):
			s.useless = s.useless.With(i)
		case m.cond != leaving:
			learners = learners.With(i)
		case s.behind.Has(i) || s.safe >= cluster.SavePools:
			// Otherwise it was demoted by parking, and is one of few sources.
			s.useless = s.useless.With(i)
		}
	}
	standby := s.config.Standby()
	if standby >= 0 {
		p.callReadyStandby(s, standby)
	}
	if learners != 0 {
		s.assessLearners(learners)
	}
	if standby >= 0 {
		p.assessStandby(s, standby)
	}
	if s.order.action == wire.AddReplica && s.order.standby {
		s.source = s.sourceFor(s.order.to)
	}
	s.copyset = s.copysetOf(s.staying)
}

func (p *Planner) assessVoters(s *shard) {
	var absent cluster.MemberSet
	s.vacancies = cluster.ReplicationFactor
	for i, m := range s.nodes {
		if m.Doomed() && m.cond != dead && (s.deadline == 0 || m.Deadline < s.deadline) {
			s.deadline = m.Deadline
		}
		if !s.votes(i) {
			continue
		}
		s.vacancies--
		switch {
		case m.cond >= leaving || p.hopeless(s, i) || s.misfiled(i):
			s.failing = s.failing.With(i)
		case m.cond == missing:
			absent = absent.With(i)
		default:
			s.relyOn(i)
		}
	}
	if s.safe <= cluster.SavePools {
		s.failing |= absent
	} else {
		s.staying |= absent
	}
}

func (s *shard) relyOn(member int) {
	s.sound, s.staying = s.sound.With(member), s.staying.With(member)
	s.safe = membership.CountSafe(&s.config, s.sound).Copies()
}

// assessLearners foresees which place the leader will give each learner.
func (s *shard) assessLearners(learners cluster.MemberSet) {
	var routine, relieving, replaced cluster.MemberSet
	for i := range s.nodes {
		if !learners.Has(i) {
			continue
		}
		switch voter, samePool := membership.Target(&s.config, i); {
		case voter >= 0 && s.failing.Has(voter):
			s.failing &^= only(voter)
		case s.vacancies > 0 && !samePool:
			s.vacancies--
		case voter >= 0 && s.staying.Has(voter) && !replaced.Has(voter) && !s.worsens(voter, i):
			routine, replaced = routine.With(i), replaced.With(voter)
			if s.nodes[voter].Full {
				relieving = relieving.With(i)
			}
			continue
		default:
			s.useless = s.useless.With(i)
			continue
		}
		s.expect(i, min(s.safe, cluster.ReplicationFactor-1))
		s.relyOn(i)
	}
	if s.short() {
		// A routine move would hold a pool and a link that the repair can use.
		s.useless |= routine
		return
	}
	s.staying &^= replaced
	for i, m := range s.nodes {
		s.unseat = s.unseat || (m == s.leader && replaced.Has(i))
		if relieving.Has(i) {
			s.expect(i, reliefUrgency)
		} else if routine.Has(i) {
			s.expect(i, cluster.ReplicationFactor)
		}
	}
}

// worsens reports whether a learner would be a worse place than the sound voter
// that it is to replace, as a repair may be once the machine given up has returned.
func (s *shard) worsens(voter, learner int) bool {
	from, to := s.nodes[voter], s.nodes[learner]
	if from.cond != fit || s.behind.Has(voter) || from.OnDemand || from.cramped() {
		return false
	}
	others := s.company(make(company, 0, cluster.ReplicationFactor), s.staying&^only(voter))
	return to.OnDemand || others.crowding(to.group.site) > others.crowding(from.group.site)
}

func (s *shard) expect(learner, safe int) {
	s.staying = s.staying.With(learner)
	if s.behind.Has(learner) {
		s.copying[learner] = int8(safe)
	}
}

// hopeless reports whether a member has been behind for too long to wait for.
func (p *Planner) hopeless(s *shard, i int) bool {
	return s.behind.Has(i) && p.now-s.behindSince > lagTimeout+s.nodes[i].timeFor(lagCopies*s.bytes)
}

// misfiled reports whether a member's machine has since moved to another pool,
// where the shard may have a replica already.
func (s *shard) misfiled(i int) bool {
	m := s.nodes[i]
	return m.listed && m.Pool != s.config.Members[i].Pool
}

func only(i int) cluster.MemberSet { return cluster.MemberSet(0).With(i) }
