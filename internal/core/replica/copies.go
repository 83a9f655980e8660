package replica

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/membership"
)

// FetchInterval is how often a leader repeats that it wants a copy made.
const FetchInterval = 300 * time.Millisecond

// needCopy notes that the log alone cannot bring a follower up to date.
func (l *leader) needCopy(f *follower) {
	if f.copyFrom == 0 {
		f.copyFrom, f.keepFrom, f.ordered = l.r.Applied(), l.r.log.prevIndex, 0
		if kept := l.r.log.keepFrom; kept != 0 && f.match == 0 {
			// To ask for a newer copy than the last leader did would have it made twice.
			f.copyFrom = min(f.copyFrom, max(kept, f.keepFrom))
		}
	}
	l.reconsider()
}

// awaitsCopy reports whether a voter is getting a copy that can be made without
// a further commit. A leader may need that voter for its very first commit.
func (l *leader) awaitsCopy() bool {
	return l.config().Voting()&l.members(func(f *follower) bool { return f.present() && f.copyFrom != 0 && f.match <= l.r.Applied() }) != 0
}

// orderCopies tells the followers that need a copy to fetch one.
func (l *leader) orderCopies() {
	wanting := l.members(func(f *follower) bool { return f.copyFrom != 0 && !f.peer.Silent() })
	// A leader whose members have all moved on must not bring them back.
	if wanting == 0 || !l.config().Quorum(l.members((*follower).present)) {
		return
	}
	order := wire.Fetch{Shard: l.r.shard, Leader: l.r.ID(), Bytes: l.r.state.Ledger.Bytes}
	var sound cluster.MemberSet
	for i := range l.followers {
		f := &l.followers[i]
		if !f.present() || f.copyFrom != 0 {
			continue
		}
		if f.id != l.r.ID() && f.told < min(f.match, l.r.Applied()) {
			l.send(f, wire.Committed, 0) // or its copy would be too old
		}
		order.Sources = append(order.Sources, f.peer.ID)
		if !f.peer.Leaving() {
			sound = sound.With(i)
		} else if l.config().Members[i].Role != cluster.Learner {
			order.Urgency.Deadline = cluster.Earliest(order.Urgency.Deadline, f.peer.Deadline)
		}
	}
	for i := range l.followers {
		f := &l.followers[i]
		if !wanting.Has(i) {
			continue
		}
		if f.ordered == 0 || l.r.now()-f.ordered >= FetchInterval {
			f.ordered = l.r.now()
			own := order
			own.Urgency.Safe = membership.CountSafe(l.config(), sound).Copies()
			if l.lacksSpace() {
				own.Urgency.Safe = min(own.Urgency.Safe, cluster.ReplicationFactor-1) // writes wait for it, so it is a repair
			}
			own.Replica, own.MinIndex = f.id, max(f.copyFrom, f.match, l.r.log.prevIndex)
			l.r.host.Out.Control(f.peer.Contact(), &own)
		}
		if !f.peer.Leaving() {
			sound = sound.With(i)
		}
	}
}
