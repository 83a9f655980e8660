package serve

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/txns"
)

// Leaders finish the transactions that their gateways have left open, by sending each other
// errands. Those may be lost, so a leader repeats its own until the transaction is gone.

const (
	// An errand is repeated after an eighth of the time for which the transaction has been overdue, within these bounds.
	leastErrandPause, mostErrandPause = 50 * time.Millisecond, 2 * time.Second
	// settleBeforeParking is how long parking waits for the shard's locks to end.
	settleBeforeParking = 300 * time.Millisecond
)

// settling is a leader's watch on its open transactions.
type settling struct {
	timers map[wire.TxnID]*settleTimer
	// closingSince is when it stopped taking prepares in order to park, or zero.
	closingSince time.Duration
}

// settleTimer says when a transaction's patience is over, and when its next errands are to go.
type settleTimer struct {
	overdue, next time.Duration
	// index is an entry that has its last step, or is after it.
	index uint64
}

// inheritTransactions counts each one's age against its patience, or every change of leaders would begin that
// again. A quarter is always left, for its gateway to find this leader.
func (l *Leader) inheritTransactions() {
	for _, txn := range l.tip.Txns.All() {
		l.restartPatience(txn.ID)
		age := (l.front.time + l.front.lead).Sub(cluster.Millis(txn.Birth))
		t, spent := l.settling.timers[txn.ID], min(max(age, 0), txn.Patience*3/4)
		t.overdue, t.next = t.overdue-spent, t.next-spent
	}
}

// restartPatience follows a step that has opened, moved on or ended a transaction.
func (l *Leader) restartPatience(id wire.TxnID) {
	s, txn := &l.settling, l.tip.Txns.Get(id)
	if txn == nil {
		delete(s.timers, id)
		return
	}
	if s.timers == nil {
		s.timers = map[wire.TxnID]*settleTimer{}
	}
	s.timers[id] = &settleTimer{l.front.now + txn.Patience, l.front.now + txn.Patience, l.End()}
	l.shard.group.Doze()
}

func (l *Leader) settleOverdue() {
	f := l.front
	if len(l.settling.timers) == 0 {
		return
	}
	for _, txn := range l.tip.Txns.All() {
		// A commit record that is not saved may yet be lost, and the transaction aborted.
		if t := l.settling.timers[txn.ID]; f.now >= t.next && l.saved >= t.index {
			t.next = f.now + min(max((f.now-t.overdue)/8, leastErrandPause), mostErrandPause)
			f.errands = append(f.errands, l.tip.Txns.Settle(l.shard.id, txn, false, l.shard.group.Config().Parked())...)
		}
	}
}

// SettledForParking stops new prepares and hurries the others' end. It reports whether parking may go ahead.
func (l *Leader) SettledForParking() bool {
	f := l.front
	if l.tip.Txns.Locks() == nil || l.shard.group.Config().Parked() {
		return true
	}
	if !l.closing() {
		l.settling.closingSince = f.now
	}
	if f.now-l.settling.closingSince >= settleBeforeParking {
		return true
	}
	for _, txn := range l.tip.Txns.All() {
		if t := l.settling.timers[txn.ID]; txn.Prepared() && (t.overdue > l.settling.closingSince || f.now >= t.next) {
			t.overdue, t.next = l.settling.closingSince, f.now+leastErrandPause
			f.errands = append(f.errands, l.tip.Txns.Settle(l.shard.id, txn, true, false)...)
		}
	}
	return false
}

// closing reports whether the leader is settling its locks in order to park. That lapses if parking is called off.
func (l *Leader) closing() bool {
	since := l.settling.closingSince
	return since != 0 && l.front.now-since < settleBeforeParking+2*LazyInterval
}

// Errands returns those that this node's leaders have sent since it was last called, for the node to pass on.
func (f *Front) Errands() []wire.Errand {
	errands := f.errands
	f.errands = nil
	return errands
}

// TakeErrand carries an errand out if this node leads its shard. Otherwise it returns the leader, if it knows one.
func (f *Front) TakeErrand(e *wire.Errand) (taken bool, leader cluster.NodeID) {
	s := f.host.Shard(e.To)
	if s == nil {
		return f.revive(e.To)
	}
	l, step := s.leader, wire.DecodeStep(e.Step)
	if l == nil {
		return false, s.group.LiveLeader()
	}
	if l.tip != nil && e.Delivery != nil {
		l.forwarding.take(e.Delivery)
	}
	if l.tip == nil || step == nil || !f.Memory.Waiting.Admits(f.room.waiting, len(e.Step)) {
		return true, 0
	}
	if t := l.settling.timers[step.ID]; t != nil && step.Kind == wire.Abort {
		t.next = f.now // a Try cannot just be aborted, but its probes need not wait
	}
	q := l.ownRequest(step)
	if ruling := l.rule(q); ruling.Log == nil {
		l.endStepWith(q, &ruling, nil) // which a shard that takes no writes can do too
	} else if l.dropsWhileParked(ruling.Log) {
		l.admitsStep(q) // which ends it, having nothing to evaluate
	} else {
		l.write(q)
	}
	return true, 0
}

// ownRequest returns a request for a step that no gateway waits for.
func (l *Leader) ownRequest(step *wire.Step) *request {
	return &request{Request: wire.Request{Shard: l.shard.id, Write: true, Deadline: l.shardTime().Add(WaitFor)}, arrived: l.front.now, step: step, hadTurn: true}
}

// dropsWhileParked reports whether a parked shard may log a step. One that only drops a transaction acknowledges
// no write, and without it a dead gateway's locks would stay, in other shards too, until this one had three voters again.
func (l *Leader) dropsWhileParked(s *wire.Step) bool {
	return s.Kind.Drops() && l.shard.group.Config().Sealed && l.shard.group.Config().Parked() && !l.office.Parking() && !l.office.HandingOver()
}

func (q *request) isErrand() bool { return q.step != nil && q.from == 0 }

// encodeAnswer returns the errand that answers one, in the form of a reply that can wait to be saved.
func (l *Leader) encodeAnswer(ruling *txns.Ruling) []byte {
	if ruling.Answer == nil {
		return nil
	}
	ruling.Answer.Cut = l.tip.Txns.Cut()
	return ruling.Answer.Append(codec.AppendUints(nil, uint64(ruling.AnswerTo)))
}

// answerErrand sends what encodeAnswer made. A refusal is dropped.
func (f *Front) answerErrand(reply *wire.Reply) {
	if r := codec.NewReader(reply.Body); reply.Status == wire.OK && r.More() {
		f.errands = append(f.errands, wire.Errand{To: cluster.ShardID(r.Uint()), Step: r.Take(uint64(r.Len()))})
	}
}
