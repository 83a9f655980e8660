package planner

import (
	"math"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	// weightSlack is the difference between two machines that is not worth a move.
	weightSlack = 0.05
	// Moves fill a machine to routineFill of its space at most, and above that it gives up its standbys.
	// Only a rescue fills it beyond crampedFill, where it gives voters away even if others hold more. For standbys, room for the
	// cell's largest shard is counted in, so no voter ever lacks room for their sake.
	routineFill = 0.85
	crampedFill = 0.92
	// A machine with under fewReplicas takes a voter from another cell whatever the mean, which says little in a cell of few shards.
	fewReplicas = 2 * guestsPerMachine
	// reliefUrgency, for a move off a full machine, is that of a shard which is one copy short.
	reliefUrgency = cluster.ReplicationFactor - 1
)

// opening is a place in a shard that a copy is to fill.
type opening struct {
	company
	// vacated are the members whose pools it may use.
	vacated cluster.MemberSet
	// safe is the copy's urgency, and fill how full it may make a machine, unless that is zero.
	safe int
	fill float64
	// anchor says that only an on-demand machine will do. Other routine copies go to none.
	anchor bool
	// abroad says that a berth in another cell will do, if it is better than any machine here.
	abroad bool
	// homing says that it is a guest's place as a voter.
	homing bool
	// from is the machine that a move would relieve, or nil.
	from *machine
	// timely leaves out the machines that are booked up with standbys.
	timely bool
}

func (s *shard) opening(vacated cluster.MemberSet, standby bool, safe int) opening {
	fill := [...]float64{3: crampedFill, crampedFill, routineFill}[safe]
	return opening{company: s.company(vacated, standby), vacated: vacated, safe: safe, fill: fill}
}

func (o *opening) routine() bool { return o.safe == cluster.ReplicationFactor }

// suits reports whether a group's pool is free, and its machines are of the kind that the opening takes.
func (o *opening) suits(g *group) bool {
	return !o.all.hasPool(g.pool) && (!o.routine() || g.onDemand == o.anchor)
}

// passesCeiling reports whether a machine may take a routine copy however heavy it is: it is
// a lighter one beside the machine that is relieved, or that machine has long been slow.
func (o *opening) passesCeiling(m *machine) bool {
	return o.from != nil && (o.from.LongSlow || (m.group == o.from.group && m.weight < o.from.weight))
}

func (o *opening) asVoter(m *machine) int { return o.voters.crowding(m.group.site) }

func (o *opening) order(to *machine, replaces cluster.ReplicaID) order {
	return order{action: wire.AddReplica, to: to, replica: replaces, safe: o.safe, standby: o.standby}
}

// destination returns the best machine for an opening, whose window may be closed, or nil.
func (p *Planner) destination(s *shard, o *opening) *machine {
	if m := p.bestDestination(s, o, s.unreached); m != nil || s.unreached == nil {
		return m
	}
	return p.bestDestination(s, o, nil)
}

func (p *Planner) bestDestination(s *shard, o *opening, avoided []*machine) *machine {
	best := bestAmong(p, p.fleet.groups, s, o, avoided)
	if !o.abroad || len(p.fleet.abroad) == 0 || (best != nil && o.safe >= cluster.SavePools && o.asVoter(best) < zoneCrowded) {
		return best
	}
	other := bestAmong(p, slices.Concat(p.fleet.groups, p.fleet.abroad), s, o, avoided)
	if best == nil || o.safe < cluster.SavePools || o.asVoter(other)/zoneCrowded < o.asVoter(best)/zoneCrowded {
		return other
	}
	return best
}

func bestAmong(p *Planner, groups []*group, s *shard, o *opening, avoided []*machine) (best *machine) {
	var bestRank rank
	for _, g := range groups {
		if !o.suits(g) {
			continue
		}
		r, misses := p.rank(g, s, o)
		level := math.Inf(1)
		for _, m := range g.candidates(o) {
			if r[abroadRank] = truth(m.guest); !o.routine() {
				r[missRank], r[sacrificeRank], r[resortRank] = 0, 0, float64(m.resort())
				r[horizonRank] = -float64(m.Horizon() / cluster.Millis(leastGain.Milliseconds()))
			}
			if float64(m.burden()) > level || (best != nil && slices.Compare(r[:closedRank], bestRank[:closedRank]) > 0) {
				break
			}
			if !p.fits(m, s, o) || slices.Contains(avoided, m) {
				continue
			}
			closed, weight := truth(!p.fleet.open(m, s, o.safe)), float64(m.burden())/p.fleet.meanWeight
			if o.routine() { // the lightest, but one that is busy stands aside for another that is nearly as light
				level = min(level, float64(m.burden())+weightSlack*p.fleet.meanWeight)
				r[costRank] = weight + weightSlack*(closed-2*truth(s.familiar(m) > 0))
			} else { // the one that would have it soonest, leaning to those that hold less, and to its team's
				r[sacrificeRank] = float64(m.sacrifice(s.claim()))
				closed = max(closed, truth(r[sacrificeRank] > 0))
				r[missRank] = closed * truth(misses)
				r[closedRank] = closed
				r[costRank] = (m.queued(o.safe).weight() + float64(s.weight())) / m.rate() * (1 + weight) / (1 + truth(s.familiar(m) > 0))
			}
			if best == nil || slices.Compare(r[:], bestRank[:]) < 0 {
				best, bestRank = m, r
			}
		}
	}
	return best
}

// rank orders destinations, the lowest first. An earlier element outranks all later ones.
type rank [costRank + 1]float64

// These elements are the machine's, but for slowRank. The rest are its group's.
const missRank, horizonRank, sacrificeRank, resortRank, slowRank, abroadRank, closedRank, costRank = 1, 2, 3, 4, 7, 9, 10, 12

// rank puts spread before speed for as long as there is time. A repair keeps to the best zone unless those links
// would need over half of its notice, and to the best family unless they would also need over UndatedTime.
// Misses says that a rescue cannot afford to wait for this group, so that any machine with an open window is better.
func (p *Planner) rank(g *group, s *shard, o *opening) (r rank, misses bool) {
	crowding := float64(o.crowding(g.site))
	zone := math.Floor(crowding/(votersFirst*zoneCrowded)) + truth(g.thinning && !o.standby)/2
	if o.routine() {
		return rank{zone, crowding}, false
	}
	// However few the shards are, each waits for the copies before it and then uses only one link.
	finish := (g.waiting[rescue] + g.waiting[repair] + g.inbound + float64(len(g.takers))*float64(s.weight())) / g.rate
	allowed := min(s.deadline.Sub(p.agreed)/2, max(s.due.Sub(p.agreed), leastTime))
	late := truth(o.safe < cluster.SavePools || (s.deadline != 0 && finish > allowed.Seconds()))
	slow := max(late, truth(finish > UndatedTime.Seconds()))
	misses = o.safe < cluster.SavePools && 2000*(g.waiting[rescue]+g.inbound)/g.rate > float64(s.ends-p.agreed)
	// In the pool of a voter that outlasts the majority, a copy must take that one's place, and wins no time.
	idle := o.safe < cluster.SavePools && slices.ContainsFunc(s.nodes, func(m *machine) bool {
		return m.group.pool == g.pool && outlasts(m.horizon(), s.ends) && s.failing.Has(s.position(m))
	})
	return rank{truth(idle), 5: late, zone * (1 - late), slow, crowding * (1 - slow), 0, 0, crowding}, misses
}

func truth(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

// fits reports whether a willing machine may fill an opening.
func (p *Planner) fits(m *machine, s *shard, o *opening) bool {
	switch {
	case m.cond == leaving && !s.prolongedBy(m, s.replacedBy(m)):
		return false
	case o.timely && p.fleet.bookedUp(m, s):
		return false
	case o.anchor && !p.fleet.takesAnchor(m, s):
		return false
	case o.routine() && !o.anchor && !o.passesCeiling(m) && float64(m.weight) >= cluster.SpreadCeiling*p.fleet.meanWeight && (!o.homing || m.replicas >= fewReplicas):
		return false // past that, the fleet does not allow a better spread
	case o.standby && (m.Full || m.fill(s.bytes+p.largest) > cluster.StandbyFill || (m.group.thinning && !p.fleet.newcomer(m))):
		return false
	case o.fill > 0 && !m.takes(s.bytes, o.fill):
		return false
	}
	return m.sacrifice(s.claim()) >= 0 && s.admits(m, o.vacated) && !slices.Contains(p.keepersOf(s), m)
}

// admits checks a machine against the configuration itself, which is what the
// leader goes by, whatever the table says of its members.
func (s *shard) admits(m *machine, vacated cluster.MemberSet) bool {
	for i := range s.config.Members {
		member := &s.config.Members[i]
		lends := vacated.Has(i) && (!s.bridges.Has(i) || outlasts(m.horizon(), s.nodes[i].horizon()))
		if member.Node == m.ID || (member.Pool == m.Pool && !lends) {
			return false
		}
	}
	return true
}
