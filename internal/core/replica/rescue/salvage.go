package rescue

import (
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/elect"
	"github.com/spotkv/spotkv/internal/core/replica/move"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// Only a majority can add a member, but anybody can make a copy. So a doomed machine salvages each replica that no leader
// will move: it forces a copy onto machines that outlast it, with the unapplied tail of its log. A copy has the id
// cluster.Salvaged. It is blank and no member, so it never votes or answers. It waits for a recovery, and goes as any
// removed replica does.
//
// A member that gets a copy stays what it was. To Raft that is a late snapshot and a late append
// from the leader that wrote the last entry, so it takes them only if it has not passed that term.

// salvage is a replica's side of being handed on.
type salvage struct {
	// since is when it began to ask, and next is when it asks again.
	since, next time.Duration
	// refused has the machines that would not take it. Pending means that none has since it last asked.
	refused []cluster.NodeID
	pending bool
	// homeless is its size from when all have refused, until one does not.
	homeless int64
	// votersAt is when voters may be asked next, unless a machine has said that the copy is wanted.
	votersAt time.Duration
	wanted   bool
	// needless means that its shard had a leader when it last looked, and that no machine was worth an offer.
	needless bool
}

// Tick repeats the order to fetch a doomed replica, to three machines. A machine that has
// as much ignores the order. So one that is slow, cannot connect or dies later costs no shard.
func (s *Shard) Tick() {
	n, v := s.node, &s.salvage
	if n.now < v.next {
		return
	}
	s.spread()
	led := !n.self().Doomed() || !s.abandoned()
	if led && !s.Imperilled() {
		*v = salvage{}
		return
	}
	v.since = cmp.Or(v.since, n.now)
	v.next = n.now + move.OrderInterval
	if v.pending {
		v.homeless = 0
	}
	if !s.group.Salvageable() || (led && s.group.Hollow()) {
		*v = salvage{next: v.next}
		return
	}
	excluded := v.refused
	if led {
		excluded = slices.Concat(s.notWorthAnOffer(), s.busyMachines(), v.refused)
	}
	copies := min(1+int((n.now-v.since)/copyGap), cluster.SavePools)
	destinations := s.destinations(excluded, n.self().Deadline, copies)
	if len(destinations) == 0 {
		*v = salvage{next: v.next, homeless: max(s.bytes(), 1), needless: led && len(v.refused) == 0}
		return
	}
	v.pending = true
	s.orderSalvage(destinations, led)
}

// orderSalvage sends the orders. Under a leader they are only offers.
func (s *Shard) orderSalvage(destinations []*roster.Peer, led bool) {
	n, c := s.node, s.config
	late := led && n.backlog.late
	votersTurn := s.takeVotersTurn()
	for i, to := range destinations {
		n.roster.Check(to.ID) // after a mass loss it may be dead, with no neighbour left to say so
		if !votersTurn && slices.Contains(c.VoterNodes(), to.ID) {
			continue
		}
		if led {
			s.noteOffer(to.ID)
		}
		safe := i
		for _, m := range c.Members {
			p := n.roster.Get(m.Node)
			if !p.Silent() && !p.Leaving() && !slices.Contains(destinations[:i+1], p) {
				safe++
			}
		}
		order := s.orderOfCopy(s.neededEnd(led), wire.Urgency{Safe: min(safe, cluster.SavePools), Deadline: n.self().Deadline})
		order.Led = led
		order.Late = late
		n.shards.Repeat(to.ID, order)
	}
}

// orderOfCopy returns an order to fetch this replica as a salvaged copy.
func (s *Shard) orderOfCopy(end wire.LogEnd, urgency wire.Urgency) *wire.Fetch {
	return &wire.Fetch{
		Shard: s.id, Depth: s.config.Depth, Skipped: s.config.Skipped, Replica: cluster.Salvaged, Leader: s.group.Self(),
		End: end, Bytes: s.bytes(), Urgency: urgency, Sources: []cluster.NodeID{s.node.self().ID},
	}
}

// Homeless returns the size of a replica that no machine will take, and otherwise zero.
func (s *Shard) Homeless() int64 { return s.salvage.homeless }

// Led reports whether a leader can be expected to move the replica in time.
func (s *Shard) Led() bool { return s.election.Leader() != 0 && !s.node.backlog.late }

// Rests reports whether an imperilled replica may sleep until upkeep or Rouse: it has nothing to offer or tell, and a voter
// stays. A wave imperils all of a node's replicas, and ticking them would take the processor from the transfers that save them.
func (s *Shard) Rests() bool {
	stays := func(m cluster.Member) bool { return m.Role == cluster.Voter && keeps(s.node.roster.Get(m.Node)) }
	return s.salvage.needless && s.state.since == 0 && slices.ContainsFunc(s.config.Members, stays)
}

// Rouse has a replica that found no offer worth making look again.
func (s *Shard) Rouse() {
	if s.salvage.needless {
		s.salvage.needless = false
		s.group.Doze()
	}
}

// takeVotersTurn reports whether destinations that are voters are to be asked now. Nearly all have the log already, and every
// doomed copy's orders together would jam the links of the few that stay. So a node spaces them out, until one wants the copy.
func (s *Shard) takeVotersTurn() bool {
	n, v := s.node, &s.salvage
	gap := min(time.Duration(n.shards.Len())*voterOrderGap, n.deadline(n.self()).Sub(n.time)/3)
	if gap <= move.OrderInterval || v.wanted {
		return true
	}
	if v.votersAt == 0 {
		v.votersAt = n.now + gap*time.Duration(n.rand.IntN(100))/100
	}
	if n.now < v.votersAt {
		return false
	}
	v.votersAt = n.now + gap
	return true
}

func (v *salvage) onAnswer(by cluster.NodeID, refuses bool) {
	v.wanted = v.wanted || !refuses
	if refuses && !slices.Contains(v.refused, by) {
		v.refused = append(v.refused, by)
		v.next = 0
		v.pending = false
	}
}

// abandoned reports whether the shard has no leader to move it: no majority answers, or one does and elects nobody.
// A replica that is no member hears from a leader only when it asks.
func (s *Shard) abandoned() bool {
	c, n := s.config, s.node
	answering := c.Select(func(m *cluster.Member) bool { return !n.roster.Get(m.Node).Silent() })
	leaderless := s.election.Leader() == 0 && n.now-s.election.LeaderlessSince() > elect.StrayAfter
	return !c.Quorum(answering) || (leaderless && n.now-s.keptAt > wordHolds)
}

// destinations returns the best few of the machines that last beyond a time, in order. All of
// a shard's survivors choose the same, which then fetch only the latest of their copies.
func (s *Shard) destinations(excluded []cluster.NodeID, beyond cluster.Millis, most int) (chosen []*roster.Peer) {
	rest := slices.DeleteFunc(slices.Clone(s.node.roster.Known()), func(p *roster.Peer) bool {
		return p == s.node.self() || p.Silent() || p.Horizon() <= beyond || slices.Contains(excluded, p.ID)
	})
	apart := func(p *roster.Peer) uint64 {
		return codec.Flag(!slices.ContainsFunc(chosen, func(other *roster.Peer) bool { return other.Pool == p.Pool }))
	}
	// A learner has a copy, or one on its way. Any other machine but a voter's adds to the copies that stay.
	fit := func(p *roster.Peer) uint64 {
		m := s.config.On(p.ID)
		return codec.Flag(m == nil) + 2*codec.Flag(m != nil && m.Role == cluster.Learner)
	}
	luck := func(p *roster.Peer) uint64 {
		return (uint64(p.ID) ^ uint64(s.id+1)*0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
	}
	for len(chosen) < most && len(rest) > 0 {
		best := slices.MaxFunc(rest, func(a, b *roster.Peer) int {
			lasts := wire.Urgency{Deadline: a.Horizon()}.Compare(wire.Urgency{Deadline: b.Horizon()})
			return cmp.Or(lasts, cmp.Compare(fit(a), fit(b)), cmp.Compare(apart(a), apart(b)), cmp.Compare(luck(a), luck(b)))
		})
		chosen = append(chosen, best)
		rest = slices.DeleteFunc(rest, func(p *roster.Peer) bool { return p == best })
	}
	return chosen
}

// GainsBy reports whether the replica may give way to a salvaged copy whose log has some end.
func (s *Shard) GainsBy(end wire.LogEnd) bool {
	return s.leader == nil && s.log.End().Before(end) && (s.group.Self() == cluster.Salvaged || s.group.Term() <= end.Term)
}
