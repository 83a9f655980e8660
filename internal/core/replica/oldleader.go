package replica

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// A leader of release 0.8 takes a doomed member with a later deadline for a survivor, and asks for no pledges. Its writers
// can outrun the only copy that stays, and fill that machine's link. But it takes no writes while its shard is carried and no
// member that stays has caught up (carrier.go). So a node with a new copy tells it that the shard is.

// oldLeaderTime is how long before the leader's deadline it begins. That must leave the copy time to end, and to take the lead.
const oldLeaderTime = 2 * leadTime

func restrainOldLeader(h *Host, leader cluster.NodeID, shard cluster.ShardID, from, to cluster.ReplicaID) {
	if p := h.Roster.Get(leader); h.takenWithin(p, oldLeaderTime) && p.Formats.Newest < cluster.Format7 && !h.self().Doomed() && passesForSurvivor(h, p) {
		h.send(leader, &wire.ShardMessage{Kind: wire.Carried, Shard: shard, From: from, To: to, Term: 1}) // any term will do
	}
}

// passesForSurvivor reports whether three machines go so long before a doomed one that release 0.8 counts on it, and hands it the lead.
// Otherwise that release holds its writers back by itself.
func passesForSurvivor(h *Host, p *roster.Peer) bool {
	earlier := 0
	for _, other := range h.Roster.Known() {
		if !other.Silent() && h.deadline(other) < h.deadline(p).Add(-parkAhead) {
			earlier++
		}
	}
	return earlier >= cluster.SavePools
}

// RestrainOrderer takes in any order to fetch.
func RestrainOrderer(h *Host, leader cluster.NodeID, order *wire.Fetch) {
	if order.Replica != cluster.Salvaged {
		restrainOldLeader(h, leader, order.Shard, order.Replica, order.Leader)
	}
}

// restrainSender takes in a leader's entries or heartbeat. Only new copies speak up, of which a machine has few at a time.
func restrainSender(r *Replica, m *wire.ShardMessage) {
	if r.host.Format >= cluster.Format7 {
		return
	}
	if self := r.state.Config.Member(r.ID()); self != nil && self.Role == cluster.Learner && !self.Standby {
		restrainOldLeader(r.host, r.nodeOf(m.From), r.shard, r.ID(), m.From)
	}
}
