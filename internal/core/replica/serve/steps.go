package serve

import (
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
	"github.com/spotkv/spotkv/internal/core/replica/txns"
)

// A step of a transaction takes the path of any write. Package txns says what to evaluate for
// it, what to log and what to answer, and is asked again whenever the step has had to wait.

// keptPrepareBytes bounds a prepare's reply that goes in the log. If a larger one is lost, the gateway begins another attempt.
const keptPrepareBytes = 512

func (l *Leader) rule(q *request) txns.Ruling { return l.tip.Txns.Rule(l.shard.id, q.step) }

// commitsPrepared reports whether a request is a home's errand to commit a transaction that has locks here. A sealed
// shard may apply that, since the prepare and the decision are both saved, and the home keeps its record until it is answered.
func (l *Leader) commitsPrepared(q *request) bool {
	return q.isErrand() && q.step.Kind == wire.Commit && l.tip.Txns.Get(q.step.ID).Prepared()
}

// admitsStep reports whether a step has something to evaluate, and otherwise ends or holds it.
func (l *Leader) admitsStep(q *request) bool {
	if q.step.Cut > l.tip.Txns.Cut() {
		l.logStep(&wire.Step{Kind: wire.Announce, Cut: q.step.Cut})
		l.ProposeBatch() // a backup takes the shard as it is between two entries
	}
	switch ruling := l.rule(q); {
	case q.step.Kind == wire.Prepare && l.closing():
		l.shard.hold(q)
	case len(ruling.Evaluate) > 0:
		return true
	default:
		l.endStepWith(q, &ruling, nil)
	}
	return false
}

// finishStep takes a step that has just been evaluated. Only a prepare can be refused now: it has claimed the space for its commit.
func (l *Leader) finishStep(q *request, call *eval.Call, reply []byte) {
	ruling := l.rule(q)
	if q.step.Kind != wire.Prepare {
		l.addChanges(call)
		q.written = call.Tx.Size()
		l.endStepWith(q, &ruling, nil)
		return
	}
	if ruling.Evaluated(call.Prepared); call.Prepared != nil {
		if row := l.locked.awaitedBefore(q.step.Rank, call.Prepared.Locks); row != nil {
			l.queueOrYield(q, row, q.step.Alone)
			return
		}
		q.written = len(call.Prepared.Commit)
	}
	if !l.takesBack(q, call, reply) {
		l.openBatch(call.Now)
		l.endStepWith(q, &ruling, reply)
	}
}

// endStepWith logs a step as ruled, and has it answered.
func (l *Leader) endStepWith(q *request, ruling *txns.Ruling, evaluated []byte) {
	if ruling.Log != nil {
		l.logStep(ruling.Log)
	}
	if q.isErrand() {
		if q.step.Kind == wire.Commit && l.shard.group.Config().Parked() {
			ruling.Answer = nil // the home repeats it, and may forget only what three pools hold
		}
		l.answerOnceSaved(q, l.encodeAnswer(ruling), l.End())
		l.proposeIfFull()
		return
	}
	l.openBatch(l.front.time)
	reply := l.tip.Txns.Reply(ruling, l.front.time+l.front.lead, evaluated)
	kept := reply
	if len(evaluated) > keptPrepareBytes && ruling.Outcome == wire.StepDone {
		kept = l.tip.Txns.Reply(&txns.Ruling{Outcome: wire.StepRepeated}, l.front.time+l.front.lead, nil)
	}
	l.recordReply(q, reply, kept)
}

func (l *Leader) logStep(s *wire.Step) {
	l.openBatch(l.front.time)
	l.batch = entry.AppendStep(l.batch, s)
	l.tip.Txns = l.tip.Txns.Apply(s, l.last+1)
	l.noteLocks(s.Locks)
	if s.Kind != wire.Forget {
		l.restartPatience(s.ID)
	} else if l.tip.Txns.Get(s.ID) == nil {
		delete(l.settling.timers, s.ID)
	}
	l.locked.stir()
	l.shard.group.Touch()
}

// answerCut answers a backup's read of the highest cut. Unlike a command on the whole shard, it waits for no lock.
// StepDeclined says that the shard is parked, so that there is no use in telling it of another.
func (l *Leader) answerCut(q *request) {
	reply := wire.StepReply{Outcome: wire.StepDone, Cut: l.shard.ledger.Txns.Cut()}
	if l.shard.group.Config().Parked() {
		reply.Outcome = wire.StepDeclined
	}
	l.answerOnceSaved(q, reply.Append(nil), l.lastWrite)
}
