package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/move"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// Only a majority can add a member, but anybody can make a copy. So a doomed machine hands each replica that no leader
// will move to a machine that outlasts it, with the unapplied tail of its log. The copy has the id cluster.Salvaged.
// It is blank and no member, so it never votes or answers. It waits for a recovery, and goes as any removed replica does.
//
// A member that gets one stays what it was. To Raft that is a late snapshot and a late append
// from the leader that wrote the last entry, so it takes them only if it has not passed that term.

// salvage is a replica's side of being handed on.
type salvage struct {
	next time.Duration
	// refused has the machines that would not take it.
	refused []cluster.NodeID
}

// tick repeats the order to fetch the replica. Its receiver ignores that once it has as much.
func (s *salvage) tick(r *Replica) {
	h, c := r.host, &r.state.Config
	if h.now < s.next || !h.self().Doomed() || h.Format < cluster.Format6 || !abandoned(r) || r.Unreadable() {
		return
	}
	s.next = h.now + move.OrderInterval
	to := s.heir(h.Roster, r.shard, c)
	if to == nil {
		s.refused = nil
		return
	}
	staying := slices.DeleteFunc(slices.Clone(c.Members), func(m cluster.Member) bool {
		p := h.Roster.Get(m.Node)
		return m.Node == to.ID || p.Silent() || p.Leaving()
	})
	h.Roster.Check(to.ID) // after a mass loss it may be dead, with no neighbour left to say so
	h.Out.Control(to.Contact(), &wire.Fetch{
		Shard: r.shard, Replica: cluster.Salvaged, Leader: r.ID(), End: r.log.end(), Bytes: r.state.Ledger.Bytes, Skipped: c.Skipped,
		Urgency: wire.Urgency{Safe: min(len(staying), cluster.SavePools), Deadline: h.self().Deadline}, Sources: []cluster.NodeID{h.self().ID},
	})
}

func (s *salvage) onRefusal(by cluster.NodeID) {
	if !slices.Contains(s.refused, by) {
		s.refused, s.next = append(s.refused, by), 0
	}
}

// abandoned reports whether no leader will move a replica: no majority answers, or one does and elects nobody.
// A replica that is no member hears from no leader in any case.
func abandoned(r *Replica) bool {
	c := &r.state.Config
	answering := c.Select(func(m *cluster.Member) bool { return !r.host.Roster.Get(m.Node).Silent() })
	unled := r.election.lead == 0 && r.now()-r.election.since > strayAfter
	return !c.Quorum(answering) || (unled && c.Member(r.ID()) != nil)
}

// heir returns the best of the machines that outlast this one, or nil. All of a shard's
// survivors choose the same, which then fetches only the latest of their copies.
func (s *salvage) heir(table *roster.Roster, shard cluster.ShardID, c *cluster.Config) *roster.Peer {
	heirs := slices.DeleteFunc(slices.Clone(table.Peers()), func(p *roster.Peer) bool {
		return p.Silent() || p.Horizon() <= table.Self().Deadline || slices.Contains(s.refused, p.ID)
	})
	if len(heirs) == 0 {
		return nil
	}
	// A learner has a copy, or one on its way. Any other machine but a voter's adds to the copies that stay.
	fit := func(p *roster.Peer) uint64 {
		m := c.On(p.ID)
		return codec.Flag(m == nil) + 2*codec.Flag(m != nil && m.Role == cluster.Learner)
	}
	luck := func(p *roster.Peer) uint64 {
		return (uint64(p.ID) ^ uint64(shard+1)*0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
	}
	return slices.MaxFunc(heirs, func(a, b *roster.Peer) int {
		lasts := wire.Urgency{Deadline: a.Horizon()}.Compare(wire.Urgency{Deadline: b.Horizon()})
		return cmp.Or(lasts, cmp.Compare(fit(a), fit(b)), cmp.Compare(luck(a), luck(b)))
	})
}

// gainsBy reports whether a replica may give way to a salvaged copy whose log has some end.
func gainsBy(r *Replica, end wire.LogEnd) bool {
	return r.leader == nil && r.log.end().Before(end) && (r.ID() == cluster.Salvaged || r.Term() <= end.Term)
}

// Covers reports whether a replica makes a salvaged copy needless, or soon will.
func Covers(h *Host, order *wire.Fetch) bool {
	r := h.replicas[order.Shard]
	return r != nil && !r.log.end().Before(order.End) && !r.Unreadable()
}

// tail is the unapplied entries of a log. They are stored as part of the state, so no crash parts them from its rows.
type tail []*raftpb.Entry

// MarshalBinary implements encoding.BinaryMarshaler.
func (t tail) MarshalBinary() ([]byte, error) {
	if len(t) == 0 {
		return nil, nil // so that the field is left out
	}
	return wire.AppendEntries(nil, t), nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (t *tail) UnmarshalBinary(b []byte) error {
	r := codec.NewReader(slices.Clone(b))
	*t = wire.ReadEntries(&r)
	return r.Err()
}
