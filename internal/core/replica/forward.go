package replica

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A node that passes a request on does not answer it, and passes it to one node only. So
// an attempt still has one fate, and a refusal still means that it never takes effect.
// The request keeps its session, so a write applies once whichever ways its attempts take.

// forward passes a request on to another node, unless it has come too far already.
func (h *Host) forward(q *request, to cluster.NodeID) bool {
	next := q.Request
	if to == 0 || !next.Trail.Push(q.sender) {
		return false
	}
	h.Out.Request(h.Roster.Contact(to), &next)
	return true
}

// PassBack takes the reply to a request that this node passed on.
func (h *Host) PassBack(from cluster.NodeID, reply *wire.Reply) {
	if reply.From == 0 {
		reply.From = from
	}
	if to := reply.Trail.Pop(); to != 0 {
		h.sendReply(to, reply)
	}
}

func (h *Host) sendReply(to cluster.NodeID, reply *wire.Reply) {
	if reply.Trail.Origin() == 0 {
		h.Out.Reply(cluster.Contact{ID: to}, reply)
	} else {
		h.Out.Reply(h.Roster.Contact(to), reply)
	}
}

// detour returns the node through which a request may get to a leader that the gateway
// cannot reach, or zero. That is the leader itself, if it answers this node and the gateway
// has named it or is on a detour already. If this node has long had none though it hears a
// quorum, the others may have one that it is cut off from, so it is one of them.
func (r *Replica) detour(q *request) cluster.NodeID {
	if leader := r.liveLeader(); leader != 0 && (leader == q.Suspect || q.Trail.Len() > 0) {
		return leader
	}
	if r.withoutLeaderFor() < 2*holdFor || q.Trail.Len() > 0 {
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

// withoutLeaderFor returns how long the replica has had no leader that it could ask. Entries
// that come by relay name one again and again, though its machine is silent to this one.
func (r *Replica) withoutLeaderFor() time.Duration {
	if r.election.lead == 0 {
		return r.now() - r.election.since
	}
	if p := r.host.Roster.Get(r.nodeOf(r.election.lead)); p != nil && p.Silent() {
		return r.now() - p.SilentSince
	}
	return 0
}

// answerInquiry is for a request that this node does not hold. The inquiry follows it to a leader.
func (h *Host) answerInquiry(q *request) {
	r := h.Replica(q.Shard)
	if r == nil || r.leader != nil || r.liveLeader() != q.Suspect || !h.forward(q, q.Suspect) {
		h.reply(q, wire.Reply{Status: wire.NotHeld})
	}
}

// blamed reports whether both nodes that went silent under a request are silent to this one too, and have not been
// since before the request began: its gateway may only have been the last to learn of a death. That
// goes by an age which leaves out the way here, so it is no guide for a large request.
func (h *Host) blamed(q *request) bool {
	first, second := h.Roster.Get(q.Casualties[0]), h.Roster.Get(q.Casualties[1])
	if q.Casualties[1] == 0 || !first.Silent() || !second.Silent() {
		return false
	}
	began := q.arrived - q.Age.Sub(0) - h.Roster.SuspicionTimeout()
	return q.Age == 0 || q.size() >= wire.LargeBytes || first == nil || first.SilentSince >= began
}
