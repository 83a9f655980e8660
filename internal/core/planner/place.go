package planner

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/membership"
)

const (
	// A team's shards are dealt in dealRounds, each to one set of machines.
	dealRounds = 64
	// setsPerTeam is how many of those are drawn freely. The others lean to machines that the team has. Fewer
	// make it rarer that chance failures meet in one shard; more give a lost machine's replicas more sources.
	setsPerTeam = 8
)

// Placement is a shard's first configuration. Its first member leads it.
type Placement struct {
	Shard  cluster.ShardID
	Config cluster.Config
}

// Place returns the first placement of a cell's shards on those of the founders
// that are in it, whatever their order. It returns nil if they lack five pools.
// With standbys, each shard that has a spot pool to spare gets one.
func Place(id cluster.ID, shards []cluster.ShardID, cell cluster.CellID, founders []cluster.Machine, standbys bool) []Placement {
	return place(id, shards, cell, founders, setsPerTeam, standbys)
}

// founder is a machine and what it has been dealt.
type founder struct {
	*cluster.Machine
	site
	voters, standbys int
	seated           bool
	// lean is how many copies lighter it counts, for the team that is being dealt.
	lean int
}

// hand is a team and what it has been dealt.
type hand struct {
	seats, hosts []*founder
	shards       []*Placement
}

type dealer struct {
	founders []*founder
	rnd      *rand.Rand
	// mean is the copies that a spot machine will have.
	mean float64
}

func place(id cluster.ID, shards []cluster.ShardID, cell cluster.CellID, founders []cluster.Machine, sets int, standbys bool) []Placement {
	machines := slices.DeleteFunc(slices.Clone(founders), func(m cluster.Machine) bool { return m.Cell != cell })
	slices.SortFunc(machines, func(a, b cluster.Machine) int { return cmp.Compare(a.ID, b.ID) })
	d := dealer{rnd: rand.New(rand.NewPCG(uint64(id), uint64(cell)))}
	names, anchors := labels{}, false
	var spot []site
	for i := range machines {
		f := &founder{Machine: &machines[i], site: names.site(&machines[i])}
		if d.founders, anchors = append(d.founders, f), anchors || f.OnDemand; !f.OnDemand && !f.Leaving() {
			spot = append(spot, f.site)
		}
	}
	d.mean = float64(len(shards)) * (cluster.ReplicationFactor + truth(standbys) - truth(anchors)) / float64(max(len(spot), 1))

	placements := make([]Placement, len(shards))
	hands := make([]hand, max(int(math.Ceil(teamsFor(spot, len(shards), standbys))), 1))
	for i, id := range shards {
		h := &hands[i%len(hands)]
		placements[i].Shard, h.shards = id, append(h.shards, &placements[i])
	}
	for i := range hands {
		d.seat(&hands[i])
	}
	for round := range dealRounds {
		for i := range hands {
			h := &hands[i]
			if round >= sets {
				h.lean(len(h.shards) * (dealRounds - 1 - round) / dealRounds / 4)
			}
			if !d.deal(h, h.shards[len(h.shards)*round/dealRounds:len(h.shards)*(round+1)/dealRounds], standbys) {
				return nil
			}
			h.lean(0)
		}
	}
	return placements
}

func (h *hand) lean(copies int) {
	for _, f := range h.hosts {
		f.lean = copies
	}
}

// best returns the founder of the lowest cost outside the pools of some others, or nil. Equals are drawn by lot.
func (d *dealer) best(others []*founder, cost func(*founder) ([4]int, bool)) (best *founder) {
	var bestCost [4]int
	taken, equals := sitesOf(others), 0
	for _, f := range d.founders {
		if taken.hasPool(f.pool) {
			continue
		}
		c, ok := cost(f)
		if order := slices.Compare(c[:], bestCost[:]); ok && (best == nil || order < 0) {
			best, bestCost, equals = f, c, 1
		} else if ok && order == 0 {
			if equals++; d.rnd.IntN(equals) == 0 {
				best = f
			}
		}
	}
	return best
}

func (d *dealer) seat(h *hand) {
	for range teamSize {
		others, seats := sitesOf(h.seats), map[label]int{}
		for _, f := range d.founders {
			seats[f.pool] += int(truth(f.seated))
		}
		f := d.best(h.seats, func(f *founder) ([4]int, bool) {
			return seatCost(&others, f.site, seats[f.pool]), !f.seated && !f.OnDemand && !f.Leaving()
		})
		if f != nil {
			h.seats, f.seated, f.voters = append(h.seats, f), true, len(h.shards)
		}
	}
}

// deal puts some of a team's shards on one set of machines. It fails if there are too few pools.
func (d *dealer) deal(h *hand, shards []*Placement, standbys bool) bool {
	if len(shards) == 0 {
		return true
	}
	lazy, standby := d.drawSet(h.seats, standbys)
	if lazy == nil {
		return false
	}
	for i := range shards {
		if len(h.seats) > 0 {
			h.seats = append(h.seats[1:], h.seats[0]) // they lead in turn
		}
		var hosts []cluster.Machine
		for _, f := range slices.Concat(h.seats, lazy) {
			hosts = append(hosts, *f.Machine)
		}
		if shards[i].Config = cluster.NewConfig(hosts); standby != nil {
			shards[i].Config = membership.AddStandby(&shards[i].Config, standby.ID, standby.Pool)
		}
	}
	for _, f := range lazy {
		f.voters += len(shards)
	}
	if standby != nil {
		standby.standbys += len(shards)
		lazy = append(lazy, standby)
	}
	h.hosts = append(h.hosts, slices.DeleteFunc(lazy, func(f *founder) bool { return slices.Contains(h.hosts, f) })...)
	return true
}

// drawSet returns lazy voters for some seats, or nil, and their standby if they can have one.
func (d *dealer) drawSet(seats []*founder, standbys bool) (lazy []*founder, standby *founder) {
	for len(seats)+len(lazy) < cluster.ReplicationFactor {
		f := d.draw(slices.Concat(seats, lazy), nil)
		if f == nil {
			return nil, nil
		}
		lazy = append(lazy, f)
	}
	// Each is drawn again in view of the others, since an early choice can leave the last one no way to keep the spread.
	for turn := range 2 * len(lazy) {
		lazy = append(lazy[1:], d.draw(slices.Concat(seats, lazy[1:]), standby))
		if standbys && turn >= len(lazy)-1 {
			standby = d.drawStandby(slices.Concat(seats, lazy))
		}
	}
	for i := 0; i < len(lazy) && standby != nil; i++ {
		// The machine with the most voters is the standby, if the voters' spread allows.
		f, others := lazy[0], sitesOf(slices.Concat(seats, lazy[1:]))
		if f.voters > standby.voters && !f.OnDemand && others.crowding(standby.site) <= others.crowding(f.site) {
			f, standby = standby, f
		}
		lazy = append(lazy[1:], f)
	}
	return lazy, standby
}

func (f *founder) burden() int { return f.voters + f.standbys - f.lean }

func (d *dealer) below(f *founder, ceiling float64) bool {
	return float64(f.voters+f.standbys) < ceiling*d.mean
}

// draw returns the best voter to add to a set.
func (d *dealer) draw(set []*founder, standby *founder) *founder {
	anchored := slices.ContainsFunc(set, func(f *founder) bool { return f.OnDemand })
	others := company{voters: sitesOf(set)}
	if standby != nil {
		set = append(set, standby)
	}
	others.all = sitesOf(set)
	return d.best(set, func(f *founder) ([4]int, bool) {
		_, family := others.voters.sharing(f.site)
		cost := [...]int{0, others.crowding(f.site), f.burden(), family}
		switch {
		case f.Leaving():
			cost[0] = 3
		case f.OnDemand && !anchored && d.below(f, anchorCeiling):
			cost[0] = -1
		case f.OnDemand:
			cost[0] = 2
		case !d.below(f, cluster.SpreadCeiling):
			cost[0] = 1
		}
		return cost, true
	})
}

// drawStandby returns the machine for the standbys of a set of voters, or nil.
func (d *dealer) drawStandby(set []*founder) *founder {
	voters := sitesOf(set)
	return d.best(set, func(f *founder) ([4]int, bool) {
		return [4]int{voters.crowding(f.site), f.burden()}, !f.OnDemand && !f.Leaving() && d.below(f, cluster.SpreadCeiling)
	})
}

func sitesOf(set []*founder) (all sites) {
	for _, f := range set {
		all.add(f.site)
	}
	return all
}
