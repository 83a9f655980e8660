package replica

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/serve"
)

// A gateway learns where a shard has gone from the nodes that it asks. Each request says which
// route it went by, and a node that knows a later one sends that with its reply. So routes cost
// no packet, and only those that are used are sent. They are advice: no answer's truth rests on one.

// route returns where the shard is, as far as this replica knows.
func (r *Replica) route() wire.Route {
	route := wire.RouteOf(r.shard, &r.state.Config, r.Term(), r.state.Config.VoterNodes())
	route.Leader = r.election.LiveLeader()
	return route
}

// noteMoved remembers, until the process ends, where a replica that is being dropped leaves its shard.
func (h *Host) noteMoved(r *Replica) {
	route := r.route()
	route.Voters = slices.DeleteFunc(route.Voters, func(id cluster.NodeID) bool { return id == h.self().ID })
	if route.Leader == h.self().ID {
		route.Leader = 0
	}
	h.moved[r.shard] = &route
}

// Detour returns the node through which a request may get to a leader that the gateway
// cannot reach, or zero. That is the leader itself, if it answers this node and the gateway
// has named it or is on a detour already. If this node has long had none though it hears a
// quorum, the others may have one that it is cut off from, so it is one of them.
func (g groupView) Detour(suspect cluster.NodeID, passedOn bool) cluster.NodeID {
	r := g.r
	if leader := r.election.LiveLeader(); leader != 0 && (leader == suspect || passedOn) {
		return leader
	}
	if r.election.WithoutLeaderFor() < 2*serve.HoldFor || passedOn {
		return 0
	}
	var heard cluster.MemberSet
	var others []cluster.NodeID
	for i, m := range r.state.Config.Members {
		if m.Role != cluster.Learner && !r.host.Roster.Get(m.Node).Silent() {
			if heard = heard.With(i); m.ID != r.ID() {
				others = append(others, m.Node)
			}
		}
	}
	if len(others) == 0 || !r.state.Config.Quorum(heard) {
		return 0
	}
	return others[r.host.Rand.IntN(len(others))]
}
