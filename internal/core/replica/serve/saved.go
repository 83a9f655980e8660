package serve

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/fifo"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// WaitFor is how long a reply waits to be saved before the gateway is told to ask again.
const WaitFor = time.Second

// waiter is a request whose reply may leave once the log is saved up to an index.
type waiter struct {
	request
	until uint64
	// With again, the request is a read to evaluate anew. Otherwise Body is the reply.
	again bool
	index uint64
}

// answerOnceSaved sends a reply that reflects the log up to an index.
func (l *Leader) answerOnceSaved(q *request, reply []byte, index uint64) {
	if index <= l.saved {
		l.answer(q, reply, index)
		return
	}
	if f := l.front; !q.Write && len(reply) > budget.SmallBytes && !f.Memory.Waiting.Admits(f.waitingBytes, len(reply)) {
		l.shard.refuse(q, wire.Busy)
		return
	}
	w := waiter{request: *q, until: index, index: index}
	w.Body = reply
	l.wait(w)
}

func (l *Leader) wait(w waiter) {
	l.front.retain(&w.request)
	l.waiters = append(l.waiters, w)
	l.shard.group.Doze()
}

func (l *Leader) answer(q *request, reply []byte, index uint64) {
	if q.Write {
		l.answered = max(l.answered, index)
	}
	l.front.reply(q, wire.Reply{Status: wire.OK, Term: l.term, Index: index, Body: reply})
}

// Saved takes how far the applied log is durable on a majority in three pools, and sends the replies that waited for it.
func (l *Leader) Saved(index uint64) {
	l.saved = index
	for len(l.waiters) > 0 && l.waiters[0].until <= l.saved {
		w := l.waiters[0]
		l.waiters = fifo.Drop(l.waiters, 1)
		l.front.release(&w.request)
		if w.again {
			l.evaluateRead(&w.request, l.shard.ledger.Time)
		} else {
			l.answer(&w.request, w.Body, w.index)
		}
	}
}

func (l *Leader) expireWaiters() {
	n := 0
	for n < len(l.waiters) && l.front.now-l.waiters[n].arrived >= WaitFor && !l.carrying(&l.waiters[n]) {
		n++
	}
	l.abandonWaiters(n)
}

// abandonWaiters tells the first n waiters to ask again.
func (l *Leader) abandonWaiters(n int) {
	for i := range l.waiters[:n] {
		q := &l.waiters[i].request
		l.front.release(q)
		if q.Write {
			l.shard.refuse(q, wire.Uncertain)
		} else {
			l.shard.refuse(q, wire.Unsafe)
		}
	}
	l.waiters = fifo.Drop(l.waiters, n)
}
