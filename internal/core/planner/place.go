package planner

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/membership"
)

// setsPerMachine is about how many distinct replica sets a machine starts in.
// Fewer make it rarer that chance failures meet in one shard; more give a lost
// machine's replicas more sources.
const setsPerMachine = 32

// Placement is a shard's first configuration. Its first member leads it.
type Placement struct {
	Shard  cluster.ShardID
	Config cluster.Config
}

// Place returns the first placement of a cell's shards on those of the founders
// that are in it, whatever their order. It returns nil if they lack five pools.
// With standbys, each shard that has a sixth spot pool gets one.
func Place(id cluster.ID, shards []cluster.ShardID, cell cluster.CellID, founders []cluster.Machine, standbys bool) []Placement {
	return place(id, shards, cell, founders, setsPerMachine, standbys)
}

// founder is a machine and what it has been dealt.
type founder struct {
	*cluster.Machine
	site
	// replicas counts only its voters.
	replicas, leaders, standbys int
}

type dealer struct {
	founders []*founder
	rnd      *rand.Rand
	// mean is the replicas that a spot machine has so far.
	mean float64
}

func place(id cluster.ID, shards []cluster.ShardID, cell cluster.CellID, founders []cluster.Machine, perMachine int, standbys bool) []Placement {
	machines := slices.DeleteFunc(slices.Clone(founders), func(m cluster.Machine) bool { return m.Cell != cell })
	slices.SortFunc(machines, func(a, b cluster.Machine) int { return cmp.Compare(a.ID, b.ID) })
	d := dealer{rnd: rand.New(rand.NewPCG(uint64(id), uint64(cell)))}
	names := labels{}
	spot := 0
	for i := range machines {
		d.founders = append(d.founders, &founder{Machine: &machines[i], site: names.site(&machines[i])})
		if !machines[i].OnDemand {
			spot++
		}
	}

	placements := make([]Placement, 0, len(shards))
	perSet := max(len(shards)*cluster.ReplicationFactor/max(len(machines)*perMachine, 1), 1)
	var set []*founder
	var standby *founder
	for i, id := range shards {
		if i%perSet == 0 {
			d.mean = float64((i+perSet)*cluster.ReplicationFactor) / float64(max(spot, 1))
			if set = d.deal(); set == nil {
				return nil
			}
			if standbys {
				set, standby = d.addStandby(set)
			}
		}
		slices.SortStableFunc(set, func(a, b *founder) int { return cmp.Compare(a.leaders, b.leaders) })
		set[0].leaders++
		var hosts [cluster.ReplicationFactor]cluster.Machine
		for j, f := range set {
			f.replicas++
			hosts[j] = *f.Machine
		}
		config := cluster.NewConfig(hosts[:])
		if standby != nil {
			standby.standbys++
			config = membership.AddStandby(&config, standby.ID, standby.Pool)
		}
		placements = append(placements, Placement{id, config})
	}
	return placements
}

// deal draws a replica set, or returns nil if there are too few pools.
func (d *dealer) deal() []*founder {
	d.rnd.Shuffle(len(d.founders), func(i, j int) { d.founders[i], d.founders[j] = d.founders[j], d.founders[i] })
	var set []*founder
	// The second round draws each again in view of the other four, since an early
	// choice can leave the last one no way to keep the spread.
	for range 2 * cluster.ReplicationFactor {
		if len(set) == cluster.ReplicationFactor {
			set = set[1:]
		}
		f := d.draw(set, nil)
		if f == nil {
			return nil
		}
		set = append(set, f)
	}
	return set
}

// addStandby draws the standby for a set, and then all six again in view of the other five.
func (d *dealer) addStandby(set []*founder) ([]*founder, *founder) {
	standby := d.drawStandby(set)
	for i := 0; i < cluster.ReplicationFactor && standby != nil; i++ {
		set = append(set[1:], d.draw(set[1:], standby))
		standby = d.drawStandby(set)
	}
	for i := 0; i < cluster.ReplicationFactor && standby != nil; i++ {
		// The machine with the most voters is the standby, if the voters' spread allows.
		if others := sitesOf(set[1:]); set[0].replicas > standby.replicas && !set[0].OnDemand && others.crowding(standby.site) <= others.crowding(set[0].site) {
			set[0], standby = standby, set[0]
		}
		set = append(set[1:], set[0])
	}
	return set, standby
}

// draw returns the best voter to add to a set.
func (d *dealer) draw(set []*founder, standby *founder) (best *founder) {
	others := company{voters: sitesOf(set), all: sitesOf(set)}
	if standby != nil {
		others.all.add(standby.site)
	}
	var bestCost [4]int
	for _, f := range d.founders {
		held := f.replicas
		if standby != nil {
			held += f.standbys
		}
		outdone := best != nil && bestCost[0]+bestCost[1] == 0 && held > bestCost[2]
		if outdone || others.all.hasPool(f.pool) {
			continue
		}
		_, family := others.voters.sharing(f.site)
		cost := [...]int{0, others.crowding(f.site), held, family}
		switch {
		case f.Leaving():
			cost[0] = 3
		case f.OnDemand:
			cost[0] = 2
		case float64(f.replicas) >= cluster.SpreadCeiling*d.mean:
			cost[0] = 1
		}
		if best == nil || slices.Compare(cost[:], bestCost[:]) < 0 {
			best, bestCost = f, cost
		}
	}
	return best
}

// drawStandby returns the machine for the standbys of a set of voters, or nil.
func (d *dealer) drawStandby(set []*founder) (best *founder) {
	voters := sitesOf(set)
	var bestCost [2]int
	for _, f := range d.founders {
		cost := [...]int{voters.crowding(f.site), f.replicas + f.standbys}
		if f.OnDemand || f.Leaving() || voters.hasPool(f.pool) || float64(cost[1]) >= cluster.SpreadCeiling*d.mean*withStandby {
			continue
		}
		if best == nil || slices.Compare(cost[:], bestCost[:]) < 0 {
			best, bestCost = f, cost
		}
	}
	return best
}

// withStandby is a shard's copies over its voters.
const withStandby = float64(cluster.ReplicationFactor+1) / cluster.ReplicationFactor

func sitesOf(set []*founder) (all sites) {
	for _, f := range set {
		all.add(f.site)
	}
	return all
}
