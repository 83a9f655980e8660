package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/reads"
)

// askAllAfter is how long a round waits for the first followers asked, in a cell that is well.
const askAllAfter = 3 * time.Millisecond

// readIndex is a leader's state for its own reads. It holds no lease: a read is answered
// only after a quorum has confirmed the term in a round begun after it arrived.
type readIndex struct {
	rounds reads.Rounds[request]
	// lastAsked is when a round was last sent, and askedAll whether to everyone.
	lastAsked time.Duration
	askedAll  bool
	// asked lists the other voters by position, in the order in which to ask them.
	asked []int
}

func (l *leader) read(q *request) {
	l.account.requests++
	l.r.host.retain(q)
	if l.rounds.Len() == 0 {
		l.lastAsked, l.askedAll = l.r.now(), false // here, since a tick may come before its round begins
	}
	l.rounds.Add(*q)
	l.r.touch()
	l.r.wake()
}

// startRound asks just enough followers to confirm the reads of this step.
func (l *leader) startRound() {
	if !l.rounds.Due() {
		return
	}
	l.rounds.Begin()
	enough := l.confirmedBy(l.rounds.Latest())
	if l.config().Quorum(enough) {
		l.answerConfirmed()
		return
	}
	for _, i := range l.askingOrder() {
		if f := &l.followers[i]; f.able() && !l.config().Quorum(enough) {
			l.send(f, wire.ReadIndex, l.rounds.Latest())
			if !f.peer.Suspect(l.r.now()) {
				enough = enough.With(i)
			}
		}
	}
}

// askingOrder prefers machines that are staying, then the leader's zone. The
// rest of the order is the same for all shards, so that their rounds share frames.
func (l *leader) askingOrder() []int {
	if l.asked != nil {
		return l.asked
	}
	self := l.r.host.self()
	for i, m := range l.config().Members {
		if m.Role != cluster.Learner && m.ID != l.r.ID() && l.followers[i].peer != nil {
			l.asked = append(l.asked, i)
		}
	}
	slices.SortFunc(l.asked, func(i, j int) int {
		a, b := l.followers[i].peer, l.followers[j].peer
		return cmp.Or(falseFirst(a.Leaving(), b.Leaving()), falseFirst(a.Zone != self.Zone, b.Zone != self.Zone), cmp.Compare(a.ID-self.ID, b.ID-self.ID))
	})
	return l.asked
}

func falseFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}

func (l *leader) confirmedBy(round uint64) cluster.MemberSet {
	return l.members(func(f *follower) bool { return f.confirmed >= round || (f.id == l.r.ID() && l.r.doubt == 0) })
}

func (l *leader) onConfirmed(f *follower, round uint64) {
	if round > f.confirmed && round <= l.rounds.Latest() {
		f.confirmed = round
		l.concludeMuster()
		l.answerConfirmed()
	}
}

func (l *leader) answerConfirmed() {
	l.rounds.Release(func(round uint64) bool { return l.config().Quorum(l.confirmedBy(round)) }, func(q request) {
		l.lastAsked, l.askedAll = l.r.now(), false
		l.r.host.release(&q)
		l.evaluateRead(&q, l.r.host.expiry)
	})
}

// evaluateRead answers a confirmed read from the applied rows, which hold every
// write that any leader has acknowledged.
func (l *leader) evaluateRead(q *request, now cluster.Millis) {
	if wire.IsStep(q.Body) {
		l.answerCut(q)
		return
	}
	t, call := readTask{leader: l, request: *q, now: now}, l.r.host.inlineCall()
	t.look(call)
	call.Tx.Begin(rows.Overlay{Base: &l.r.recent})
	t.evaluate(l.r.host.Evaluator, call)
	t.conclude(call)
}

// readTask is a confirmed read.
type readTask struct {
	leader *leader
	request
	now cluster.Millis
	// logTime and lastWrite are those of the rows that it sees.
	logTime   cluster.Millis
	lastWrite uint64
	reply     []byte
}

func (t *readTask) look(call *eval.Call) {
	applied := &t.leader.r.state.Ledger
	t.leader.r.prepareCall(call, applied, t.now)
	t.logTime, t.lastWrite = applied.Time, t.leader.lastWrite
}

func (t *readTask) prepare(call *eval.Call) ([]*rows.Layer, bool) {
	if r := t.leader.r; r.now()-t.arrived >= waitFor {
		r.host.release(&t.request)
		r.refuse(&t.request, wire.Busy)
		return nil, false
	}
	t.look(call)
	return nil, true
}

func (t *readTask) evaluate(e eval.Evaluator, call *eval.Call) { t.reply = e.Evaluate(call, t.Body) }

func (t *readTask) finish(call *eval.Call) {
	t.leader.r.host.release(&t.request)
	t.conclude(call)
	t.leader.answerSaved() // the log may have passed an expiry meanwhile
}

func (t *readTask) fail() {
	t.leader.r.host.release(&t.request)
	t.leader.r.refuse(&t.request, wire.Busy)
}

func (t *readTask) cancel() {
	t.leader.r.host.release(&t.request)
	t.leader.r.hold(&t.request)
}

func (t *readTask) conclude(call *eval.Call) {
	switch l, q := t.leader, &t.request; {
	case call.Blocked != nil:
		l.block(q, call.Blocked)
	case call.Unfinished:
		l.r.host.retain(q)
		l.r.offload(&l.jobs, &readTask{leader: l, request: *q, now: t.now}, call.Needs)
	case call.Expired <= t.logTime:
		l.r.logPanic(call)
		l.answerOnceSaved(q, t.reply, t.lastWrite)
	case l.transfer.pausing():
		l.r.hold(q)
	case l.claimed.holdsBack(call.Expired):
		l.awaitClaim(q)
	default:
		// Until the log has passed the expiry, a leader with a slower clock could
		// bring the key back, and so could a write already proposed.
		if l.tip.Time < call.Expired {
			l.openBatch(l.claimed.loggedTime(call))
		}
		l.wait(waiter{request: *q, until: l.end(), again: true})
	}
}

// tickReads asks everyone once a round is overdue, and gives up on old reads.
func (l *leader) tickReads() {
	now := l.r.now()
	for l.rounds.Len() > 0 && now-l.rounds.Oldest().arrived >= waitFor {
		q := l.rounds.Pop()
		l.r.host.release(&q)
		l.r.refuse(&q, wire.Unsafe)
	}
	if l.rounds.Len() == 0 || now-l.lastAsked < l.r.host.lateAfter(askAllAfter) || (l.askedAll && now-l.lastAsked < l.r.suspicionTimeout()/3) {
		return
	}
	for n, i := range l.askingOrder() {
		if f := &l.followers[i]; f.present() && f.confirmed < l.rounds.Latest() {
			l.send(f, wire.ReadIndex, l.rounds.Latest())
			if l.askedAll || n < cluster.ReplicationFactor/2 {
				l.r.host.Roster.Check(f.peer.ID)
			}
		}
	}
	l.lastAsked, l.askedAll = now, true
}
