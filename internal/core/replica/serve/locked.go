package serve

import (
	"bytes"
	"slices"

	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/txns"
)

// A request that meets a transaction's lock waits here, and is then evaluated afresh at the end of
// the log. So does a step whose turn has not come. txns.MayWait keeps them from deadlock.

// lockWait is what a request has waited for so far.
type lockWait struct {
	ticket wire.Ticket
	// rows are those that it has found locked. It goes on when all are free, and no later ticket gets one meanwhile.
	rows [][]byte
	// A request over the whole shard waits for the transactions prepared up to the entry at before. Then it has outwaited them.
	before    uint64
	outwaited bool
	// turn is the last pass that has looked at it, or during which it came.
	turn uint64
}

// lockQueue is a leader's requests that wait for locks.
type lockQueue struct {
	// waiting has those outside transactions first, and then the steps, in the order of their tickets.
	waiting line
	turns   txns.Queue
	// due means that one of them may be able to go on.
	due bool
	// turn counts the passes over them.
	turn uint64
}

func (k *lockQueue) add(r *room, q *request) {
	at := len(k.waiting)
	for at > 0 && goesBefore(q, &k.waiting[at-1]) {
		at--
	}
	q.wait.turn = k.turn
	r.insert(&k.waiting, at, q, locked)
}

func goesBefore(a, b *request) bool {
	if (a.step == nil) != (b.step == nil) {
		return a.step == nil
	}
	return a.wait.ticket < b.wait.ticket
}

// stir notes that the locks or the queue have changed.
func (k *lockQueue) stir() { k.due = len(k.waiting) > 0 }

// awaitedBefore returns one of some sorted rows that a request with a lower ticket waits for, or nil.
func (k *lockQueue) awaitedBefore(ticket wire.Ticket, sorted [][]byte) []byte {
	for i := range k.waiting {
		w := k.waiting[i].wait
		if w.ticket >= ticket {
			continue
		}
		for _, row := range w.rows {
			if _, found := slices.BinarySearchFunc(sorted, row, bytes.Compare); found {
				return row
			}
		}
	}
	return nil
}

// block takes a request whose evaluation has met a lock, which may have ended since.
func (l *Leader) block(q *request, row []byte) {
	holder := l.tip.Txns.Holder(row)
	l.queueOrYield(q, row, !l.mustYield(q) && (holder == nil || txns.MayWait(q.step, q.riders, holder)))
	if holder == nil {
		l.locked.stir()
		l.shard.group.Touch()
	}
}

// mustYield reports whether a row that a step has waited for has gone to a transaction that it may not wait for.
func (l *Leader) mustYield(q *request) bool {
	return q.wait != nil && slices.ContainsFunc(q.wait.rows, func(row []byte) bool {
		holder := l.tip.Txns.Holder(row)
		return holder != nil && !txns.MayWait(q.step, q.riders, holder)
	})
}

// queueOrYield has a request wait for a row or, with nil, for its turn. Or else it tells its transaction to give way.
func (l *Leader) queueOrYield(q *request, row []byte, wait bool) {
	if !wait {
		l.endStepWith(q, &txns.Ruling{Outcome: wire.StepConflict}, nil)
		return
	}
	if q.wait == nil {
		if q.wait = (&lockWait{}); q.step != nil {
			q.wait.ticket = q.step.Ticket
		}
	}
	if w := q.wait; row != nil && bytes.Equal(row, eval.AllLocks) {
		w.before = l.End()
	} else if at, known := slices.BinarySearchFunc(w.rows, row, bytes.Compare); row != nil && !known {
		w.rows = slices.Insert(w.rows, at, row)
		q.latch(row) // which keeps its turn if it then needs a worker
	}
	l.locked.add(l.room, q)
	l.shard.group.Wake()
}

// mayResume reports whether a waiting request is to be evaluated again: to go on, or to give way to a new holder.
func (l *Leader) mayResume(q *request) bool {
	w := q.wait
	free := !slices.ContainsFunc(w.rows, func(row []byte) bool { return l.tip.Txns.Holder(row) != nil })
	if q.step != nil {
		return l.mustYield(q) || (free && !l.locked.turns.Holds(q.step) && (!q.step.Alone || l.locked.awaitedBefore(w.ticket, w.rows) == nil))
	}
	w.outwaited = w.before != 0 && !l.tip.Txns.PreparedBy(w.before)
	return free && (w.before == 0 || w.outwaited)
}

// resumeLocked lets the waiting requests go on in turn, as far as they can.
func (l *Leader) resumeLocked() {
	k := &l.locked
	if !k.due {
		return
	}
	k.due = false
	k.turn++
	for at := 0; at < len(k.waiting); {
		if w := k.waiting[at].wait; w.turn != k.turn && l.mayResume(&k.waiting[at]) {
			if q := l.room.take(&k.waiting, at); q.enqueues() {
				l.enqueue(&q)
			} else {
				l.write(&q)
			}
		} else {
			w.turn, at = k.turn, at+1
		}
	}
}

func (q *request) enqueues() bool { return q.step != nil && !q.Write }

// admitsReadAtEnd is admitsWrite for a read that has met a lock. A quorum has confirmed the term for it already.
func (l *Leader) admitsReadAtEnd(q *request) bool {
	if l.office.HandingOver() {
		l.shard.hold(q)
		return false
	}
	return true
}

// finishReadAtEnd answers such a read once all that it has seen is saved, the time of any expiry too.
func (l *Leader) finishReadAtEnd(q *request, call *eval.Call, reply []byte) {
	if call.Expired > l.tip.Time {
		l.openBatch(l.claimed.loggedTime(call))
	}
	l.shard.logPanic(call)
	awaited := l.awaitedBy(q, call)
	if l.answerOnceSaved(q, reply, awaited); awaited < l.End() {
		l.glanced = l.End()
	}
	l.shard.group.Touch() // an entry of hints may now be waited for
}

// awaitedBy returns the entry that must be saved before a request at the end of the log is answered.
// A glance need not wait for one that has only hints: their trains have committed, so any leader will show the same rows.
// It does if they delete a row, which its check would otherwise take for a later change.
func (l *Leader) awaitedBy(q *request, call *eval.Call) uint64 {
	if q.glances && len(l.batch) == l.hinted && l.tip.deleted <= l.last && call.Expired <= l.shard.ledger.Time {
		return l.last
	}
	return l.End()
}
