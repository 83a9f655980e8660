package replica

import (
	"slices"

	"github.com/spotkv/spotkv/internal/cluster"
	"github.com/spotkv/spotkv/internal/wire"
)

// A parked shard may have one voter. If that restarts, no other voter can tell
// whether its disk is from a time since which the shard has grown again and taken
// writes. So it canvasses the whole cell, and campaigns only once every machine
// that may still exist has said that it has applied nothing later.

// mustCanvass reports whether the replica would elect itself on an unchecked disk.
func (r *Replica) mustCanvass() bool {
	c := &r.state.Config
	if r.doubt == 0 || !c.Quorum(c.Select(func(m *cluster.Member) bool { return m.ID == r.ID() })) {
		return false
	}
	return len(r.election.canvassed) == 0 || len(r.uncanvassed()) > 0
}

func (r *Replica) uncanvassed() (nodes []cluster.NodeID) {
	for _, p := range r.host.Roster.Peers() {
		taken := p.Silent() && (p.Gone || (p.Doomed() && p.Deadline <= r.host.time))
		if p != r.host.self() && !taken && !slices.Contains(r.election.canvassed, p.ID) {
			nodes = append(nodes, p.ID)
		}
	}
	return nodes
}

func (r *Replica) canvass() {
	for _, node := range r.uncanvassed() {
		r.host.send(node, &wire.ShardMessage{Kind: wire.Canvass, Shard: r.shard, From: r.ID(), Doubt: r.doubt})
	}
}

func (h *Host) answerCanvass(from cluster.NodeID, m *wire.ShardMessage) {
	reply := wire.ShardMessage{Kind: wire.CanvassReply, Shard: m.Shard, To: m.From, Doubt: m.Doubt, Hint: h.Roster.Digest()}
	if r := h.replicas[m.Shard]; r != nil {
		reply.Index = r.Applied()
	}
	h.send(from, &reply)
}

func (r *Replica) onCanvassReply(from cluster.NodeID, m *wire.ShardMessage) {
	switch e := &r.election; {
	case r.doubt == 0 || m.Doubt != r.doubt || e.lead != 0:
	case m.Index > r.log.last():
		r.doubt |= blankBit
		r.state.Life |= blankBit
	case m.Hint == r.host.Roster.Digest() && !slices.Contains(e.canvassed, from):
		// An old disk has an old table of machines too, so the tables must agree.
		e.canvassed = append(e.canvassed, from)
		r.hurryElection()
	}
}
