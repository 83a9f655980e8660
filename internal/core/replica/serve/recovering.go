package serve

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
)

// This file counts the rows of a shard that is not running. It does so in one go, on the event loop, which only
// a recovery or a missed split needs.

// DivideNow divides the applied rows of a closed shard. If a read has failed, the division's counts are not exact.
func (s *Shard) DivideNow() (division *entry.Division, exact bool) {
	_, upper := s.hashes.Halves()
	d := eval.Division{Middle: upper.Span().Lo, From: s.span.Lo}
	stored := s.front.Disk.Snapshot(s.span)
	written := rows.NewLayer()
	var changes []byte
	for last := false; !last; {
		last = !s.span.Contains(d.From)
		call := s.stoppedCall(written, stored)
		s.front.Evaluator.Divide(call, &d, eval.DivisionStep{Last: last})
		if call.Err != nil {
			if stored.Close() == nil {
				panic(call.Panic) // the replica is closed, and only a restart brings it back as it was
			}
			return &entry.Division{Changes: s.releaseAll(nil)}, false // rows in a bad block seemed to be missing
		}
		changes = entry.AppendTotals(changes, &call.Effects)
	}
	changes = entry.AppendRows(s.releaseAll(changes), written)
	return &entry.Division{Changes: changes, Keys: d.AllKeys(), Bytes: d.Bytes}, stored.Close() == nil
}

// Refill gives a shard that has not started all its rows. It returns the entry that makes the shard's totals agree with them.
// That also records which hashes have lost keys, as in eval.Evaluator's NoteLost.
func (s *Shard) Refill(all *rows.Layer, lost []cluster.HashRange, recreated bool) (changes []byte) {
	s.forgetFeedRows(all)
	s.recent.Top = all
	s.ledger.Place = nil
	written := rows.NewLayer()
	call := s.stoppedCall(written, rows.Empty{})
	s.front.Evaluator.Recount(call)
	if call.Err == nil && len(lost) > 0 {
		s.front.Evaluator.NoteLost(call, lost, recreated)
	}
	if call.Err != nil {
		panic(call.Panic) // no read can fail, so this is a bug
	}
	call.AddedKeys -= s.ledger.Keys
	call.AddedBytes -= s.ledger.Bytes
	return entry.AppendRows(s.releaseAll(entry.AppendTotals(nil, &call.Effects)), written)
}

// stoppedCall returns a call on the applied rows, which writes to a layer.
func (s *Shard) stoppedCall(written *rows.Layer, stored rows.Reader) *eval.Call {
	call := &eval.Call{Lane: eval.Large, Writable: true}
	s.prepareCall(call, s.ledger, 0)
	call.Locks = nil
	call.Tx.Begin(rows.Overlay{Top: written, Base: s.AppliedOver(stored)})
	return call
}

// releaseAll adds the end of each prepared transaction to an entry. Their outcomes, or the rows that they change, are lost.
func (s *Shard) releaseAll(changes []byte) []byte {
	for _, txn := range s.ledger.Txns.All() {
		if txn.Prepared() {
			changes = entry.AppendStep(changes, &wire.Step{Kind: wire.Release, ID: txn.ID})
		}
	}
	return changes
}
