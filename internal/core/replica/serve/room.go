package serve

import (
	"math"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/fifo"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A request that cannot be answered in the step in which it came waits in the room: in a line, or as a job.
// Only this file and jobs.go count its memory, and only this one says how long it may stay and what it is told then.

const (
	// HoldFor is how long a request waits for something that it has not begun. It goes on the moment that it can.
	HoldFor = 200 * time.Millisecond
	// WaitFor is how long it waits for work that is under way. Its gateway is then told to ask again.
	WaitFor = time.Second
	// carrySlack is how long after a write's deadline its gateway may still wait: its hold ends later, and by another clock.
	carrySlack = time.Second
	// requestOverhead is about what a waiting request takes beyond its body.
	requestOverhead = 256
)

// place is what a request waits for.
type place uint8

const (
	held        place = iota // a leader, or for this one to take writes
	throttled                // its turn on the node
	latched                  // a job that has its row, and whose own patience bounds the wait
	locked                   // a transaction's lock
	offloaded                // a worker
	unconfirmed              // a round of ReadIndex
	unsaved                  // the log to be saved. Its Body is then the reply, unless it is to be read again
)

// patience is counted from a request's arrival.
var patience = [...]time.Duration{
	held: HoldFor, throttled: HoldFor, latched: math.MaxInt64, locked: HoldFor, offloaded: WaitFor, unconfirmed: WaitFor, unsaved: WaitFor,
}

// line is requests that wait for the same thing, in the order in which they are to go on. Only the room may change it.
type line []request

// room is a node's account of its waiting requests.
type room struct {
	// waiting counts their bytes, and unsaved those of the rows that they have written.
	waiting, unsaved int
	// large counts those that travel in pieces. One may take seconds to cross a link, which is longer than the
	// timeouts that have it sent again. So while it is here, an Inquiry or a repeat of it gets no answer of its own.
	large map[requestID]int
}

type requestID struct {
	session cluster.NodeID
	seq     uint64
}

// large reports whether a request's body, its rows or its waiting reply travel in pieces.
func (q *request) large() bool { return max(len(q.Body), q.written) >= wire.LargeBytes }

func (r *room) hasLarge(q *request) bool { return r.large[requestID{q.from, q.Seq}] > 0 }

// count takes a request in if n is 1, and lets it go if n is -1.
func (r *room) count(q *request, n int) {
	r.waiting += n * (requestOverhead + len(q.Body))
	if q.delivery != nil {
		r.waiting += n * q.delivery.Parcel.Size()
	}
	r.unsaved += n * q.written
	if !q.large() {
		return
	}
	if r.large == nil {
		r.large = map[requestID]int{}
	}
	id := requestID{q.from, q.Seq}
	if r.large[id] += n; r.large[id] == 0 {
		delete(r.large, id)
	}
}

// join puts a copy of a request at the end of a line.
func (r *room) join(l *line, q *request, p place) { r.insert(l, len(*l), q, p) }

func (r *room) insert(l *line, at int, q *request, p place) {
	q.place = p
	r.count(q, 1)
	*l = append(*l, *q)
	if at < len(*l)-1 {
		copy((*l)[at+1:], (*l)[at:])
		(*l)[at] = *q
	}
}

// take removes a request from a line. The caller must answer it, or have it wait again.
func (r *room) take(l *line, at int) request {
	q := (*l)[at]
	if r.count(&q, -1); at == 0 {
		*l = fifo.Drop(*l, 1)
	} else {
		*l = slices.Delete(*l, at, at+1)
	}
	return q
}

// overdue reports whether a request has waited for too long. A job that has lost a run begins anew.
func (f *Front) overdue(q *request) bool {
	since := q.arrived
	if q.place == offloaded {
		since = max(since, q.lost)
	}
	return f.now-since >= patience[q.place] && !f.carrying(q)
}

// carrying reports whether a request is a large write in the log that its gateway still waits for.
// To give up on it would only have it sent again.
func (f *Front) carrying(q *request) bool {
	return q.place == unsaved && q.Write && q.large() && f.time <= q.Deadline.Add(carrySlack)
}

// expire gives up on the overdue requests at the head of a line, and reports whether there were any.
// The line for locks is in the order of tickets, so all of that one is looked at.
func (s *Shard) expire(l *line) (some bool) {
	for at := 0; at < len(*l); {
		if s.front.overdue(&(*l)[at]) {
			q := s.front.room.take(l, at)
			s.giveUp(&q)
			some = true
		} else if at++; (*l)[0].place != locked {
			break
		}
	}
	return some
}

// giveUp tells a request that has left the room why it got no further.
func (s *Shard) giveUp(q *request) {
	status := wire.Busy
	switch l := s.leader; {
	case q.Poll.Want != 0: // its gateway would otherwise wait for this voter's value
		s.front.reply(q, wire.Reply{Status: wire.Declined})
		return
	case q.place == held && l == nil:
		status = wire.NotLeader
	case q.place == locked && q.enqueues():
		l.enqueue(q)
		return
	case q.place == locked:
		status = wire.Locked
	case q.place == unsaved && q.Write:
		status = wire.Uncertain
	case q.place == unsaved, q.place == unconfirmed, q.place == held && !l.paced(wire.MaxRequestBytes):
		status = wire.Unsafe
	}
	s.refuse(q, status)
}

// giveUpAll empties a line.
func (s *Shard) giveUpAll(l *line) {
	for len(*l) > 0 {
		q := s.front.room.take(l, 0)
		s.giveUp(&q)
	}
}

// hold has a request wait for a leader, or for this one to take writes.
func (s *Shard) hold(q *request) {
	s.front.room.join(&s.held, q, held)
	if s.leader != nil {
		s.leader.office.Hurry()
	}
	s.group.Wake()
}

// holdAll moves a line's requests there.
func (s *Shard) holdAll(l *line) {
	for len(*l) > 0 {
		q := s.front.room.take(l, 0)
		s.hold(&q)
	}
}

// RetryHeld dispatches the held requests again, after what held them has changed.
func (s *Shard) RetryHeld() {
	held := s.held
	for s.held = nil; len(held) > 0; {
		q := s.front.room.take(&held, 0)
		s.dispatch(&q)
	}
}

// Tick gives up on the requests that have been held for too long.
func (s *Shard) Tick() { s.expire(&s.held) }
