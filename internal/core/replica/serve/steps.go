package serve

import (
	"cmp"
	"math"
	"slices"

	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
	"github.com/spotkv/spotkv/internal/core/replica/txns"
)

// A step of a transaction takes the path of any write. Package txns says what to evaluate for
// it, what to log and what to answer, and is asked again whenever the step has had to wait.

// keptPrepareBytes bounds a prepare's reply that goes in the log. If a larger one is lost, the gateway begins another attempt.
// That is not open to it after a try that takes effect at once.
const keptPrepareBytes = 512

func (l *Leader) rule(q *request) txns.Ruling { return l.tip.Txns.Rule(l.shard.id, q.step) }

// settlesWhileSealed reports whether a request is an errand that a sealed shard may take on the way to a commit. All that the
// transaction needs is saved already, and the other shards keep their records until this one's is too.
func (l *Leader) settlesWhileSealed(q *request) bool {
	return q.isErrand() && slices.Contains([]wire.StepKind{wire.Commit, wire.Show, wire.Probe, wire.Vouch}, q.step.Kind) && l.tip.Txns.Get(q.step.ID).Prepared()
}

// admitsStep reports whether a step has something to evaluate, and otherwise ends or holds it.
func (l *Leader) admitsStep(q *request) bool {
	if q.step.Cut > l.tip.Txns.Cut() {
		l.logStep(&wire.Step{Kind: wire.Announce, Cut: q.step.Cut})
		l.ProposeBatch() // a backup takes the shard as it is between two entries
	}
	if !q.ridden {
		l.makeWay(q)
	}
	switch ruling := l.rule(q); {
	case q.step.Kind.Locks() && l.closing(), l.dividing.bars(q.step):
		l.shard.hold(q)
	case ruling.Log != nil && l.locked.turns.Bars(q.step) && !l.tip.Txns.Get(q.step.ID).Prepared():
		l.queueOrYield(q, nil, false)
	case ruling.Log != nil && l.locked.turns.Holds(q.step):
		l.queueOrYield(q, nil, true)
	case len(ruling.Evaluate) > 0:
		return true
	default:
		l.endStepWith(q, &ruling, nil)
	}
	return false
}

// makeWay takes a step's riders, and lets those that waited for their locks go first.
func (l *Leader) makeWay(q *request) {
	q.ridden = true
	for i := range q.riders {
		l.takeRider(&q.riders[i])
	}
	if q.step.Kind.Locks() {
		if l.locked.turns.Take(q.step, l.front.now) {
			l.locked.stir()
		}
		l.resumeLocked()
	}
}

func (l *Leader) takeRider(step *wire.Step) {
	if l.tip.Txns.Awaits(*step) {
		rider := l.ownRequest(step)
		rider.rides = true
		l.write(rider)
	}
}

// enqueue answers an Enqueue, or has it wait. Nothing rests on the answer, so the term need not be confirmed.
func (l *Leader) enqueue(q *request) {
	if unwanted := len(l.batch) == l.hinted; !q.ridden {
		if l.makeWay(q); unwanted && len(l.watches.all)+len(l.tip.Outbox.after(l.forwarding.received)) == 0 {
			l.hinted = len(l.batch)
		}
	}
	if l.shard.group.Doze(); l.locked.turns.Take(q.step, l.front.now) {
		l.locked.stir()
		l.shard.group.Touch()
	}
	if l.locked.turns.Holds(q.step) && l.front.now-q.arrived < wire.TurnWait {
		l.queueOrYield(q, nil, true)
	} else {
		l.answer(q, l.locked.turns.Reply(q.step), 0)
	}
}

// finishStep takes a step that has just been evaluated. Only a prepare can be refused now: it has claimed the space for its commit.
func (l *Leader) finishStep(q *request, call *eval.Call, reply []byte) {
	ruling := l.rule(q)
	if !q.step.Kind.Locks() {
		l.addChanges(call)
		l.staging.Note(ruling.Evaluate, call.Tx.Changes())
		q.written = call.Tx.Size()
		l.endStepWith(q, &ruling, nil)
		return
	}
	if ruling.Evaluated(call.Prepared); call.Prepared != nil {
		if row := l.locked.awaitedBefore(cmp.Or(q.step.Ticket, math.MaxUint64), call.Prepared.Locks); row != nil {
			l.queueOrYield(q, row, q.step.Alone)
			return
		}
		q.written = txns.LoggedBytes(call.Prepared.Locks, call.Prepared.Commit)
	}
	if !l.takesBack(q, call, reply) {
		l.openBatch(call.Now)
		l.endStepWith(q, &ruling, reply)
		if q.ownEnd != nil { // only now, so that a repeat of the try always finds its reply
			l.takeRider(q.ownEnd)
		}
	}
}

// endStepWith logs a step as ruled, and has it answered.
func (l *Leader) endStepWith(q *request, ruling *txns.Ruling, evaluated []byte) {
	if ruling.Log != nil {
		l.logStep(ruling.Log)
	}
	if l.locked.turns.Note(q.step.ID, l.tip.Txns.Get(q.step.ID).Prepared(), l.front.now) {
		l.locked.stir()
		l.shard.group.Touch()
	}
	if q.isErrand() {
		if l.shard.group.Config().Parked() && (q.step.Kind == wire.Commit || l.tip.Txns.Get(q.step.ID).Vouched()) {
			ruling.Answer = nil // its sender repeats it, and may forget only what three pools hold
		}
		if !q.rides {
			l.answerOnceSaved(q, l.encodeAnswer(ruling), l.End())
		}
		l.proposeIfFull()
		return
	}
	l.openBatch(l.shard.time())
	reply := l.tip.Txns.Reply(ruling.Outcome, q.riders, l.front.time+l.front.lead, evaluated)
	kept := reply
	if len(evaluated) > keptPrepareBytes && ruling.Outcome == wire.StepDone && q.ownEnd == nil {
		kept = l.tip.Txns.Reply(wire.StepRepeated, q.riders, l.front.time+l.front.lead, nil)
	}
	l.recordReply(q, reply, kept)
}

func (l *Leader) logStep(s *wire.Step) {
	l.openBatch(l.shard.time())
	l.batch = entry.AppendStep(l.batch, s)
	was := l.tip.Txns.Get(s.ID)
	l.tip.Txns = l.tip.Txns.Apply(s, l.last+1)
	l.noteLocks(s.Locks)
	l.noteStep(s, was)
	if was.Prepared() && !l.tip.Txns.Get(s.ID).Prepared() {
		l.staging.End()
	}
	if s.Kind.Locks() || (was != nil && !l.tip.Txns.Get(s.ID).Is(was.Kind)) {
		l.restartPatience(s.ID)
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
