package serve

import (
	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// remembered returns the bytes of the replies that the replicas keep for writes that may be sent again,
// and of their open transactions.
func (f *Front) remembered() int {
	bytes := 0
	for s := range f.host.Shards() {
		if l := s.leader; l != nil && l.tip != nil {
			bytes += max(l.tip.memory(), s.ledger.memory())
		} else {
			bytes += s.ledger.memory()
		}
	}
	return bytes
}

// stagedFor returns the bytes that a step's transaction has staged in the replicas, or zero without a step.
// They do not count against it, or a large one would wait for itself.
func (f *Front) stagedFor(step *wire.Step) (bytes int) {
	if step == nil {
		return 0
	}
	for s := range f.host.Shards() {
		txn := s.ledger.Txns.Get(step.ID)
		if l := s.leader; txn == nil && l != nil && l.tip != nil {
			txn = l.tip.Txns.Get(step.ID)
		}
		if txn != nil {
			bytes += len(txn.Body)
		}
	}
	return bytes
}

// hasRoom reports whether the log may take a write of some bytes.
func (l *Leader) hasRoom(bytes int) bool {
	f := l.front
	return f.Memory.Unsaved.Admits(max(f.room.unsaved, l.office.Unapplied()), bytes) && f.Memory.Backlog.Admits(f.host.Backlog(), bytes)
}

// refusesSize takes back a write that was just evaluated, if its rows or its reply
// have turned out large and there is no memory for them.
func (l *Leader) refusesSize(q *request, call *eval.Call, reply []byte) bool {
	kept := len(reply)
	if call.Prepared != nil {
		kept = len(call.Prepared.Commit)
	}
	if size := call.Tx.Size() + kept; l.hasRoom(size) && l.hasTimeFor(q, size) && l.mayRemember(q, kept) {
		return false
	}
	call.Tx.Rollback(0)
	l.shard.refuse(q, wire.Busy)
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
func (l *Leader) mayRemember(q *request, bytes int) bool {
	f := l.front
	limit := f.Memory.Remembered
	passes := q.Seq == q.Floor || (q.lane >= eval.Large && f.remembered() < 2*int(limit))
	kept := l.tip.Outcomes(q.from)
	crowded := len(kept) >= maxOutcomes || (len(kept) >= fewOutcomes && l.tip.Memory() >= int(limit))
	if crowded && !passes && kept[0].Seq >= q.Floor { // or else its floor frees some
		return false
	}
	if bytes <= budget.SmallBytes {
		return true
	}
	used := f.remembered() - f.stagedFor(q.step)
	if limit.Admits(used, bytes) {
		return true
	}
	if !passes {
		return false
	}
	freed := l.tip.HeldBackBy(q.from, q.Seq)
	return freed >= bytes || limit.Admits(used-freed, bytes)
}

// hasTimeFor reports whether the links have time for a write. A step that ends a transaction's locks was paid for by its prepare.
func (l *Leader) hasTimeFor(q *request, bytes int) bool {
	return (q.step != nil && q.step.Kind != wire.Prepare) || l.office.HasTime(l.load(bytes))
}

// paced reports whether a write of some bytes must wait for a member that is catching up.
func (l *Leader) paced(bytes int) bool { return l.office.Paced(l.batchBytes + bytes) }

func (l *Leader) load(bytes int) Load {
	return Load{Bytes: bytes, Gathered: len(l.batch) + l.batchBytes, Prepared: l.tip.Txns.Memory()}
}
