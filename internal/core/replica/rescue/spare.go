package rescue

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// A shard has one member in a pool, so a wave that leaves one pool parks it on one machine. That voter then salvages a
// spare copy to one more machine, of any pool. A parked shard acknowledges no write, so the copy has them all.
// A first copy starts during the notice, since parking leaves too little time for one. It then follows the log
// (sparefeed.go), or else is made again.
// While its voter answers and stays, it ranks behind every rescue, and gives up its room to anything else.

// spareUrgency is that of a shard which lacks only its fifth voter.
const spareUrgency = cluster.ReplicationFactor - 1

// spare is a replica's side of that.
type spare struct {
	// next is when to repeat the order, or zero before the first.
	next time.Duration
	// end is as far as the copy must go. Later entries that hold no write are not worth another.
	end wire.LogEnd
	// refused has the machines that would not take the copy, and seeking means that none was left to ask.
	refused []cluster.NodeID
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

// Lone reports whether the replica leads a shard that is parked or bound to be, and is its only member on a machine that keeps it.
func (s *Shard) Lone() bool { return s.leader != nil && s.lastMember() == s.group.Self() }

// NeedsSpare reports whether the shard is parked, or bound to be, with one member on a machine that keeps it.
func (s *Shard) NeedsSpare() bool { return s.lastMember() != 0 }

// lastMember returns that member, or zero.
func (s *Shard) lastMember() cluster.ReplicaID {
	n, c := s.node, s.config
	var last *cluster.Member
	for i := range c.Members {
		if !keeps(n.roster.Get(c.Members[i].Node)) {
			continue
		}
		if last != nil {
			return 0
		}
		last = &c.Members[i]
	}
	parked := c.Voters(cluster.Incoming) < cluster.SavePools && !c.Joint()
	if last == nil || (!parked && !n.onlyPoolThatStays(n.roster.Get(last.Node).Pool)) {
		return 0
	}
	return last.ID
}

// onlyPoolThatStays reports whether all machines that stay are of one pool, so that none can be a second member.
func (n *Node) onlyPoolThatStays(pool cluster.PoolID) bool {
	return !slices.ContainsFunc(n.roster.Known(), func(p *roster.Peer) bool { return keeps(p) && p.Pool != pool })
}

// MayBecomeSpare reports whether a member, once it is removed, is worth keeping as the spare: its machine stays, and no other pool does.
func (s *Shard) MayBecomeSpare() bool {
	n := s.node
	return s.group.Self() != cluster.Salvaged && keeps(n.self()) && n.onlyPoolThatStays(n.self().Pool)
}

// OnMemberDropped takes in that the member on a node has left the configuration.
func (s *Shard) OnMemberDropped(node cluster.NodeID) {
	n := s.node
	if node == n.self().ID || !keeps(n.self()) || !keeps(n.roster.Get(node)) || !n.onlyPoolThatStays(n.self().Pool) {
		return
	}
	s.spare.begun = node
	s.OrderSpare() // before the log that was kept for it goes, and before it is stored as a member
}

// Spare returns the node that is to have the replica's spare copy, or zero, and whether one is sought.
func (s *Shard) Spare() (node cluster.NodeID, seeking bool) {
	return s.spare.feed.to, s.leader != nil && s.spare.seeking
}

// OrderSpare repeats the order to the best machine that has not refused. It is for each tick.
// A follower only carries on a copy that was begun, since the lead may be slow to reach it.
func (s *Shard) OrderSpare() {
	n, v := s.node, &s.spare
	if s.leader == nil && v.begun == 0 && v.feed.to == 0 {
		return
	}
	if s.lastMember() != s.group.Self() {
		*v = spare{}
		return
	}
	if n.now < v.next {
		return
	}
	if v.next == 0 || s.leader != nil && v.end.Index < s.leader.term.LastWrite() && s.config.Parked() {
		v.end = s.log.End()
	}
	v.next = n.now + spareOrderInterval
	destinations := s.destinations(v.refused, cluster.Someday-1, 1)
	if len(destinations) == 0 {
		v.refused = nil
		v.feed = spareFeed{}
		v.seeking = true
		return
	}
	to, least := destinations[0], s.log.Applied()
	if p := n.roster.Get(v.begun); keeps(p) && !slices.Contains(v.refused, p.ID) {
		to, least = p, s.prev()
	}
	n.roster.Check(to.ID)
	s.turnFeedTo(to.ID, least)
	v.seeking = false
	n.out.Control(to.Contact(), s.orderOfCopy(v.end, wire.Urgency{Safe: spareUrgency}))
}

// onSpareAnswer turns to the next machine after a refusal.
func (s *Shard) onSpareAnswer(by cluster.NodeID, refuses bool) {
	v := &s.spare
	if refuses && !slices.Contains(v.refused, by) {
		v.refused = append(v.refused, by)
	}
	if refuses && v.next != 0 {
		v.next = s.node.now
		s.group.Doze()
	}
}

// OrdersSpare reports whether an order is for a spare copy.
func OrdersSpare(order *wire.Fetch) bool {
	return order.Replica == cluster.Salvaged && order.Urgency.Safe >= spareUrgency
}

// IsSpare reports whether the replica is a salvaged copy of a parked shard whose leader stays. That goes by a member's
// recent word, since the shard may have moved after the copy was made.
func (s *Shard) IsSpare() bool {
	return s.group.Self() == cluster.Salvaged && s.group.Running() &&
		keeps(s.node.roster.Get(s.spare.keeper)) && s.node.now-s.spare.told <= wordHolds
}
