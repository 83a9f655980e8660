package planner

import (
	"time"

	"github.com/spotkv/spotkv/internal/cluster"
	"github.com/spotkv/spotkv/internal/wire"
)

const (
	// replicaOverhead is added to a replica's bytes when weighing it, so that
	// empty shards are balanced by their number.
	replicaOverhead = 32 << 10
	// A member is given up once it has been behind for lagTimeout, plus lagCopies
	// times what its link needs for a copy: it may be waiting on a shared link.
	lagTimeout = 2 * time.Minute
	lagCopies  = 100
	// notCopying marks a member that is not waiting for a copy.
	notCopying = -1
)

// shard is the latest report of a shard, and what the planner makes of it.
type shard struct {
	id    cluster.ShardID
	index uint

	// resignedAt is when its leader last said that it no longer leads.
	resignedAt time.Duration

	term   uint64
	config cluster.Config
	// nodes are the machines of config.Members.
	nodes   []*machine
	leader  *machine
	service wire.Service
	behind  cluster.MemberSet
	// behindSince is when behind last changed.
	behindSince time.Duration
	bytes       int64
	// load is the measured one, except that a new leader's figure may not lower it
	// until that has had time to settle.
	load, measured float64
	// ledSince is when its leader last changed.
	ledSince time.Duration

	order order
	// ignored counts the orders in a row that came to nothing.
	ignored int
	retryAt time.Duration

	// invited says that it is among some machine's guests.
	invited bool

	needs
	// ticket is its place in the line for repair, if ticket.shard is set.
	ticket ticket
	// routeVersion is its latest entry in the route log.
	routeVersion uint64
}

// order is an unanswered order.
type order struct {
	action  wire.Action
	to      *machine
	replica cluster.ReplicaID
	// safe is the urgency of the copy that an AddReplica starts.
	safe int
	at   time.Duration
}

// needs is the assessment of a shard.
type needs struct {
	// safe counts the copies, made or under way, on machines that are staying.
	safe     int
	deadline cluster.Millis
	// vacancies and failing are the voters that are lacking and those that must go,
	// where no learner is on its way to make up for them.
	vacancies int
	failing   cluster.MemberSet
	// staying are the members that will be voters once the moves under way are done.
	staying cluster.MemberSet
	// kin is a digest of their machines.
	kin uint64
	// unseat says that the leader's own replica is being moved for balance.
	unseat bool
	// useless are the learners to drop.
	useless cluster.MemberSet
	// copying is the urgency of the copy that each member waits for.
	copying [cluster.MaxMembers]int8
}

func (s *shard) known() bool   { return len(s.nodes) > 0 }
func (s *shard) ordered() bool { return s.order.action != 0 }
func (s *shard) weight() int64 { return s.bytes + replicaOverhead }

// short reports whether a shard needs another learner.
func (s *shard) short() bool { return s.vacancies > 0 || s.failing != 0 }

// orderable reports whether a shard's leader would act on an order.
func (s *shard) orderable() bool {
	return s.leader != nil && !s.leader.silent() && !s.ordered() && !s.config.Joint()
}

// votes reports whether a member is a voter, or is once a joint configuration ends.
func (s *shard) votes(i int) bool { return s.config.Members[i].Role&cluster.Incoming != 0 }

// company appends the sites of some members to c.
func (s *shard) company(c company, members cluster.MemberSet) company {
	for i, m := range s.nodes {
		if members.Has(i) {
			c = append(c, m.group.site)
		}
	}
	return c
}

// update is the only way to change a shard: it keeps the machines' books and the
// line for repair in step with it.
func (p *Planner) update(s *shard, change func()) {
	p.book(s, -1)
	change()
	p.assess(s)
	p.book(s, +1)
	p.stale.Clear(s.index)
	p.repairs.enlist(s)
}

// book adds a shard to its machines' books, or with a sign of -1 takes it out.
func (p *Planner) book(s *shard, sign int) {
	bytes, weight := int64(sign)*s.bytes, int64(sign)*s.weight()
	expect := func(m *machine, safe int) {
		m.inbound[safe].copies += sign
		m.inbound[safe].bytes += bytes
		if safe < cluster.Copies {
			p.repairs.copies += sign
		} else {
			p.balancer.copies += sign
		}
	}
	adding := s.order.action == wire.AddReplica
	for i, m := range s.nodes {
		m.replicas += sign
		m.bytes += bytes
		if s.staying.Has(i) && (!adding || s.config.Members[i].ID != s.order.replica) {
			m.weight += weight
		}
		if s.copying[i] != notCopying {
			expect(m, int(s.copying[i]))
		}
	}
	if m := s.order.to; adding {
		m.bytes += bytes
		m.weight += weight
		expect(m, s.order.safe)
	}
	leader := s.leader
	if s.order.action == wire.MoveLeader {
		leader = s.order.to
	}
	if leader != nil {
		leader.leaders += sign
		leader.load += float64(sign) * s.load
	}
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
		case member.Role != cluster.Learner || member.Retired:
		case m.cond == dead || p.hopeless(s, i) || s.misfiled(i):
			s.useless = s.useless.With(i)
		case m.cond != leaving:
			learners = learners.With(i)
		case s.behind.Has(i) || s.safe >= cluster.SavePools:
			// Otherwise it was demoted by parking, and is one of few sources.
			s.useless = s.useless.With(i)
		}
	}
	if learners != 0 {
		s.assessLearners(learners)
	}
	s.kin = s.kinOf(s.staying)
}

func (p *Planner) assessVoters(s *shard) {
	var absent cluster.MemberSet
	s.vacancies = cluster.Copies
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
			s.staying = s.staying.With(i)
			s.safe++
		}
	}
	if s.safe <= cluster.SavePools {
		s.failing |= absent
	} else {
		s.staying |= absent
	}
}

// assessLearners foresees which place the leader will give each learner.
func (s *shard) assessLearners(learners cluster.MemberSet) {
	var routine, replaced cluster.MemberSet
	for i := range s.nodes {
		if !learners.Has(i) {
			continue
		}
		switch voter := s.target(i); {
		case voter >= 0 && s.failing.Has(voter):
			s.failing &^= only(voter)
		case s.vacancies > 0 && (voter < 0 || s.config.Members[voter].Pool != s.config.Members[i].Pool):
			s.vacancies--
		case voter >= 0 && s.staying.Has(voter) && !replaced.Has(voter):
			routine, replaced = routine.With(i), replaced.With(voter)
			continue
		default:
			s.useless = s.useless.With(i)
			continue
		}
		s.expect(i, min(s.safe, cluster.Copies-1))
		s.safe++
	}
	if s.short() {
		// A routine move would hold a pool and a link that the repair can use.
		s.useless |= routine
		return
	}
	s.staying &^= replaced
	for i, m := range s.nodes {
		s.unseat = s.unseat || (m == s.leader && replaced.Has(i))
		if routine.Has(i) {
			s.expect(i, cluster.Copies)
		}
	}
}

func (s *shard) expect(learner, safe int) {
	s.staying = s.staying.With(learner)
	if s.behind.Has(learner) {
		s.copying[learner] = int8(safe)
	}
}

// target returns the position of the voter that a learner would replace, or -1.
func (s *shard) target(learner int) int {
	l, named := &s.config.Members[learner], -1
	for i := range s.config.Members {
		switch m := &s.config.Members[i]; {
		case !s.votes(i):
		case m.Pool == l.Pool:
			return i
		case m.ID == l.Replaces:
			named = i
		}
	}
	return named
}

// hopeless reports whether a member has been behind for too long to wait for.
func (p *Planner) hopeless(s *shard, i int) bool {
	return s.behind.Has(i) && p.now-s.behindSince > lagTimeout+s.nodes[i].timeFor(lagCopies*s.bytes)
}

// misfiled reports whether a member's machine has since moved to another pool,
// where the shard may have a replica already.
func (s *shard) misfiled(i int) bool {
	m := s.nodes[i]
	return m.listed && s.id != cluster.DirectoryShard && m.Pool != s.config.Members[i].Pool
}

func only(i int) cluster.MemberSet { return cluster.MemberSet(0).With(i) }
