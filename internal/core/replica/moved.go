package replica

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A gateway learns where a shard has gone from the nodes that it asks. Each request says which
// route it went by, and a node that knows a later one sends that with its reply. So routes cost
// no packet, and only those that are used are sent. They are advice: no answer's truth rests on one.

// route returns where the shard is, as far as this replica knows.
func (r *Replica) route() wire.Route {
	return wire.Route{Shard: r.shard, Epoch: r.state.Config.Version, Term: r.Term(), Leader: r.liveLeader(), Voters: r.state.Config.VoterNodes()}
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

// guide adds to a reply what this node knows better than the gateway of the way to the shard.
func (h *Host) guide(q *request, reply *wire.Reply) {
	if r := h.Replica(q.Shard); r != nil {
		// Of the voters that answer a poll, one is enough.
		spared := reply.Status == wire.Attested && q.Poll.Want != wire.WantValue
		if q.Wants(r.state.Config.Version) && !spared {
			reply.Route = new(r.route())
		}
		return
	}
	route := h.moved[q.Shard]
	if route == nil || reply.Status != wire.NotLeader {
		return
	}
	if q.Wants(route.Epoch) {
		reply.Status, reply.Route = wire.Moved, route
	}
	// A gateway that knows as late a route knows better. An older release's takes only this hint.
	if (reply.Route != nil || q.WantedEpoch == 0) && !h.Roster.Get(route.Leader).Silent() {
		reply.Term, reply.Leader = route.Term, route.Leader
	}
}
