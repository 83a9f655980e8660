package serve

import (
	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/txns"
)

// remembered returns the bytes of the replies that the replicas keep for writes that may be sent again,
// and of their open transactions.
func (f *Front) remembered() int {
	bytes := 0
	for i := range f.host.Len() {
		bytes += f.host.At(i).Remembered()
	}
	return bytes
}

// Remembered is one shard's part of those bytes.
func (s *Shard) Remembered() int {
	if l := s.leader; l != nil && l.tip != nil {
		return max(l.tip.memory(), s.ledger.memory())
	}
	return s.ledger.memory()
}

// stagedFor returns the bytes that a step's transaction has staged in the replicas, or zero without a step.
// They do not count against it, or a large one would wait for itself.
func (f *Front) stagedFor(step *wire.Step) (bytes int) {
	if step == nil {
		return 0
	}
	for i := range f.host.Len() {
		s := f.host.At(i)
		txn := s.ledger.Txns.Get(step.ID)
		if l := s.leader; txn == nil && l != nil && l.tip != nil {
			txn = l.tip.Txns.Get(step.ID)
		}
		if txn != nil {
			bytes += txns.HeldBytes(txn.Locks, txn.Body)
		}
	}
	return bytes
}

const (
	// maxOutcomes bounds the replies that a shard keeps for one session. No release can read a copy with over twice as many.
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
