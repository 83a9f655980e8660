package serve

import (
	"cmp"
	"container/heap"
	"container/list"
	"math"
	"slices"
	"time"
)

// A node may lead thousands of shards, so choosing a step looks at none but those that have news. Each leader's sweep waits in
// the queue of its pace. Whatever may have changed that pace asks for a review, and the node's upkeep finds what only time has changed.

const never = time.Duration(math.MaxInt64)

// worthwhileRows is how many a removal must take to show that looking was worth a whole turn.
const worthwhileRows = richRows / 4

// sweeps is whose turn it is among a node's leaders.
type sweeps struct {
	// waiting has those at each pace, in turn. The resting are in none.
	waiting [paces]list.List
	// turns has the earliest time for the next step at each pace.
	turns [paces]time.Duration
	// The paces take turns too, so that debtors keep no alarm waiting. Last has just had one.
	last    pace
	reviews reviews
	// running has those that have begun a step, which may have ended.
	running []*sweep
}

// sweepEntry is a sweep's place in those.
type sweepEntry struct {
	listed  pace
	element *list.Element
	// reviewAt is when its pace is next worked out, or zero. It is then at reviewIndex among the reviews.
	reviewAt    time.Duration
	reviewIndex int
}

// reviews is a heap, by reviewAt.
type reviews []*sweep

func (h reviews) Len() int           { return len(h) }
func (h reviews) Less(i, j int) bool { return h[i].reviewAt < h[j].reviewAt }

func (h reviews) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].reviewIndex, h[j].reviewIndex = i, j
}

func (h *reviews) Push(item any) {
	s := item.(*sweep)
	s.reviewIndex = len(*h)
	*h = append(*h, s)
}

func (h *reviews) Pop() any {
	last := len(*h) - 1
	s := (*h)[last]
	s.reviewAt, (*h)[last] = 0, nil
	*h = (*h)[:last]
	return s
}

func (s *sweep) inOffice() bool { return s.leader.shard.leader == s.leader }

func (s *sweep) reviewSoon() { s.reviewBy(s.leader.front.now + TickInterval) }

func (s *sweep) reviewBy(at time.Duration) {
	pending := &s.leader.front.sweeps.reviews
	at = max(at, 1)
	switch {
	case at == never || !s.inOffice():
	case s.reviewAt == 0:
		s.reviewAt = at
		heap.Push(pending, s)
	case at < s.reviewAt:
		s.reviewAt = at
		heap.Fix(pending, s.reviewIndex)
	}
}

// ReviewSweep notices that keys have expired, or that the shard takes writes again.
func (l *Leader) ReviewSweep() { l.sweep.review() }

// review puts a sweep in the queue of its pace. One that is running asks for a review when its step ends.
func (s *sweep) review() {
	if s.running {
		return
	}
	s.stepped = cmp.Or(s.stepped, s.leader.front.now)
	s.listAt(s.pace())
	if s.listed == slow {
		s.reviewBy(s.overdueAt())
	}
	if at := s.alarmAt(); at > s.leader.front.now {
		s.reviewBy(at)
	}
}

func (s *sweep) listAt(p pace) {
	if p == s.listed {
		return
	}
	waiting := &s.leader.front.sweeps.waiting
	if s.listed != resting {
		waiting[s.listed].Remove(s.element)
	}
	s.listed, s.element = p, nil
	if p != resting {
		s.element = waiting[p].PushBack(s)
	}
}

// leaveQueues is for the end of a term.
func (s *sweep) leaveQueues() {
	all := &s.leader.front.sweeps
	s.listAt(resting)
	if s.reviewAt != 0 {
		heap.Remove(&all.reviews, s.reviewIndex)
	}
	all.running = slices.DeleteFunc(all.running, func(other *sweep) bool { return other == s })
}

// hurrySlow takes in a removal. The slow pace is for looks that find little, so one that has found much gives its turn back.
func (q *sweeps) hurrySlow(removed int) {
	q.turns[slow] -= (slow.interval() - TickInterval) * time.Duration(min(removed, worthwhileRows)) / worthwhileRows
}

// due returns when Sweep next has anything to do, unless a step ends before.
func (q *sweeps) due() time.Duration {
	at := never
	if len(q.reviews) > 0 {
		at = q.reviews[0].reviewAt
	}
	for p := slow; p < paces && len(q.running) < maxSweeps; p++ {
		if q.waiting[p].Len() > 0 {
			at = min(at, q.turns[p])
		}
	}
	return at
}

// Sweep starts steps at each pace whose turn it is, for the shards that have waited longest.
func (f *Front) Sweep() {
	q := &f.sweeps
	if f.now < q.due() {
		return
	}
	for len(q.reviews) > 0 && q.reviews[0].reviewAt <= f.now {
		heap.Pop(&q.reviews).(*sweep).review()
	}
	q.running = slices.DeleteFunc(q.running, func(s *sweep) bool { return !s.running })
	for idle := resting; idle <= paces && len(q.running) < maxSweeps; idle++ {
		q.last = (q.last + 1) % paces
		if f.now >= q.turns[q.last] && q.startNext(q.last, f.now) {
			idle = resting
		}
	}
}

// startNext reports whether it has started a step at a pace.
func (q *sweeps) startNext(p pace, now time.Duration) bool {
	for q.waiting[p].Len() > 0 {
		s := q.waiting[p].Front().Value.(*sweep)
		s.review()
		if s.listed != p {
			continue
		}
		q.turns[p] = now + p.interval()
		if !s.hasRoom(p) {
			q.turns[p] += TickInterval
			q.waiting[p].MoveToBack(s.element)
			return false
		}
		s.listAt(resting)
		q.running = append(q.running, s)
		s.stepped = now
		s.startStep()
		return true
	}
	return false
}
