package replica

import (
	"cmp"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// A leader can move its shard only to a machine that it hears. So a machine that hears none but doomed ones says in its
// record when the last of those ends. A doomed follower that hears a later one is the shard's carrier for the last
// leadTime of its notice: the leader takes no writes, and the carrier salvages the shard to where the leader cannot reach.
// Both go by the same two records. The log stands still, so it is copied once, and has every acknowledged write.

// announceReach keeps this machine's Reach current.
func announceReach(h *Host) {
	var last cluster.Millis
	if h.self().Doomed() && h.Format >= cluster.Format6 {
		for _, p := range h.Roster.Peers() {
			if !p.Silent() {
				last = max(last, p.Horizon())
			}
		}
	}
	if last >= cluster.Someday {
		last = 0
	}
	if h.self().Reach == 0 {
		h.confinedAt = h.now
	}
	if last != h.self().Reach {
		h.Roster.Announce(func(m *cluster.Machine) { m.Reach = last })
	}
}

// outOfReach returns the horizon beyond which a leader's machine hears none. One that is taken moments later is no gain.
func outOfReach(leader *roster.Peer) cluster.Millis { return leader.Reach.Add(parkAhead) }

// carries reports whether a follower's machine is the carrier for a leader's.
func carries(h *Host, follower, leader *roster.Peer) bool {
	return leader != nil && leader.Reach != 0 && cmp.Or(follower.Reach, cluster.Never) > outOfReach(leader) && h.takenWithin(follower, leadTime)
}

// isCarrier reports whether a replica is one.
func isCarrier(r *Replica) bool {
	return r.leader == nil && carries(r.host, r.host.self(), r.host.Roster.Get(r.liveLeader()))
}

// hasCarrier reports whether this machine's leaders must leave their logs as they are. That outlasts the carrier and its
// membership, or later writes would die. But the record of one that went before this machine was confined says nothing.
func hasCarrier(h *Host) bool {
	return h.self().Reach != 0 && slices.ContainsFunc(h.Roster.Peers(), func(p *roster.Peer) bool {
		return carries(h, p, h.self()) && (!p.Silent() || p.SilentSince > h.confinedAt+strayAfter)
	})
}
