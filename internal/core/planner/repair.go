package planner

import (
	"math/bits"
	"time"

	"github.com/tidwall/btree"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	// scanBudget bounds the tickets looked at in one pass over the line.
	scanBudget = 512
	// retryEvery is how often the line is tried although nothing has changed.
	retryEvery = 200 * time.Millisecond
)

// repairs is the line of shards that wait for an order, the most urgent first.
type repairs struct {
	line *btree.BTreeG[ticket]
	// backlog is the weight of the copies that the line still needs.
	backlog int64
	// backlogBy splits it by the zones that those copies should avoid.
	backlogBy map[fullZones]int64
	// copies counts the repairs under way. There have been some without a break
	// from since to lastAt.
	copies        int
	since, lastAt time.Duration
	// hurried says that in that time the backlog has been too large to be choosy.
	hurried bool
	// stirred says that something has changed since the line was last tried.
	stirred bool
	retryAt time.Duration
	// resume is where the last pass beyond the head of the line ended.
	resume ticket
	batch  []ticket
	// sentTo has the last destination of each copyset, since the line was last empty.
	sentTo map[uint64]cluster.NodeID
	// firstCome turns triage off, to measure what it is worth.
	firstCome bool
}

// ticket is a shard's place in the line.
type ticket struct {
	wire.Urgency
	// group breaks ties, so that the small shards of a copyset stand together. Large ones
	// are scattered: in a row they would swamp the few machines that can send them.
	group  uint64
	weight int64
	full   fullZones
	shard  *shard
}

func (t ticket) before(u ticket) bool {
	if c := t.Compare(u.Urgency); c != 0 {
		return c < 0
	}
	if t.group != u.group {
		return t.group < u.group
	}
	return t.shard.id < u.shard.id
}

// urgent reports whether a shard's next copy would be an urgent repair.
func (s *shard) urgent() bool { return s.classAt(s.safe) == wire.UrgentRepair }

// classAt returns the class that a node would give the shard's next copy, at some number of safe ones.
func (s *shard) classAt(safe int) wire.Class {
	live := 0
	for i, m := range s.nodes {
		if !m.silent() && !s.behind.Has(i) {
			live++
		}
	}
	return wire.ClassOf(wire.Urgency{Safe: safe}, live)
}

// enlist puts a shard in the line, moves it, or takes it out.
func (r *repairs) enlist(s *shard) {
	var t ticket
	if (s.short() || s.useless != 0 || s.unseat) && s.orderable() && s.called == 0 {
		t = ticket{Urgency: wire.Urgency{Safe: s.safe, Deadline: s.deadline}, group: s.copyset, full: s.fullZones(), shard: s}
		if s.bytes > scatterBytes {
			t.group = scatter(uint64(s.id) + 1)
		}
		t.weight = s.weight() * int64(s.vacancies+bits.OnesCount16(uint16(s.failing)))
		switch {
		case r.firstCome:
			t.Urgency = wire.Urgency{Safe: cluster.ReplicationFactor - 1}
		case s.useless != 0 || s.unseat:
			t.Safe = 0 // neither takes a link's time
		}
	}
	if t == s.ticket {
		return
	}
	if s.ticket.shard != nil {
		r.line.Delete(s.ticket)
	}
	if t.shard != nil {
		if r.line.Len() == 0 {
			r.sentTo = map[uint64]cluster.NodeID{}
		}
		r.line.Set(t)
		r.stirred = true
	}
	r.backlog += t.weight - s.ticket.weight
	r.backlogBy[s.ticket.full] -= s.ticket.weight
	r.backlogBy[t.full] += t.weight
	s.ticket = t
}

// repair serves the head of the line. So that shards which are stuck there leave
// no link idle, it then serves a stretch further back, a different one each time.
func (p *Planner) repair() {
	r := &p.repairs
	if r.copies > 0 {
		r.lastAt = p.now
	} else {
		r.since, r.hurried = p.now, false
	}
	if r.line.Len() == 0 || (!r.stirred && p.now < r.retryAt) {
		return
	}
	r.stirred, r.retryAt = false, p.now+retryEvery
	p.survey()
	r.hurried = r.hurried || float64(r.backlog) > p.linkRate*spreadAllowance.Seconds()
	if headEnd, more := p.serve(ticket{Urgency: wire.Urgency{Safe: -1}}); more {
		if r.resume.shard == nil || r.resume.before(headEnd) {
			r.resume = headEnd
		}
		r.resume, _ = p.serve(r.resume)
	}
	r.stirred = r.stirred || len(p.out) > 0 || !p.mayOrder()
}

// serve gives orders to a stretch of the line, and returns the ticket after it.
func (p *Planner) serve(from ticket) (next ticket, more bool) {
	r := &p.repairs
	r.batch = r.batch[:0]
	r.line.Ascend(from, func(t ticket) bool {
		if len(r.batch) == scanBudget {
			next = t
			return false
		}
		r.batch = append(r.batch, t)
		return true
	})
	for _, t := range r.batch {
		if len(p.out) >= orderBudget {
			return t, true
		}
		if p.mayOrder() || t.shard.classAt(t.Safe) == wire.UrgentRepair {
			p.mend(t.shard)
		}
	}
	return next, next.shard != nil
}

// mend gives a shard its next order, if it can have one now.
func (p *Planner) mend(s *shard) {
	if p.stale.Test(s.index) {
		p.update(s, func() {})
	}
	switch {
	case s.ticket.shard == nil || p.now < s.retryAt:
	case s.useless != 0:
		p.send(s, order{action: wire.DropLearner, replica: s.config.Members[first(s.useless)].ID})
	case s.unseat:
		if to := p.heir(s); to != nil {
			p.send(s, order{action: wire.MoveLeader, to: to})
		}
	case len(s.nodes) < cluster.MaxMembers:
		safe := min(s.ticket.Safe, cluster.ReplicationFactor-1)
		if to := p.destination(s, safe); to != nil {
			p.repairs.sentTo[s.copyset] = to.ID
			p.send(s, order{action: wire.AddReplica, to: to, replica: s.replacedBy(to), safe: safe})
		}
	}
}

// replacedBy returns the voter that a new learner on a machine should replace:
// the one in its pool, else none if one is lacking, else the first to be lost.
func (s *shard) replacedBy(to *machine) cluster.ReplicaID {
	for i, m := range s.config.Members {
		if s.failing.Has(i) && m.Pool == to.Pool {
			return m.ID
		}
	}
	if s.vacancies > 0 {
		return 0
	}
	return s.config.Members[s.firstLost(s.failing)].ID
}

// firstLost returns the position of the member of a set that is lost soonest.
func (s *shard) firstLost(members cluster.MemberSet) int {
	worst := first(members)
	for i, m := range s.nodes {
		if members.Has(i) && lostSooner(m, s.nodes[worst]) {
			worst = i
		}
	}
	return worst
}

func lostSooner(a, b *machine) bool {
	if a.silent() != b.silent() {
		return a.silent()
	}
	return wire.Urgency{Deadline: a.Deadline}.Compare(wire.Urgency{Deadline: b.Deadline}) < 0
}
