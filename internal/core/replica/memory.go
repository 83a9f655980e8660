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

// remembered returns the bytes of the replies that the replicas keep for writes that may be sent again,
// and of their open transactions.
func (h *Host) remembered() int {
	bytes := 0
	for _, r := range h.ordered {
		if l := r.leader; l != nil && l.tip != nil {
			bytes += max(l.tip.memory(), r.state.Ledger.memory())
		} else {
			bytes += r.state.Ledger.memory()
		}
	}
	return bytes
}

// stagedFor returns the bytes that a step's transaction has staged in the replicas, or zero without a step.
// They do not count against it, or a large one would wait for itself.
func (h *Host) stagedFor(step *wire.Step) (bytes int) {
	for i := 0; step != nil && i < len(h.ordered); i++ {
		r := h.ordered[i]
		txn := r.state.Ledger.Txns.Get(step.ID)
		if l := r.leader; txn == nil && l != nil && l.tip != nil {
			txn = l.tip.Txns.Get(step.ID)
		}
		if txn != nil {
			bytes += len(txn.Body)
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
	kept := len(reply)
	if call.Prepared != nil {
		kept = len(call.Prepared.Commit)
	}
	if size := call.Tx.Size() + kept; l.hasRoom(size) && l.hasTimeFor(q, size) && l.mayRemember(q, kept) {
		return false
	}
	call.Tx.Rollback(0)
	l.r.refuse(q, wire.Busy)
	return true
}

const (
	// maxOutcomes bounds the replies that a shard keeps for one session. Older releases cannot read a copy with over twice as many.
	maxOutcomes = 1 << 19
	// fewOutcomes is how many small ones a session may have, whatever the others hold.
	fewOutcomes = 128
)

// mayRemember reports whether there is memory to keep some bytes for a write. A session's replies are kept until its
// oldest write has ended, so that one never waits for them, and the later ones wait for it. Nor does a write from a
// lane that runs one at a time, which is slow enough for the replies of others to pass it at every try.
func (l *leader) mayRemember(q *request, bytes int) bool {
	h := l.r.host
	limit := h.Memory.Remembered
	passes := q.Seq == q.Floor || (q.lane >= eval.Large && h.remembered() < 2*int(limit))
	kept := l.tip.Outcomes(q.from)
	crowded := len(kept) >= maxOutcomes || (len(kept) >= fewOutcomes && l.tip.Memory() >= int(limit))
	if crowded && !passes && kept[0].Seq >= q.Floor { // or else its floor frees some
		return false
	}
	if bytes <= budget.SmallBytes {
		return true
	}
	used := h.remembered() - h.stagedFor(q.step)
	if limit.Admits(used, bytes) {
		return true
	}
	if !passes {
		return false
	}
	freed := l.tip.HeldBackBy(q.from, q.Seq)
	return freed >= bytes || limit.Admits(used-freed, bytes)
}
