package replica

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/membership"
)

// awaitsSnapshot reports whether a voter is getting a snapshot that can be made without
// a further commit. A leader may need that voter for its very first commit.
func (l *leader) awaitsSnapshot() bool {
	return l.config().Voting()&l.members(func(f *follower) bool { return f.Present() && f.Move.Fetching() && f.Match <= l.r.Applied() }) != 0
}

// orderSnapshots tells the followers that need a snapshot to fetch one.
func (l *leader) orderSnapshots() {
	wanting := l.members(func(f *follower) bool { return f.Move.Fetching() && !f.Peer.Silent() })
	// A leader whose members have all moved on must not bring them back.
	if wanting == 0 || !l.config().Quorum(l.members((*follower).Present)) {
		return
	}
	order := wire.Fetch{Shard: l.r.shard, Depth: l.config().Depth, Leader: l.r.ID(), Bytes: l.r.StoredBytes(), Skipped: l.config().Skipped}
	var sound cluster.MemberSet
	var horizons []cluster.Millis
	count := func(i int) {
		if m, p := &l.config().Members[i], l.replication.Followers[i].Peer; !p.Failing() {
			sound = sound.With(i)
		} else if !m.Retired && !m.Standby {
			horizons = append(horizons, p.Horizon())
		}
	}
	standby := l.config().Select(func(m *cluster.Member) bool { return m.Standby })
	for i := range l.replication.Followers {
		f := &l.replication.Followers[i]
		if !f.Present() || f.Move.Fetching() {
			continue
		}
		if f.ID != l.r.ID() && f.SentCommit() < min(f.Match, l.r.Applied()) {
			l.replication.Send(f, wire.Committed, 0) // or its snapshot would be too old
		}
		order.Sources = append(order.Sources, f.Peer.ID)
		count(i)
	}
	if l.replication.FillsLink(l.r.host.Serving.Unsaved()) && len(order.Sources) >= cluster.ReplicationFactor {
		order.Sources = slices.DeleteFunc(order.Sources, func(id cluster.NodeID) bool { return id == l.r.host.self().ID })
	}
	for i := range l.replication.Followers {
		f := &l.replication.Followers[i]
		if !wanting.Has(i) {
			continue
		}
		if f.Move.TakeOrder(l.r.now()) {
			own := order
			own.Urgency = wire.UrgencyOf(membership.CountSafe(l.config(), sound&^standby).Copies(), horizons)
			if l.lacksSpace() && !standby.Has(i) {
				own.Urgency.Safe = min(own.Urgency.Safe, cluster.ReplicationFactor-1) // writes wait for it, so it is a repair
			}
			own.Replica, own.MinIndex = f.ID, max(f.Move.Least(), f.Match, l.r.log.prevIndex)
			if l.rescue.AwaitedCopies().Has(i) {
				own.Applied = l.r.Applied()
			}
			l.r.host.Out.Control(f.Peer.Contact(), &own)
		}
		count(i)
	}
}
