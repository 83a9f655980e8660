package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// askAllAfter is how long a round waits for the first followers asked.
const askAllAfter = 3 * time.Millisecond

// reads is a leader's state for reading. It holds no lease: a read is answered
// only after a quorum has confirmed the term in a round begun after it arrived.
type reads struct {
	round       uint64
	unconfirmed []read
	// lastAsked is when a round was last sent, and askedAll whether to everyone.
	lastAsked time.Duration
	askedAll  bool
	// asked lists the other voters by position, in the order in which to ask them.
	asked []int
}

type read struct {
	request
	round uint64
}

func (l *leader) read(q *request) {
	l.account.requests++
	l.r.host.retain(q)
	l.unconfirmed = append(l.unconfirmed, read{*q, l.round + 1})
	l.r.touch()
	l.r.wake()
}

func (l *leader) roundDue() bool {
	n := len(l.unconfirmed)
	return n > 0 && l.unconfirmed[n-1].round > l.round
}

// startRound asks just enough followers to confirm the reads of this step.
func (l *leader) startRound() {
	if !l.roundDue() {
		return
	}
	l.round++
	if l.unconfirmed[0].round == l.round {
		l.lastAsked, l.askedAll = l.r.now(), false
	}
	enough := l.confirmedBy(l.round)
	if l.config().Quorum(enough) {
		l.answerConfirmed()
		return
	}
	for _, i := range l.askingOrder() {
		if f := &l.followers[i]; f.able() && !l.config().Quorum(enough) {
			l.send(f, wire.Confirm, l.round)
			if !f.peer.Dubious(l.r.now()) {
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
	if round > f.confirmed && round <= l.round {
		f.confirmed = round
		l.answerConfirmed()
	}
}

func (l *leader) answerConfirmed() {
	confirmed := uint64(0)
	for len(l.unconfirmed) > 0 {
		next := l.unconfirmed[0]
		if next.round != confirmed && (next.round > l.round || !l.config().Quorum(l.confirmedBy(next.round))) {
			return
		}
		confirmed = next.round
		l.lastAsked, l.askedAll = l.r.now(), false
		l.unconfirmed = dropFront(l.unconfirmed, 1)
		l.r.host.release(&next.request)
		l.evaluateRead(&next.request, max(l.r.host.time, l.r.state.Ledger.Time))
	}
}

// evaluateRead answers a confirmed read from the applied rows, which hold every
// write that any leader has acknowledged.
func (l *leader) evaluateRead(q *request, now cluster.Millis) {
	applied := &l.r.state.Ledger
	call := l.r.beginCall(rows.Overlay{Base: &l.r.recent}, applied)
	call.Now = now
	reply := l.r.host.Evaluator.Evaluate(call, q.Body)
	switch {
	case call.Expired <= applied.Time:
		l.answerOnceSaved(q, reply, l.lastWrite)
	case l.handover.pausing():
		l.r.hold(q)
	default:
		// Until the log has passed the expiry, a leader with a slower clock could
		// bring the key back, and so could a write already proposed.
		if l.tip.Time < call.Expired {
			l.openBatch()
		}
		l.wait(waiter{request: *q, until: l.end(), again: true})
	}
}

// tickReads asks everyone once a round is overdue, and gives up on old reads.
func (l *leader) tickReads() {
	now := l.r.now()
	for len(l.unconfirmed) > 0 && now-l.unconfirmed[0].arrived >= waitFor {
		l.r.host.release(&l.unconfirmed[0].request)
		l.r.refuse(&l.unconfirmed[0].request, wire.Unsafe)
		l.unconfirmed = dropFront(l.unconfirmed, 1)
	}
	if len(l.unconfirmed) == 0 || now-l.lastAsked < askAllAfter || (l.askedAll && now-l.lastAsked < l.r.patience()/3) {
		return
	}
	for n, i := range l.askingOrder() {
		if f := &l.followers[i]; f.present() && f.confirmed < l.round {
			l.send(f, wire.Confirm, l.round)
			if l.askedAll || n < cluster.Copies/2 {
				l.r.host.Roster.Check(f.peer.ID)
			}
		}
	}
	l.lastAsked, l.askedAll = now, true
}
