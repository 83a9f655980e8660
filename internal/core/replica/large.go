package replica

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
func (l *leader) carrying(w *waiter) bool {
	return w.Write && w.large() && l.r.host.requestTime() <= w.Deadline.Add(carrySlack)
}

// awaitsLargeWrite reports whether such a write is all that keeps the log from committing.
func (l *leader) awaitsLargeWrite() bool {
	return len(l.waiters) > 0 && l.waiters[0].until <= l.r.Applied()+1 && l.carrying(&l.waiters[0])
}

// stuck reports whether nothing has committed for too long. The entries that are next have the time to cross the links,
// whether or not anyone waits for them: a new term would only have them sent again. That time doubles whenever it was too little.
func (l *leader) stuck() bool {
	late := l.r.now() - l.progressed - max(stuckAfter, 4*l.r.suspicionTimeout())
	if late <= 0 || l.awaitsSnapshot() || l.awaitsLargeWrite() {
		return false
	}
	next := l.r.log.bytesBetween(l.r.Applied(), max(l.r.Applied()+1, l.first))
	return next < wire.LargeBytes || late > l.crossing(next)<<min(l.r.stuckTerms, 6)
}

// lightenProbe takes large entries off an append that only looks for the end of a follower's
// log. Raft repeats those at every heartbeat, and sends the entries once one is accepted.
func (l *leader) lightenProbe(m *wire.ShardMessage) {
	if m.Payload() < wire.LargeBytes {
		return
	}
	f := l.follower(m.To)
	if _, probing := l.r.raft.Progress(m.To); probing {
		m.Entries = nil
	} else if f.relayed > f.match && f.match < l.r.log.base() {
		// It may lack entries that have left memory, and so could not be sent ahead. To ask
		// for the end of these instead draws a rejection at once, and Raft then probes.
		last := m.Entries[len(m.Entries)-1]
		m.Index, m.LogTerm, m.Entries = last.GetIndex(), last.GetTerm(), nil
	}
}
