package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// Every order leaves through this queue. Steps are released in order of class, then of
// urgency. A step is passed only if its machines' windows are closed, and then not for those machines.

const (
	// scanBudget bounds the tickets looked at in one stretch of the queue, and orderBudget the orders of one Plan.
	scanBudget  = 256
	orderBudget = 256
	// promotionBatch is about how many a leader is given at once. Their messages share frames and syncs, which are most of their cost.
	// Twice as many save a twentieth of the frames, but come in bursts that can overflow a busy network's queues.
	promotionBatch = 8
	// changesPerMachine bounds the changes of configuration under way. A cell that is slow to finish them is then slow to get more.
	// A cell of dense machines has more to change in the same notice, and may have one under way for every shardsPerChange.
	changesPerMachine = 1.25
	shardsPerChange   = 80
	// orderTimeout is how long an order may go unanswered before it is decided again.
	orderTimeout = 300 * time.Millisecond
	// maxRetryDelay bounds the rest given to a shard that keeps ignoring orders.
	maxRetryDelay = 2 * time.Second
)

type queue struct {
	tickets *btree.BTreeG[ticket]
	// resume is where the last stretch beyond the head ended.
	resume  ticket
	stretch []ticket
	// due counts the tickets of each class that wait only for their turn, or for a machine that is to come.
	due [classes]int
	// undated counts the due promotions that have no deadline, since a voter is gone already.
	undated int
	// firstCopies counts the copies that wait only for a window, for shards of which none is safe.
	firstCopies int
	// backlog is the weight of the repairs that are yet to be ordered.
	backlog float64
	// sent lists the orders that may be under way, oldest first.
	sent []sentOrder
}

// ticket is a shard's place in the queue.
type ticket struct {
	class class
	wire.Urgency
	// batch keeps together the steps that should go together.
	batch uint64
	shard *shard
	// group is where its copy is to go, weight that of the copy, and backlog that of all the repairs that it needs.
	group           *group
	weight, backlog float64
	due             bool
	// needy is the machine on which it waits for room, and claim that room.
	needy   *machine
	claim   claim
	booking booking
}

func (t ticket) before(u ticket) bool {
	if c := cmp.Or(cmp.Compare(t.class, u.class), t.Compare(u.Urgency), cmp.Compare(t.batch, u.batch)); c != 0 {
		return c < 0
	}
	return t.shard.id < u.shard.id
}

type sentOrder struct {
	shard *shard
	at    time.Duration
}

// decide works out a shard's next step, and gives it its place in the queue.
func (p *Planner) decide(s *shard) step {
	q, old := &p.queue, s.ticket
	q.count(old, -1) // it does not wait behind itself
	next := p.next(s)
	idle := next.action == 0 && next.to == nil && s.orderable() && p.now >= s.retryAt
	if idle && s.unreached != nil {
		// No other machine will do, so the unreached ones get another try.
		s.unreached = nil
		next = p.next(s)
	}
	p.handover.noteNeed(s, next)
	s.ticket, s.step = p.ticketFor(s, next), next
	q.count(s.ticket, +1)
	if s.ticket != old {
		if old.class != none {
			q.tickets.Delete(old)
		}
		if next.class != none {
			q.tickets.Set(s.ticket)
		}
	}
	return next
}

func (p *Planner) ticketFor(s *shard, next step) ticket {
	if next.class == none {
		return ticket{}
	}
	t := ticket{class: next.class, Urgency: s.urgency, shard: s, due: next.action != 0 || next.to != nil}
	copies := s.lacks()
	switch {
	case next.action == wire.Promote:
		copies = max(copies-1, 0)
		t.batch = uint64(int(s.index)/(promotionBatch*len(p.fleet.machines)))<<32 | scatter(uint64(s.leader.ID))>>32
	case next.action == wire.MoveLeader:
		t.batch = ^uint64(s.load) // the busiest shard does the most good
	case next.to != nil:
		t.group, t.weight, t.booking = next.to.group, float64(s.weight()), bookingFor(s, next)
		if next.why == whyNoRoom {
			t.needy, t.claim = next.to, s.claim()
		}
		t.batch = scatter(uint64(s.id)) // in a row, the copies of one team would swamp their few sources
	}
	t.backlog = float64(s.weight() * int64(copies))
	return t
}

func (q *queue) count(t ticket, sign int) {
	q.backlog += float64(sign) * t.backlog
	if t.due {
		q.due[t.class] += sign
		if t.class == promotion && t.Deadline == 0 {
			q.undated += sign
		}
	}
	if t.needy != nil {
		t.needy.want(t.claim, sign)
	} else if t.group != nil && t.Safe == 0 {
		q.firstCopies += sign
	}
	if t.group != nil {
		t.group.waiting[t.class] += float64(sign) * t.weight
		t.booking.add(float64(sign) * t.weight)
	}
}

// release serves the queue down to some class. Promotions need no link and have their own pace,
// so they pass the repairs that must wait. No later class passes them.
func (p *Planner) release(last class) {
	for last >= refining && p.heldBack(last) {
		last--
	}
	if p.queue.due[promotion] == 0 {
		p.serveDownTo(last)
		return
	}
	p.serveDownTo(repair)
	p.serve(ticket{class: promotion, Urgency: wire.Urgency{Safe: -1}}, promotion)
}

// serveDownTo serves the head of the queue. So that shards which are stuck there leave
// no link idle, it then serves a stretch further back, a different one each time.
func (p *Planner) serveDownTo(last class) {
	q := &p.queue
	if headEnd := p.serve(ticket{}, last); headEnd.class != none {
		if q.resume.class == none || q.resume.before(headEnd) || q.resume.class > last {
			q.resume = headEnd
		}
		q.resume = p.serve(q.resume, last)
	}
}

// serve releases what it can of a stretch, and returns the ticket after it, if that is worth going on to.
func (p *Planner) serve(from ticket, last class) (after ticket) {
	q := &p.queue
	q.stretch = q.stretch[:0]
	q.tickets.Ascend(from, func(t ticket) bool {
		if t.class <= last && len(q.stretch) == scanBudget {
			after = t
		} else if t.class <= last {
			q.stretch = append(q.stretch, t)
		}
		return t.class <= last && after.class == none
	})
	var previous ticket
	for _, t := range q.stretch {
		if t.class == leadership {
			continue // see moveLeaders
		}
		inBatch := t.class == promotion && t.batch == previous.batch
		inPace := p.pacing.allowanceOf(t.class).credit >= 1 && len(q.sent) < p.mostChanges()
		if len(p.out) >= orderBudget || (t.class != rescue && !inBatch && !inPace) {
			return ticket{}
		}
		hasRoom := func(m *machine) bool { return p.fleet.open(m, t.shard, t.shard.step.safe) }
		if t.group != nil && q.tickets.Len() > scanBudget && !hasRoom(t.shard.step.to) && !slices.ContainsFunc(t.group.takers, hasRoom) {
			continue // deciding it again is the costly part, and in a long queue others will fill the open windows
		}
		if next := p.decide(t.shard); t.shard.ticket.class <= t.class && !p.stale.Test(t.shard.index) && p.mayStart(t.shard, next) {
			p.send(t.shard, next)
			previous = t
		}
	}
	return after
}

func (p *Planner) mostChanges() int {
	return max(int(math.Ceil(changesPerMachine*float64(len(p.fleet.machines)))), len(p.shards)/shardsPerChange)
}

// heldBack reports whether refining or levelling must wait. They follow every earlier class in the cell, which may make them needless.
func (p *Planner) heldBack(c class) bool {
	return c >= refining && (p.now < p.calmAt || slices.Max(p.queue.due[mending:c]) > 0)
}

// mayStart reports whether a step's machines have room for it, and no earlier class waits for them.
func (p *Planner) mayStart(s *shard, next step) bool {
	switch {
	case next.action == 0 || next.class == leadership || p.heldBack(next.class):
		return false
	case next.action == wire.SplitShard:
		return p.now >= s.leader.splitsAt
	case next.action != wire.AddReplica:
		return true
	case next.class > repair && (slices.Max(next.to.group.waiting[:next.class]) > 0 || (next.class == mending && p.now < p.calmAt)):
		return false
	}
	return p.fleet.open(next.to, s, next.safe)
}

// send gives a shard's leader an order. The shard gets no other until this one is answered or its time is up.
func (p *Planner) send(s *shard, next step) {
	if next.action == wire.SplitShard {
		p.splits.send(s)
		return
	}
	o := next.order
	o.at = p.now
	if next.class == rebuild && o.action == wire.AddReplica && p.fleet.passesSource(s, o.to) {
		p.pacing.anyZone = append(p.pacing.anyZone, Pace{o.to.ID, wire.Pace{AnyZone: true}})
	}
	allowed := p.pacing.allowanceOf(next.class)
	if next.class != leadership && (next.class != rescue || allowed.credit >= 1) {
		allowed.credit--
	}
	p.update(s, func() { s.order = o })
	p.decide(s)
	p.queue.sent = append(p.queue.sent, sentOrder{s, p.now})
	out := Order{s.leader.ID, wire.Order{Action: o.action, Shard: s.id, Version: s.config.Version, Replica: o.replica, ForFirst: o.forFirst}}
	switch o.action {
	case wire.AddReplica:
		out.Node, out.Standby = o.to.ID, o.standby
		if p.fleet.surveyGroup(o.to.group); o.to.guest {
			out.Guest = new(o.to.Machine.Machine)
		}
	case wire.MoveLeader:
		out.Node, p.leaderAt = o.to.ID, p.now+leaderGap
	default:
	}
	p.out = append(p.out, out)
}

// expireOrders forgets the orders that have been carried out, and gives up those whose time is up.
func (p *Planner) expireOrders() {
	p.queue.sent = slices.DeleteFunc(p.queue.sent, func(sent sentOrder) bool {
		s, timeUp := sent.shard, p.now-sent.at >= orderTimeout+p.slack
		if !s.ordered() || s.order.at != sent.at {
			return timeUp || !s.config.Joint()
		}
		if timeUp {
			// A shard that cannot change, say for want of a quorum, must not keep others out of the windows.
			p.update(s, func() {
				if s.order.action == wire.AddReplica && !slices.Contains(s.unreached, s.order.to) {
					s.unreached = append(s.unreached, s.order.to)
				}
				s.order = order{}
				s.retryAt = p.now + min(time.Duration(s.ignored/2)*orderTimeout, maxRetryDelay)
				s.ignored++
			})
		}
		return timeUp
	})
}

// pressing reports whether a promotion or a repair is due.
func (q *queue) pressing() bool { return slices.Max(q.due[:leadership]) > 0 }
