package planner

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A team is three spot machines, its seats, that are the prompt voters of a share of the cell's shards, and lead them.
// A machine has one seat at most, so it has two prompt peers. Lazy voters and standbys fill the room that is left.
// This file says how many teams there are and who sits in them, and teams.go which shards they have. See journal/teams.md.

const (
	teamSize = cluster.SavePools
	// teamsSlack is by how much a fleet must outgrow its teams to get more. Each new one moves as much as three machines hold.
	teamsSlack = 1.1
)

// teamsFor returns the fewest teams that leave no seat with more than its share, for some spot machines.
// Fewer teams have fuller frames. A shard has two copies at most in a zone, and one in a pool. Anchors lighten only the other machines.
func teamsFor(spot []site, shards int, standbys bool) float64 {
	zones, pools, largestPool := map[label]float64{}, map[label]float64{}, 0.0
	for _, at := range spot {
		zones[at.zone]++
		pools[at.pool]++
		largestPool = max(largestPool, pools[at.pool])
	}
	n := float64(len(spot))
	teams, most := n/(cluster.ReplicationFactor+truth(standbys)), math.Floor(n/teamSize)
	if sizes := slices.Sorted(maps.Values(zones)); len(sizes) >= teamSize {
		largest, second := sizes[len(sizes)-1], sizes[len(sizes)-2]
		most = max(min(most, math.Floor((n-largest)/2), n-largest-second), math.Ceil(teams/cluster.SpreadCeiling))
		teams = max(teams, largest/maxTogether)
	}
	return min(max(teams, largestPool), most, float64(shards))
}

// seatCost ranks a machine for a seat beside others, given how many seats its pool has. A pool's loss should unseat few.
func seatCost(others *sites, at site, seatsInPool int) [4]int {
	_, family := others.sharing(at)
	return [4]int{flaw(others, at), seatsInPool, family}
}

// flaw is zero for a seat in a zone of its own that is not the third of a family.
func flaw(others *sites, at site) int {
	zone, family := others.sharing(at)
	return 2*zone + family/maxTogether
}

// reviewTeams keeps every seat filled. While lost machines are awaited, it moves no byte that their replacements would move again.
func (f *fleet) reviewTeams(shards []*shard, standbys bool, changed func(*machine)) {
	if !f.adopted {
		f.adoptTeams(shards)
		for _, m := range f.machines {
			changed(m)
		}
	}
	var spot []site
	for _, g := range f.groups {
		for _, m := range g.machines {
			if !g.onDemand && m.cond < leaving && !m.LongSlow {
				spot = append(spot, g.site)
			}
		}
	}
	wanted, calm := teamsFor(spot, len(shards), standbys), len(f.awaited) == 0
	if calm && wanted > teamsSlack*float64(len(f.teams)) {
		for float64(len(f.teams)) < wanted {
			f.addTeam()
		}
	}
	surplus := len(f.teams) - int(math.Ceil(wanted))
	f.teams = slices.DeleteFunc(f.teams, func(t *team) bool {
		if whole := f.fillSeats(t, calm, calm && surplus <= 0); !whole && calm && surplus > 0 {
			t.unseat(func(*machine) bool { return true })
			t.ended, surplus = true, surplus-1
		}
		return t.ended
	})
}

func (f *fleet) addTeam() *team {
	t := &team{holds: map[*machine]int64{}}
	f.teams = append(f.teams, t)
	return t
}

// adoptTeams finds the teams of an earlier planner: machines are teammates if they are prompt together in most of their prompt shards.
func (f *fleet) adoptTeams(shards []*shard) {
	together := map[[2]*machine]int{}
	for i := range shards {
		trio := shards[i].trio()
		for _, a := range trio {
			for _, b := range trio {
				together[[2]*machine{a, b}]++
			}
		}
	}
	for _, a := range f.machines {
		mates := slices.DeleteFunc(slices.Clone(f.machines), func(b *machine) bool {
			return a.team != nil || b.team != nil || 2*together[[2]*machine{a, b}] <= max(together[[2]*machine{a, a}], together[[2]*machine{b, b}])
		})
		if len(mates) > 1 {
			t := f.addTeam()
			for _, m := range mates[:min(len(mates), teamSize)] {
				t.seat(m)
			}
		}
	}
	f.adopted = true
}

// fillSeats reports whether a team is whole. A machine is seated at a price in moved bytes only if costly, and with a flaw only if needed.
func (f *fleet) fillSeats(t *team, costly, needed bool) bool {
	t.unseat(func(m *machine) bool { return m.cond >= leaving || m.LongSlow || m.OnDemand })
	t.unseat(func(m *machine) bool {
		others := t.sitesWithout(m)
		if own := flaw(&others, m.group.site); own > 0 && costly {
			if other, cost := f.bestForSeat(t, others); other != nil && cost[0] < own {
				return true
			}
		}
		return others.hasPool(m.group.pool)
	})
	for len(t.seats) < teamSize {
		m, cost := f.bestForSeat(t, t.sitesWithout(nil))
		if m == nil || (cost[0] > 0 && !needed) || (f.displaced(t, m) > 0 && !costly) {
			return false
		}
		t.seat(m)
	}
	return true
}

func (t *team) sitesWithout(seat *machine) (others sites) {
	for _, m := range t.seats {
		if m != seat {
			others.add(m.group.site)
		}
	}
	return others
}

// bestForSeat returns the best machine without a seat to join some others, or nil.
func (f *fleet) bestForSeat(t *team, others sites) (best *machine, bestCost [4]int) {
	for _, g := range f.groups {
		seats := 0
		for _, m := range g.machines {
			seats += int(truth(m.team != nil))
		}
		cost := seatCost(&others, g.site, seats)
		for _, m := range g.machines {
			if m.team != nil || m.cond != fit || m.AtRisk || m.LongSlow || g.onDemand || others.hasPool(g.pool) {
				continue
			}
			if best == nil || cmp.Or(cost[0]-bestCost[0], f.displaced(t, m)-f.displaced(t, best), cmp.Compare(t.holds[best], t.holds[m]),
				slices.Compare(cost[:], bestCost[:]), cmp.Compare(m.weight, best.weight)) < 0 {
				best, bestCost = m, cost
			}
		}
	}
	return best, bestCost
}

// displaced is how much of other teams' shards a machine would shed for a seat, in units that are worth a move.
func (f *fleet) displaced(t *team, m *machine) int {
	return int(float64(min(m.weight, t.weight)-t.holds[m]) / (weightSlack * f.meanWeight))
}

func (t *team) seat(m *machine) { t.seats, m.team = append(t.seats, m), t }

func (t *team) unseat(leaves func(*machine) bool) {
	for _, m := range slices.Clone(t.seats) {
		if leaves(m) {
			t.seats, m.team = slices.DeleteFunc(t.seats, func(other *machine) bool { return other == m }), nil
		}
	}
}
