package replica

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/fifo"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// waitFor is how long a reply waits to be saved before the gateway is told to ask again.
const waitFor = time.Second

// waiter is a request whose reply may leave once the log is saved up to an index.
type waiter struct {
	request
	until uint64
	// With again, the request is a read to evaluate anew. Otherwise Body is the reply.
	again bool
	index uint64
}

// answerOnceSaved sends a reply that reflects the log up to an index.
func (l *leader) answerOnceSaved(q *request, reply []byte, index uint64) {
	if index <= l.saved {
		l.answer(q, reply, index)
		return
	}
	if h := l.r.host; !q.Write && len(reply) > budget.SmallBytes && !h.Memory.Waiting.Admits(h.waitingBytes, len(reply)) {
		l.r.refuse(q, wire.Busy)
		return
	}
	w := waiter{request: *q, until: index, index: index}
	w.Body = reply
	l.wait(w)
}

func (l *leader) wait(w waiter) {
	l.r.host.retain(&w.request)
	l.waiters = append(l.waiters, w)
	l.r.doze()
}

func (l *leader) answer(q *request, reply []byte, index uint64) {
	if q.Write {
		l.answered = max(l.answered, index)
	}
	l.r.host.reply(q, wire.Reply{Status: wire.OK, Term: l.term, Index: index, Body: reply})
}

// answerSaved is the gate on every acknowledgement. Raft's commit is not
// enough: a small or changing configuration commits on two disks, or one.
// A doubtful member does not count, since its match may be an earlier incarnation's.
func (l *leader) answerSaved() {
	if l.tip == nil {
		return
	}
	applied := l.r.Applied()
	if l.config().Sealed {
		l.saved = applied // every write was saved before parking, and none came since
	}
	for i := 0; i < len(l.followers) && l.saved < applied; i++ {
		index := min(l.followers[i].match, applied)
		if index > l.saved && l.config().Saves(l.members(func(f *follower) bool { return f.match >= index && !f.trial.pending() })) {
			l.saved = index
			if l.config().Joint() {
				l.reconsider() // a transfer may have waited for the new voters
			}
		}
	}
	for len(l.waiters) > 0 && l.waiters[0].until <= l.saved {
		w := l.waiters[0]
		l.waiters = fifo.Drop(l.waiters, 1)
		l.r.host.release(&w.request)
		if w.again {
			l.evaluateRead(&w.request, l.r.state.Ledger.Time)
		} else {
			l.answer(&w.request, w.Body, w.index)
		}
	}
}

func (l *leader) expireWaiters() {
	n := 0
	for n < len(l.waiters) && l.r.now()-l.waiters[n].arrived >= waitFor && !l.carrying(&l.waiters[n]) {
		n++
	}
	l.abandonWaiters(n)
}

// abandonWaiters tells the first n waiters to ask again.
func (l *leader) abandonWaiters(n int) {
	for i := range l.waiters[:n] {
		q := &l.waiters[i].request
		l.r.host.release(q)
		if q.Write {
			l.r.refuse(q, wire.Uncertain)
		} else {
			l.r.refuse(q, wire.Unsafe)
		}
	}
	l.waiters = fifo.Drop(l.waiters, n)
}
