package replica

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/membership"
)

// needSnapshot notes that the log alone cannot bring a follower up to date.
func (l *leader) needSnapshot(f *follower) {
	if !f.move.Fetching() {
		least, earlier := l.r.Applied(), l.r.log.prevIndex
		if kept := l.r.log.keepFrom; kept != 0 && f.match == 0 {
			// To ask for a newer snapshot than the last leader did would have it made twice.
			least = min(least, max(kept, earlier))
		}
		f.move.Fetch(least, earlier)
	}
	l.reconsider()
}

// awaitsSnapshot reports whether a voter is getting a snapshot that can be made without
// a further commit. A leader may need that voter for its very first commit.
func (l *leader) awaitsSnapshot() bool {
	return l.config().Voting()&l.members(func(f *follower) bool { return f.present() && f.move.Fetching() && f.match <= l.r.Applied() }) != 0
}

// orderSnapshots tells the followers that need a snapshot to fetch one.
func (l *leader) orderSnapshots() {
	wanting := l.members(func(f *follower) bool { return f.move.Fetching() && !f.peer.Silent() })
	// A leader whose members have all moved on must not bring them back.
	if wanting == 0 || !l.config().Quorum(l.members((*follower).present)) {
		return
	}
	order := wire.Fetch{Shard: l.r.shard, Depth: l.config().Depth, Leader: l.r.ID(), Bytes: l.r.state.Ledger.Bytes, Skipped: l.config().Skipped}
	var sound cluster.MemberSet
	var horizons []cluster.Millis
	count := func(i int) {
		if m, p := &l.config().Members[i], l.followers[i].peer; !p.Leaving() {
			sound = sound.With(i)
		} else if !m.Retired && !m.Standby {
			horizons = append(horizons, p.Horizon())
		}
	}
	standby := l.config().Select(func(m *cluster.Member) bool { return m.Standby })
	for i := range l.followers {
		f := &l.followers[i]
		if !f.present() || f.move.Fetching() {
			continue
		}
		if f.id != l.r.ID() && f.told < min(f.match, l.r.Applied()) {
			l.send(f, wire.Committed, 0) // or its snapshot would be too old
		}
		order.Sources = append(order.Sources, f.peer.ID)
		count(i)
	}
	if l.queue.fillsLink() && len(order.Sources) >= cluster.ReplicationFactor {
		order.Sources = slices.DeleteFunc(order.Sources, func(id cluster.NodeID) bool { return id == l.r.host.self().ID })
	}
	for i := range l.followers {
		f := &l.followers[i]
		if !wanting.Has(i) {
			continue
		}
		if f.move.TakeOrder(l.r.now()) {
			own := order
			own.Urgency = wire.UrgencyOf(membership.CountSafe(l.config(), sound&^standby).Copies(), horizons)
			if l.lacksSpace() && !standby.Has(i) {
				own.Urgency.Safe = min(own.Urgency.Safe, cluster.ReplicationFactor-1) // writes wait for it, so it is a repair
			}
			own.Replica, own.MinIndex = f.id, max(f.move.Least(), f.match, l.r.log.prevIndex)
			if awaitedCopies(l).Has(i) {
				own.Applied = l.r.Applied()
			}
			l.r.host.Out.Control(f.peer.Contact(), &own)
		}
		count(i)
	}
}
