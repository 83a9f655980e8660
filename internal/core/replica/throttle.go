package replica

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
)

// throttle lets writes in no faster than the disk asks. Otherwise they would run
// at full speed until checkpoints stall, and then stop for seconds. To the
// replicas it is only more delay on the network.
type throttle struct {
	waiting bySize[request]
	// owed is the bytes let in that the rate had not yet covered at paidUntil. It is
	// kept in bytes so that a rate that rises shortens the wait.
	owed      float64
	paidUntil time.Duration
}

// admitWrite reports whether a write may go ahead, and otherwise queues it.
func (h *Host) admitWrite(q *request) bool {
	t := &h.throttle
	if t.waiting.len() == 0 && h.payFor(q) {
		return true
	}
	h.retain(q)
	t.waiting.push(*q, q.size())
	return false
}

func (h *Host) payFor(q *request) bool {
	t, rate := &h.throttle, h.Disk.WriteRate()
	if rate == 0 {
		t.owed, t.paidUntil = 0, h.now
		return true
	}
	// At most a tick's worth is saved up.
	t.owed = max(t.owed-float64(rate)*(h.now-t.paidUntil).Seconds(), -float64(rate)*tickInterval.Seconds())
	if t.paidUntil = h.now; t.owed > 0 {
		return false
	}
	t.owed += float64(entry.Overhead + len(q.Body))
	return true
}

// releaseWrites serves the writes whose turn has come, and refuses those that have waited too long.
func (h *Host) releaseWrites() {
	for i := range h.throttle.waiting {
		h.releaseFrom(&h.throttle.waiting[i])
	}
}

func (h *Host) releaseFrom(waiting *deque.Deque[request]) {
	for waiting.Len() > 0 {
		q := waiting.Front()
		due := h.payFor(&q)
		if !due && h.now-q.arrived < holdFor {
			return
		}
		waiting.PopFront()
		h.release(&q)
		if r := h.Replica(q.Shard); r == nil {
			h.reply(&q, wire.Reply{Status: wire.NotLeader})
		} else if due {
			r.dispatch(&q)
		} else {
			r.refuse(&q, wire.Busy)
		}
	}
}
