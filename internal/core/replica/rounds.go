package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// askAllAfter is how long a round waits for the first followers asked, in a cell that is well.
const askAllAfter = 3 * time.Millisecond

// readIndex is a leader's rounds, in which a quorum confirms its term. They are numbered from 1, and never reused in a term.
type readIndex struct {
	// round is the last that was begun.
	round uint64
	// lastAsked is when a round was last sent, and askedAll whether to everyone.
	lastAsked time.Duration
	askedAll  bool
	// asked lists the other voters by position, in the order in which to ask them.
	asked []int
}

func (o office) NextRound() uint64 {
	l := o.l
	if l.serving.AwaitedRound() == 0 {
		l.lastAsked, l.askedAll = l.r.now(), false // here, since a tick may come before its round begins
	}
	l.r.touch()
	l.r.wake()
	return l.round + 1
}

// startRound asks just enough followers to confirm the reads of this step.
func (l *leader) startRound() {
	if l.serving.AwaitedRound() <= l.round {
		return
	}
	l.round++
	enough := l.confirmedBy(l.round)
	if l.config().Quorum(enough) {
		l.answerConfirmed()
		return
	}
	for _, i := range l.askingOrder() {
		if f := &l.followers[i]; f.able() && !l.config().Quorum(enough) {
			l.send(f, wire.ReadIndex, l.round)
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
	if round > f.confirmed && round <= l.round {
		f.confirmed = round
		l.concludeMuster()
		l.answerConfirmed()
	}
}

func (l *leader) answerConfirmed() {
	l.serving.Confirmed(func(round uint64) bool {
		if round > l.round || !l.config().Quorum(l.confirmedBy(round)) {
			return false
		}
		l.lastAsked, l.askedAll = l.r.now(), false
		return true
	})
}

// tickReads asks everyone once a round is overdue.
func (l *leader) tickReads() {
	now := l.r.now()
	if l.serving.AwaitedRound() == 0 || now-l.lastAsked < l.r.host.lateAfter(askAllAfter) || (l.askedAll && now-l.lastAsked < l.r.suspicionTimeout()/3) {
		return
	}
	for n, i := range l.askingOrder() {
		if f := &l.followers[i]; f.present() && f.confirmed < l.round {
			l.send(f, wire.ReadIndex, l.round)
			if l.askedAll || n < cluster.ReplicationFactor/2 {
				l.r.host.Roster.Check(f.peer.ID)
			}
		}
	}
	l.lastAsked, l.askedAll = now, true
}
