package router

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// No call waits long for one machine. When a shard keeps an attempt waiting:
//
//  1. The router calls the roll (roll.go): first the leader, and then the other voters. One roll serves all of the shard's calls.
//  2. If a leader or a running candidate answers, the calls stay with it or go there. So a wait for a lock or a follower deposes nobody.
//  3. If a majority answers without one, the router urges one of them to end the term, and sends it the calls.
//
// Earlier attempts stay good, and the first answer counts. Nothing is concluded about any machine.
// docs/replication.md has the argument, and journal/takeover.md the figures.

const (
	// leastLeaderWait is about what a takeover takes, so a shorter wait would gain nothing.
	leastLeaderWait = 4 * time.Millisecond
	// A leader has graceTrips of the cell's longer round trips to answer the roll, or as long as a quick write takes, and leastGrace at least.
	graceTrips = 2
	leastGrace = time.Millisecond
	// A machine that answers other requests promptly is running, so its shards get up to runningWaits times the wait.
	runningWaits = 4
	// urgeLife is how long an urge holds. A voter that reads it later was paused itself, and the roll is out of date.
	urgeLife = 25 * time.Millisecond
)

// takeovers is the shards that have attempts in flight.
type takeovers struct {
	// waiting is in the order in which they are next looked at.
	waiting shardHeap
	// rolls has those with a roll, by its seq.
	rolls map[uint64]*shard
}

// waits is a shard's attempts in flight, and what the router is doing about them.
type waits struct {
	// attempts are the calls that await a peer, in the order sent.
	attempts queue
	// roll is the latest since the shard last had no attempts, or nil.
	roll *roll
	// redirects means that the leader has changed, so that attempts at other nodes are to follow it.
	redirects bool
	// due is when to look at it. Place is one more than its index in the heap, or zero.
	due   time.Duration
	place int
}

// awaitLeader follows each attempt.
func (r *Router) awaitLeader(c *call) {
	s := c.shard
	s.attempts.push(attemptLink, c)
	if s.cell.format < cluster.Format8 {
		return
	}
	if s.attempts.len == 1 && s.roll != nil && s.roll.began < c.began {
		r.takeovers.endRoll(s) // it was for calls that have ended
	}
	if s.attempts.len == 1 || s.roll != nil {
		r.takeovers.lookBy(s, r.rollDueFor(c))
	}
}

// onElected is told of each new leader of a shard.
func (r *Router) onElected(s *shard) {
	if s.roll != nil && s.roll.term < s.ledTerm {
		r.takeovers.endRoll(s)
	}
	if s.place != 0 {
		s.redirects = true
		r.takeovers.lookBy(s, r.now.Mono)
	}
	r.releaseAll(s)
}

// takeOver takes the steps that are due, and returns when the next one is.
func (r *Router) takeOver() time.Duration {
	t := &r.takeovers
	for len(t.waiting) > 0 {
		s := t.waiting[0]
		if s.attempts.first != nil && s.due > r.now.Mono {
			return s.due
		}
		heap.Pop(&t.waiting)
		r.lookAt(s)
	}
	return never
}

// lookAt takes a shard's next step if that is due, and has the shard looked at again while it has attempts.
func (r *Router) lookAt(s *shard) {
	if s.redirects {
		r.redirect(s)
	}
	if s.attempts.first == nil {
		r.takeovers.endRoll(s)
		return
	}
	step, due := r.nextStep(s)
	if due <= r.now.Mono {
		due = r.now.Mono
		switch step {
		case askLeader:
			r.beginRoll(s)
		case askOthers:
			r.askOthers(s)
		case urge:
			r.urge(s)
		}
	}
	r.takeovers.lookBy(s, due)
}

// step is what the router does next about a shard's attempts.
type step uint8

const (
	askLeader step = iota
	askOthers
	urge
)

// nextStep returns a shard's next step, and when that is due.
func (r *Router) nextStep(s *shard) (step, time.Duration) {
	l, leader := s.roll, r.fleet.byID[s.leader]
	switch {
	case l == nil || l.chair != nil:
	case l.othersAsked == 0 && (l.answers > 0 || leader == nil || leader.silent):
		return askOthers, r.now.Mono
	case l.othersAsked == 0:
		return askOthers, l.began + s.cell.grace() + r.leeway(leader)
	case l.epoch != s.epoch: // it may not have asked the leader
		return askLeader, r.now.Mono
	case l.vacant():
		return urge, l.graceEnds()
	}
	oldest := s.attempts.first
	due := r.rollDueFor(oldest)
	for c := oldest; c != nil && l != nil; c = c.links[attemptLink].next {
		if c.sent >= l.began { // the first that has had no roll
			return askLeader, min(due, r.rollDueFor(c))
		}
	}
	return askLeader, due
}

// rollDueFor returns when an attempt calls for a roll.
func (r *Router) rollDueFor(c *call) time.Duration {
	s, wait := c.shard, r.leaderWait(c.shard)
	leader := cmp.Or(r.fleet.byID[s.leader], c.peer)
	since := min(c.sent, r.now.Mono-r.fleet.quiet(leader)) // it may have kept other requests waiting already
	since = max(since, min(leader.ranAt, c.sent+(runningWaits-1)*wait))
	since = max(since, r.fleet.stalls.resumed) // its own stall delays every answer
	due := since + wait + r.leeway(leader)
	if s.roll == nil {
		return due
	}
	if s.roll.chair == nil { // the missing voters will answer when they can, unless a frame was lost
		wait = max(wait, s.cell.delays.suspicionTimeout(r.now.Mono))
	}
	// The rolls of one call grow apart, so that it makes few however long it takes.
	return max(due, s.roll.began+max(wait, min(s.roll.began-c.began, mostSuspicionTimeout)))
}

// leaderWait returns how long a leader may keep a small call before the roll is called.
func (r *Router) leaderWait(s *shard) time.Duration {
	d := &s.cell.delays
	if d.congested() { // all are late, so only a leader that is gone is worth replacing
		return d.suspicionTimeout(r.now.Mono)
	}
	return max(d.secondTryAfter(&s.cell.atLeader), leastLeaderWait)
}

// grace returns how long a leader has to answer the roll before the others are asked.
func (l *load) grace() time.Duration {
	// A gateway with few writes may know only its first, which was slow. Its round trips are fresher.
	quickWrite := min(l.atLeader.Quick(), 2*graceTrips*l.delays.trip)
	return max(graceTrips*(l.delays.trip+l.delays.queueing), quickWrite, leastGrace)
}

// leeway returns how much later than others a machine may answer through no fault of its own:
// for its tick, and for the large requests and replies that are on their way, which any question must follow.
func (r *Router) leeway(p *peer) time.Duration {
	if p == nil || p.silent {
		return 0
	}
	leeway := p.tick + max(p.arrivingUntil-r.now.Mono, 0)
	if p.bytes >= wire.LargeBytes {
		leeway += time.Duration(p.bytes>>10) * leewayPerKiB
	}
	return leeway
}

// beginRoll asks the leader alone, since most late calls only wait for a follower or a lock. Even a silent one may be back.
func (r *Router) beginRoll(s *shard) {
	r.takeovers.endRoll(s)
	r.lastSeq++
	s.roll = &roll{seq: r.lastSeq, began: r.now.Mono, leader: s.leader}
	r.takeovers.rolls[s.roll.seq] = s
	r.askPresence(s, s.leader, wire.Request{})
}

// askOthers asks the rest of the voters.
func (r *Router) askOthers(s *shard) {
	l := s.roll
	l.othersAsked, l.epoch = r.now.Mono, s.epoch
	for _, id := range s.voters {
		if id != 0 {
			l.voters++
		}
		if id != l.leader {
			r.askPresence(s, id, wire.Request{})
		}
	}
}

func (r *Router) askPresence(s *shard, voter cluster.NodeID, q wire.Request) {
	p := r.fleet.byID[voter]
	if p == nil || p.Gone || p.Fenced {
		return
	}
	q.Seq, q.Shard = s.roll.seq, s.id
	q.Poll.Want = wire.WantPresence
	r.fleet.request(p, &q)
	p.questioned(r.now.Mono)
}

// takePresence takes a voter's answer to a shard's roll.
func (r *Router) takePresence(s *shard, voter *peer, reply *wire.Reply) {
	l := s.roll
	chair := l.chair
	l.take(voter, slices.Index(s.voters[:], voter.ID), reply, r.now.Mono)
	if l.chair != chair && l.chair != nil && l.term >= s.ledTerm {
		s.expectChair()
	}
	r.takeovers.lookBy(s, r.now.Mono)
}

// urge has the heir of a vacant roll campaign, and sends it the calls.
func (r *Router) urge(s *shard) {
	l := s.roll
	heir := l.heir()
	r.askPresence(s, heir.ID, wire.Request{EndsTerm: l.term, Deadline: r.fleet.timeAt(heir).Add(max(urgeLife, r.leaderWait(s)))})
	*l = roll{seq: l.seq, began: r.now.Mono, leader: heir.ID, term: l.term + 1, chair: heir}
	s.expectChair()
}

// expectChair takes the roll's chair for the leader, though it may have yet to win.
func (s *shard) expectChair() {
	s.leader, s.term = s.roll.chair.ID, s.roll.term
	s.redirects = true
}

// redirect sends the leader the calls that await other nodes. One that goes round that very leader has its reason.
func (r *Router) redirect(s *shard) {
	s.redirects = false
	leader := r.fleet.byID[s.leader]
	if leader == nil || !r.fleet.answers(leader) {
		return
	}
	next := s.attempts.first
	for range s.attempts.len {
		c := next
		next = c.links[attemptLink].next
		if c.peer != leader && c.suspect != leader.ID && !c.givenUp && r.mayLeave(c, leader) {
			r.abandon(c)
			r.send(c, nil)
		}
	}
}

// lookBy has a shard looked at by some time.
func (t *takeovers) lookBy(s *shard, due time.Duration) {
	switch {
	case s.place == 0:
		s.due = due
		heap.Push(&t.waiting, s)
	case due < s.due:
		s.due = due
		heap.Fix(&t.waiting, s.place-1)
	}
}

func (t *takeovers) endRoll(s *shard) {
	if s.roll != nil {
		delete(t.rolls, s.roll.seq)
		s.roll = nil
	}
}

// shardHeap orders shards by when they are due.
type shardHeap []*shard

func (h shardHeap) Len() int           { return len(h) }
func (h shardHeap) Less(i, j int) bool { return h[i].due < h[j].due }

func (h shardHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i+1, j+1
}

func (h *shardHeap) Push(s any) {
	*h = append(*h, s.(*shard))
	s.(*shard).place = len(*h)
}

func (h *shardHeap) Pop() any {
	last := len(*h) - 1
	s := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	s.place = 0
	return s
}
