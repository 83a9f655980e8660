package serve

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/txns"
)

// A request that must wait for a mark waits in the line for locks (locked.go). txns.Turns says who waits for whom.

// unmarkedFor is how long a shard refuses marks once they have jammed transactions, or have kept out a request whose sender
// cannot take any, as a gateway of release 0.9 cannot. Marks may overlap without end, so neither would pass by itself.
const unmarkedFor = 10 * time.Second

// markedReply is for a request that yields.
var markedReply = (&wire.StepReply{Outcome: wire.StepMarked}).Append(nil)

func (q *request) is(kind wire.StepKind) bool { return q.step != nil && q.step.Kind == kind }

// opens reports whether a step may be the first of its batch in a shard.
func opens(s *wire.Step) bool { return s.Kind.Locks() || s.Kind == wire.Mark }

func (l *Leader) refusesMark(s *wire.Step) bool {
	if l.tip.Txns.Marks().Jam(s.Tags) {
		l.locked.unmarkedUntil = l.front.now + unmarkedFor
	}
	return l.front.now < l.locked.unmarkedUntil
}

// hearPosition lets the steps go on that have waited to learn a mark's position.
func (l *Leader) hearPosition(s *wire.Step) {
	if l.locked.marks.Hear(l.tip.Txns, s) {
		l.locked.stir()
		l.shard.group.Touch()
	}
}

// awaitsTurn reports whether a step must wait for earlier marks. Its gateway is still there, so its own mark gets a new patience.
func (l *Leader) awaitsTurn(q *request) bool {
	if !l.locked.marks.Holds(l.tip.Txns, q.step) {
		return false
	}
	if !q.isErrand() && q.wait == nil {
		l.restartPatience(q.step.ID)
	}
	return true
}

// meetsMarks reports whether an evaluated request is kept from taking effect by marks. It then waits, or is told to give way.
func (l *Leader) meetsMarks(q *request, call *eval.Call) bool {
	switch {
	case q.step != nil:
		if !q.step.Kind.Locks() || !l.tip.Txns.Bars(q.step, call.Used.Tags) {
			return false
		}
	case len(l.tip.Txns.Marks()) == 0 || q.glances:
		return false
	case q.Yields:
		if !l.tip.Txns.Marks().Meet(call.Used) {
			return false
		}
	case !l.locked.marks.Delays(l.tip.Txns, call.Used, q.arrival()):
		return false
	}
	call.Tx.Rollback(0)
	l.giveWayToMarks(q, call.Used)
	return true
}

func (q *request) arrival() txns.Arrival {
	if q.wait == nil {
		return txns.Arrival{}
	}
	return q.wait.arrival
}

// giveWayToMarks has a request wait, unless it yields. A write's refusal is logged, so that no earlier attempt at it can follow.
func (l *Leader) giveWayToMarks(q *request, used eval.Use) {
	if !q.Yields && (q.step != nil || used.Atomic()) {
		l.locked.unmarkedUntil = l.front.now + unmarkedFor
	}
	switch {
	case q.step != nil && !q.Yields:
		l.endStepWith(q, &txns.Ruling{Outcome: wire.StepConflict}, nil)
	case q.step != nil:
		l.endStepWith(q, &txns.Ruling{Outcome: wire.StepMarked}, nil)
	case q.Yields && q.Write:
		l.openBatch(l.shard.time())
		l.recordReply(q, markedReply, markedReply)
	case q.Yields:
		l.answer(q, markedReply, 0)
	default:
		q.beginWait()
		q.wait.arrival = l.locked.marks.Arrive(q.wait.arrival)
		q.wait.used = eval.Use{Tags: slices.Clone(used.Tags), WholeShard: used.WholeShard}
		l.queueOrYield(q, nil, true)
	}
}

// finishMark logs a Mark, whose body has been rehearsed unless the call is nil. The mark also covers any other tag that this has used.
func (l *Leader) finishMark(q *request, call *eval.Call, reply []byte) {
	tags := q.step.Tags
	if call != nil {
		if l.takesBack(q, call, nil) {
			return
		}
		call.Tx.Rollback(0)
		l.shard.logPanic(call)
		tags = slices.Concat(tags, call.Used.Tags)
	}
	slices.Sort(tags)
	tags = slices.Clip(slices.Compact(tags))
	row := l.tip.Txns.UnmarkedLock(tags)
	if row != nil {
		l.queueOrYield(q, row, true)
		return
	}
	ruling := l.rule(q)
	if ruling.Log != nil {
		ruling.Rehearsed(tags)
	}
	l.endStepWith(q, &ruling, reply)
}

// finishRun makes the changes of a Run. It cannot be refused now: its mark has claimed the space, and its other shares may have run.
func (l *Leader) finishRun(q *request, call *eval.Call, reply []byte) {
	ruling := l.rule(q)
	ruling.Ran(reply)
	l.addChanges(call)
	l.lookouts.note(&call.Tx)
	q.written = call.Tx.Size()
	l.endStepWith(q, &ruling, reply)
}

// sendTentative gives a gateway the reply to a run whose entry is about to leave. The log has only its digest, which
// spares five replicas the values that were read. If this leader then fails, the next says whether the reply holds.
func (l *Leader) sendTentative(q *request, reply []byte) {
	l.front.sendReply(q.sender, &wire.Reply{Seq: q.Seq, Attempt: q.Attempt, Trail: q.Trail, Status: wire.Tentative, Body: reply})
}

// noteMarkStep follows a step that has been logged. Was is what the shard had under its id.
func (l *Leader) noteMarkStep(s *wire.Step, was *txns.Txn) {
	switch {
	case s.Kind == wire.Mark:
		l.locked.marks.Add(s.ID)
	case was.Marked() && !l.tip.Txns.Get(s.ID).Marked():
		l.locked.marks.Remove(s.ID)
	case s.Kind == wire.Draw:
		for _, number := range s.Keys {
			l.restartPatience(wire.TxnID{Session: s.ID.Session, Number: number})
		}
	}
}
