package replica

import (
	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Usage is the bytes that a host counts against each of its reservations.
type Usage struct {
	// These return to zero once the host is idle.
	Waiting, Unsaved, Spooling int
	// Backlog is the part of Log that the disk has not stored.
	Log, Backlog, RowCache, Remembered int
	// Spilled is on disk, and in no reservation.
	Spilled int
}

// Usage visits every replica, so it is not for every step.
func (h *Host) Usage() Usage {
	j := &h.checkpoints
	u := Usage{
		Waiting: h.waitingBytes, Unsaved: h.unsavedBytes, Spooling: h.checkpoints.spool.spilling + h.checkpoints.spool.loading,
		Backlog: j.backlog(), RowCache: h.cached.bytes, Remembered: h.remembered(),
	}
	for _, r := range h.ordered {
		u.Log, u.Spilled = u.Log+r.log.bytes, u.Spilled+r.log.spilledBytes
	}
	return u
}

// remembered returns the bytes of the replies that the replicas keep for writes that may be sent again.
func (h *Host) remembered() int {
	bytes := 0
	for _, r := range h.ordered {
		if l := r.leader; l != nil && l.tip != nil {
			bytes += max(l.tip.Memory(), r.state.Ledger.Memory())
		} else {
			bytes += r.state.Ledger.Memory()
		}
	}
	return bytes
}

// hasRoom reports whether the log may take a write of some bytes.
func (l *leader) hasRoom(bytes int) bool {
	h := l.r.host
	return h.Memory.Unsaved.Admits(max(h.unsavedBytes, l.unapplied), bytes) && h.Memory.Backlog.Admits(h.checkpoints.backlog(), bytes)
}

// refusesSize takes back a write that was just evaluated, if its rows or its reply
// have turned out large and there is no memory for them.
func (l *leader) refusesSize(q *request, call *eval.Call, reply []byte) bool {
	h := l.r.host
	if l.hasRoom(call.Tx.Size()+len(reply)) && (len(reply) <= budget.SmallBytes || h.Memory.Remembered.Admits(h.remembered(), len(reply))) {
		return false
	}
	call.Tx.Rollback(0)
	l.r.refuse(q, wire.Busy)
	return true
}
