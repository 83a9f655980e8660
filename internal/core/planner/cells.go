package planner

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Found deals a new cluster's machines over its cells, setting each one's Cell.
// Every pool is dealt evenly. On an error the machines are left as they were.
func Found(spec cluster.Spec, machines []cluster.Machine) error {
	if err := spec.Validate(); err != nil {
		return err
	}
	if err := CheckFounders(machines); err != nil {
		return err
	}
	dealt := slices.Clone(machines)
	slices.SortFunc(dealt, func(a, b cluster.Machine) int { return cmp.Or(cmp.Compare(a.Pool, b.Pool), cmp.Compare(a.ID, b.ID)) })
	cellOf := map[cluster.NodeID]cluster.CellID{}
	pools := make([]map[cluster.PoolID]int, spec.Cells)
	for cell := range pools {
		pools[cell] = map[cluster.PoolID]int{}
	}
	// Going on from where the last pool ended evens out the cells' sizes too.
	next := 0
	for _, m := range dealt {
		cellOf[m.ID] = cluster.CellID(next)
		pools[next][m.Pool]++
		next = (next + 1) % len(pools)
	}
	for cell := range pools {
		if n := len(pools[cell]); n < cluster.ReplicationFactor {
			return fmt.Errorf("cell %d of %d would have machines in %d pools, and needs %d: add machines in other pools, or use fewer cells",
				cell, spec.Cells, n, cluster.ReplicationFactor)
		}
	}
	for i := range machines {
		machines[i].Cell = cellOf[machines[i].ID]
	}
	return nil
}

// CheckFounders refuses machines of a release that this one cannot run beside.
func CheckFounders(machines []cluster.Machine) error {
	for i := range machines {
		if err := cluster.BuildFormats.CheckPeer(&machines[i], cluster.BuildFormats.Oldest); err != nil {
			return err
		}
	}
	return nil
}

// levelShare is the small chance that a cell keeps though it is not short, for bursts beyond the shortfall.
const levelShare = 0.1

// ChooseCell returns the cell for a new machine. Cells are drawn by how far they
// are short of its pool and of machines, with its id as the seed, so that a burst
// of machines that see the same atlas spreads out. A silent cell counts as empty.
// One that is short of pools and lacks this one comes before all that have enough.
func ChooseCell(atlas cluster.Atlas, silent []cluster.CellID, m *cluster.Machine) cluster.CellID {
	type tally struct{ own, all, pools int }
	tallies, most := make([]tally, len(atlas)), tally{pools: 1}
	for i, row := range atlas {
		if slices.Contains(silent, cluster.CellID(i)) {
			continue
		}
		t := tally{own: row.Pools[m.Pool], pools: len(row.Pools)}
		for _, machines := range row.Pools {
			t.all += machines
		}
		tallies[i], most = t, tally{max(most.own, t.own), max(most.all, t.all), max(most.pools, t.pools)}
	}
	rnd := rand.New(rand.NewPCG(uint64(m.ID), 0))
	best, soonest := 0, math.Inf(1)
	lacks := func(t tally) bool { return t.own == 0 && t.pools < cluster.ReplicationFactor }
	needed := slices.ContainsFunc(tallies, lacks)
	for i, t := range tallies {
		if needed && t.pools >= cluster.ReplicationFactor {
			continue
		}
		need := float64(most.own-t.own) + float64(most.all-t.all)/float64(most.pools) + levelShare
		if t.own == 0 {
			need += float64(max(cluster.ReplicationFactor-t.pools, 0)) // each missing pool costs every shard a copy
		}
		if draw := rnd.ExpFloat64() / need; draw < soonest {
			best, soonest = i, draw
		}
	}
	return cluster.CellID(best)
}

// Needs reports whether some cell is short of pools, and lacks this one.
func Needs(atlas cluster.Atlas, pool cluster.PoolID) bool {
	return slices.ContainsFunc(atlas, func(row cluster.CellSummary) bool { return row.Pools[pool] == 0 && row.ShortOfPools() })
}

// MayReplace reports whether a new machine could be the replacement of one whose death the atlas does
// not show yet, and without whose zone, a third of the pools, its cell is short of them. No machine can change its cell later.
func MayReplace(atlas cluster.Atlas, silent []cluster.CellID, pool cluster.PoolID) bool {
	return len(atlas) > 1 && len(silent) == 0 && !Needs(atlas, pool) &&
		slices.ContainsFunc(atlas, func(row cluster.CellSummary) bool {
			return row.Pools[pool] == 1 && 2*len(row.Pools)/3 < cluster.ReplicationFactor
		})
}

// Summary returns the cell's row for the atlas. A brief silence does not change it.
func (p *Planner) Summary() cluster.CellSummary {
	summary := cluster.CellSummary{Cell: p.cell, Pools: map[cluster.PoolID]int{}, Leaderless: p.known == 0 && len(p.shards) > 0}
	summary.Needy = p.handover.mayAsk && p.handover.inNeed()
	if summary.Open = p.handover.opens(); p.splits.bytes > 0 || p.handover.full > 0 || p.grown() {
		summary.Shards = len(p.shards)
	}
	// The first contacts must not die together, so each pool has one before any has two.
	const self, firstOfSpotPool, firstOfPool, staying, other = 0, 1, 2, 3, 4
	var ranks [other + 1][]cluster.Contact
	for _, m := range p.fleet.machines {
		if !m.listed || m.Gone || m.Fenced {
			continue
		}
		rank := staying
		switch {
		case m.ID == p.self:
			rank = self
		case m.cond >= leaving:
			rank = other
		case summary.Pools[m.Pool] == 0 && !m.OnDemand:
			rank = firstOfSpotPool
		case summary.Pools[m.Pool] == 0:
			rank = firstOfPool
		}
		ranks[rank] = append(ranks[rank], m.Contact())
		if m.cond < leaving {
			summary.Pools[m.Pool]++
		}
		if newest := max(m.Formats.Newest, 1); summary.Readable == 0 || newest < summary.Readable {
			summary.Readable = newest
		}
	}
	summary.Contacts = slices.Concat(ranks[:]...)
	summary.Vacant = (int(p.cell) >= p.homes && !summary.Open) || (p.grown() && len(p.shards) == 0 && !p.handover.fit)
	return summary
}
