package txns

import (
	"encoding/binary"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// This file is the replicated side of marks: docs/replication.md#long-pipelines has the protocol, and turns.go a leader's side.
// A Table keeps these beside its transactions:
//
//   - a Mark, until its Run or its Withdraw. A transaction's becomes its Prepare or its Try, which keeps the Tags
//   - a Run or a Withdraw, as the record of a mark that the shard has ended without its gateway
//   - in the sequencer, a Draw, whose Since is its batch's position, or a Withdraw that bars the draw

// Marks are the marks of a shard at one moment. They never change.
type Marks []*Txn

// Marks returns those that are in force.
func (t *Table) Marks() Marks {
	if t == nil {
		return nil
	}
	return t.marks
}

// Beside counts the marks of pipelines that are not a session's.
func (m Marks) Beside(session uint64) (n int) {
	for _, mark := range m {
		if mark.ID.Session != session && mark.ofPipeline() {
			n++
		}
	}
	return n
}

// Jam reports whether so many transactions wait for their turns on some tags that they would do better with no marks.
// Each holds its locks for a saved round, whereas without marks a crowded shard goes last, and locks nothing.
func (m Marks) Jam(tags []uint64) bool {
	waiting := 0
	for _, mark := range m {
		if !mark.ofPipeline() && mark.meets(tags) {
			waiting++
		}
	}
	return waiting >= wire.NearTurn
}

func (t *Txn) ofPipeline() bool { return t.Is(wire.Mark) && len(t.Body) > 0 }

// Marked reports whether the transaction, which may be nil, has a mark in force.
func (t *Txn) Marked() bool { return t.Is(wire.Mark) || (t.Prepared() && t.Position != 0) }

func (t *Txn) covers(tag uint64) bool {
	_, found := slices.BinarySearch(t.Tags, tag)
	return found
}

func (t *Txn) meets(tags []uint64) bool { return slices.ContainsFunc(tags, t.covers) }

// replaceMark is the part of replace that keeps the list of marks.
func (t *Table) replaceMark(old, next *Txn) {
	if !old.Marked() && !next.Marked() {
		return
	}
	marks := make(Marks, 0, len(t.marks)+1)
	for _, mark := range t.marks {
		if old == nil || mark.ID != old.ID {
			marks = append(marks, mark)
		}
	}
	if next.Marked() {
		marks = append(marks, next)
	}
	t.marks = marks
}

// UnmarkedLock returns a row of some sorted tags that a transaction without a mark has locked, or nil.
// That transaction may take effect after a position that is drawn now, so those tags cannot be marked until it has ended.
func (t *Table) UnmarkedLock(tags []uint64) []byte {
	if t.Locks() == nil {
		return nil
	}
	wanted := Txn{Step: wire.Step{Tags: tags}}
	for _, txn := range t.All() {
		if !txn.Prepared() || txn.Marked() {
			continue
		}
		for _, row := range txn.Locks {
			if wanted.covers(cluster.RowHash(row)) {
				return row
			}
		}
	}
	return nil
}

// ruleOnMark is Rule for the steps of marks. Txn is what the shard has under the step's id.
func ruleOnMark(shard cluster.ShardID, s *wire.Step, txn *Txn) Ruling {
	if s.Kind == wire.Seek {
		return ruleOnSeek(s, txn)
	}
	ruling := ruleOnBatch(s, txn)
	if s.Kind == wire.Run && s.Patience != 0 { // which the sequencer has sent
		ruling.Answer = &wire.Step{Kind: wire.Forget, ID: s.ID.DrawID(), Shards: []cluster.ShardID{shard}}
		ruling.AnswerTo = wire.Sequencer
	}
	return ruling
}

func ruleOnBatch(s *wire.Step, txn *Txn) Ruling {
	switch {
	case txn.Is(wire.Withdraw):
		return Ruling{Outcome: wire.StepAborted}
	case txn.Is(wire.Run):
		return Ruling{Outcome: wire.StepDone}
	case txn == nil && s.Kind == wire.Draw:
		return Ruling{Log: s, Outcome: wire.StepDone}
	case txn == nil && s.Kind == wire.Mark:
		return Ruling{Evaluate: s.Body, Log: s, Outcome: wire.StepDone}
	case !txn.Is(wire.Mark):
		return Ruling{Outcome: wire.StepDeclined}
	}
	end := &wire.Step{Kind: s.Kind, ID: s.ID, Birth: txn.Birth, Patience: s.Patience}
	switch {
	case s.Kind == wire.Withdraw:
		return Ruling{Log: end, Outcome: wire.StepAborted}
	case s.Kind != wire.Run || !txn.ofPipeline():
		return Ruling{Outcome: wire.StepDeclined}
	}
	return Ruling{Evaluate: txn.Body, Log: end, Outcome: wire.StepDone}
}

func ruleOnSeek(s *wire.Step, draw *Txn) Ruling {
	if len(s.Shards) != 1 {
		return Ruling{Outcome: wire.StepDeclined}
	}
	ruling := Ruling{Outcome: wire.StepDone, Answer: new(withdrawalOf(s.ID.DrawID())), AnswerTo: s.Shards[0]}
	switch {
	case draw.Is(wire.Draw):
		ruling.Answer = new(runOf(draw))
	case draw == nil:
		ruling.Log = &wire.Step{Kind: wire.Withdraw, ID: s.ID, Birth: s.Birth, Patience: wire.RecordLife}
	}
	return ruling
}

// Rehearsed completes the ruling on a Mark with its tags.
func (r *Ruling) Rehearsed(tags []uint64) {
	mark := *r.Log
	mark.Tags = tags
	r.Log = &mark
}

// Ran completes the ruling on a Run with its reply, which only a record keeps.
func (r *Ruling) Ran(reply []byte) {
	if r.Log.Patience != 0 {
		r.Log.Body = reply
	}
}

// applyMark is Apply for the steps of marks.
func (t *Table) applyMark(s *wire.Step, old *Txn, index uint64) {
	next := &Txn{Step: *s, Since: index}
	if s.Kind == wire.Draw {
		for _, number := range s.Keys {
			t.replace(t.open[wire.TxnID{Session: s.ID.Session, Number: number}], nil)
		}
		next.Keys = nil
	}
	if s.Kind != wire.Mark && s.Patience == 0 {
		next = nil
	}
	t.replace(old, next)
}

// forgetShards takes in that some shards no longer need a draw.
func (t *Table) forgetShards(draw *Txn, shards []cluster.ShardID) {
	next := *draw
	next.Shards = without(draw.Shards, shards)
	if len(next.Shards) == 0 {
		t.replace(draw, nil)
	} else {
		t.replace(draw, &next)
	}
}

// Recorded returns the body of the reply to a step that the table answers: a draw's position, or the reply of a run that has a record.
func (t *Table) Recorded(id wire.TxnID) []byte {
	txn := t.Get(id)
	switch {
	case txn.Is(wire.Draw):
		return binary.AppendUvarint(nil, txn.Since)
	case txn.Is(wire.Run):
		return txn.Body
	}
	return nil
}

// settleMark returns the errand about a mark or a record whose patience is over, and the shards that it goes to.
// To withdraw a mark never breaks the order. But only the sequencer knows whether the batch's other shares may have run.
func settleMark(shard cluster.ShardID, txn *Txn) (wire.Step, []cluster.ShardID) {
	own := []cluster.ShardID{shard}
	switch {
	case txn.Is(wire.Draw) && len(txn.Shards) > 0:
		return runOf(txn), txn.Shards
	case !txn.Is(wire.Mark):
		return wire.Step{Kind: wire.Release, ID: txn.ID}, own
	case !txn.ofPipeline(): // a transaction that has yet to lock anything here
		return withdrawalOf(txn.ID), own
	}
	return wire.Step{Kind: wire.Seek, ID: txn.ID.DrawID(), Birth: txn.Birth, Shards: own}, []cluster.ShardID{wire.Sequencer}
}

func runOf(draw *Txn) wire.Step {
	return wire.Step{Kind: wire.Run, ID: draw.ID.DrawID(), Position: draw.Since, Patience: wire.RecordLife}
}

func withdrawalOf(id wire.TxnID) wire.Step {
	return wire.Step{Kind: wire.Withdraw, ID: id, Patience: wire.RecordLife}
}
