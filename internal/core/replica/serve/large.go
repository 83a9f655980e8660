package serve

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A large message may take seconds to cross a link, which is longer than the timeouts that
// have a message sent again. These rules see to it that it crosses once.

// large reports whether a request's body, its rows or its waiting reply travel in pieces.
func (q *request) large() bool { return max(len(q.Body), q.written) >= wire.LargeBytes }

type requestID struct {
	session cluster.NodeID
	seq     uint64
}

// largeRequests counts the large requests that a node holds. While one is there, an
// Inquiry or a repeat of it gets no answer of its own.
type largeRequests map[requestID]int

func (held *largeRequests) add(q *request, n int) {
	if !q.large() {
		return
	}
	if *held == nil {
		*held = largeRequests{}
	}
	id := requestID{q.from, q.Seq}
	if (*held)[id] += n; (*held)[id] == 0 {
		delete(*held, id)
	}
}

func (held largeRequests) has(q *request) bool { return held[requestID{q.from, q.Seq}] > 0 }

// carrySlack is how long after a write's deadline its gateway may still wait: its hold ends later, and by another clock.
const carrySlack = time.Second

// carrying reports whether a waiter is a large write that its gateway still waits for.
// To give up on it would only have it sent again.
func (l *Leader) carrying(w *waiter) bool {
	return w.Write && w.large() && l.front.requestTime() <= w.Deadline.Add(carrySlack)
}

// AwaitsLargeWrite reports whether such a write is all that keeps the log from committing.
func (l *Leader) AwaitsLargeWrite() bool {
	return len(l.waiters) > 0 && l.waiters[0].until <= l.shard.group.Applied()+1 && l.carrying(&l.waiters[0])
}
