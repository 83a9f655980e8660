package replica

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/move"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// A shard has one member in a pool, so a wave that leaves one pool parks it on one machine. That voter then salvages a
// spare copy to one more, of any pool. A parked shard acknowledges no write, so the copy has them all.
// A first copy starts during the notice, since parking leaves too little time for one. It then follows the log (sparefeed.go), or else is made again.
// While its voter answers and stays, it ranks behind every rescue, and gives up its room to anything else.

// spareOrderInterval is the least time between two orders. Thousands of shards may repeat theirs for hours, so they sleep until upkeep.
const spareOrderInterval = 3 * move.OrderInterval

// sparing is a replica's side of that.
type sparing struct {
	next time.Duration
	// end is as far as the copy must go. Later entries that hold no write are not worth another.
	end wire.LogEnd
	// search has the machines that would not take the copy.
	search salvage
	// seeking means that none was left to ask.
	seeking bool
	// begun is a machine that was fetching the shard as a member, until it was dropped. It goes on with that as the spare.
	begun cluster.NodeID
	feed  spareFeed
	// On the copy, keeper is the shard's leader, as it was last told.
	keeper cluster.NodeID
	told   time.Duration
}

// keeps reports whether a machine answers, and is not to be taken.
func keeps(p *roster.Peer) bool { return !p.Silent() && p.Horizon() >= cluster.Someday }

// isLone reports whether a replica leads a shard that is parked or bound to be, and is its only member on a machine that keeps it.
func isLone(r *Replica) bool {
	h, c := r.host, &r.state.Config
	if r.leader == nil || !keeps(h.self()) ||
		slices.ContainsFunc(c.Members, func(m cluster.Member) bool { return m.ID != r.ID() && keeps(h.Roster.Get(m.Node)) }) {
		return false
	}
	return (c.Voters(cluster.Incoming) < cluster.SavePools && !c.Joint()) || onlyOwnPoolStays(h)
}

// onlyOwnPoolStays reports whether all machines that stay are of this one's pool, so that none can be a second member.
func onlyOwnPoolStays(h *Host) bool {
	return !slices.ContainsFunc(h.Roster.Known(), func(p *roster.Peer) bool { return keeps(p) && p.Pool != h.self().Pool })
}

// noteDropped takes in that a member has left the configuration.
func (s *sparing) noteDropped(r *Replica, m *cluster.Member) {
	h := r.host
	if m.Node != h.self().ID && keeps(h.self()) && keeps(h.Roster.Get(m.Node)) && onlyOwnPoolStays(h) {
		if s.begun = m.Node; r.leader != nil {
			s.tick(r) // before the log that was kept for it goes
		}
	}
}

// SpareOf returns the node that is to have a replica's spare copy, or zero, and whether one is sought.
func SpareOf(r *Replica) (node cluster.NodeID, seeking bool) {
	return r.sparing.feed.to, r.leader != nil && r.sparing.seeking
}

// tick repeats the order to the best machine that has not refused.
func (s *sparing) tick(r *Replica) {
	h := r.host
	if !isLone(r) {
		*s = sparing{}
		return
	}
	if h.now < s.next {
		return
	}
	if s.next == 0 || s.end.Index < r.leader.serving.LastWrite() && r.state.Config.Parked() {
		s.end = r.log.end()
	}
	s.next = h.now + spareOrderInterval
	heirs := s.search.heirs(h.Roster, r.shard, &r.state.Config, cluster.Someday-1, 1)
	if len(heirs) == 0 {
		s.search.refused, s.feed, s.seeking = nil, spareFeed{}, true
		return
	}
	least := r.Applied()
	if p := h.Roster.Get(s.begun); keeps(p) && !slices.Contains(s.search.refused, p.ID) {
		heirs[0], least = p, r.log.prevIndex
	}
	h.Roster.Check(heirs[0].ID)
	s.feed.turnTo(r, heirs[0].ID, least)
	s.seeking = false
	h.Out.Control(heirs[0].Contact(), &wire.Fetch{
		Shard: r.shard, Depth: r.state.Config.Depth, Replica: cluster.Salvaged, Leader: r.ID(), End: s.end, Bytes: r.state.Ledger.Bytes, Skipped: r.state.Config.Skipped,
		Urgency: wire.Urgency{Safe: spareUrgency}, Sources: []cluster.NodeID{h.self().ID},
	})
}

// onAnswer turns to the next machine after a refusal.
func (s *sparing) onAnswer(r *Replica, by cluster.NodeID, refuses bool) {
	if s.search.onAnswer(by, refuses); refuses && s.next != 0 {
		s.next = r.now()
		r.doze()
	}
}

// spareUrgency is that of a shard which lacks only its fifth voter.
const spareUrgency = cluster.ReplicationFactor - 1

// OrdersSpare reports whether an order is for a spare copy.
func OrdersSpare(order *wire.Fetch) bool {
	return order.Replica == cluster.Salvaged && order.Urgency.Safe >= spareUrgency
}

// isSpare reports whether a replica is a salvaged copy of a parked shard whose leader stays. That goes by a member's
// recent word, since the shard may have moved after the copy was made.
func isSpare(r *Replica) bool {
	return r.ID() == cluster.Salvaged && r.phase == running && keeps(r.host.Roster.Get(r.sparing.keeper)) && r.now()-r.sparing.told <= 2*strayAfter
}

// SpareBytes returns the bytes in a host's spare copies. A replica without a leader is always awake.
func SpareBytes(h *Host) (bytes int64) {
	for _, r := range h.awake {
		if isSpare(r) {
			bytes += r.state.Ledger.Bytes
		}
	}
	return bytes
}

// DropSpares deletes spare copies until some bytes are freed, or none is left.
func DropSpares(h *Host, bytes int64) {
	for _, r := range h.awake {
		if bytes > 0 && isSpare(r) {
			bytes -= r.state.Ledger.Bytes
			h.drop(r)
		}
	}
}
