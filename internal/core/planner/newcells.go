package planner

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// This file says when a cell is added, and where new machines go from then on.

func machinesIn(row *cluster.CellSummary) (n int) {
	for _, machines := range row.Pools {
		n += machines
	}
	return n
}

// hasEnough reports whether a cell wants no more machines of a pool, given the size of a full one. Pools may
// grow one after another. So the first leave room for the rest, and a full cell still takes those that it has few of.
func hasEnough(row *cluster.CellSummary, pool cluster.PoolID, full int) bool {
	own, all := row.Pools[pool], machinesIn(row)
	return (all >= full && 2*len(row.Pools)*own >= full) || (2*all >= full && 4*own >= full)
}

// Outgrown reports whether a new machine of a pool should begin another cell. All cells must take shards, and agree on the time.
func Outgrown(spec cluster.Spec, atlas cluster.Atlas, pool cluster.PoolID) bool {
	growth, _ := atlas.Growth()
	return growth.CellMachines > 0 && len(atlas) < cluster.MaxCells && atlas.Homes(spec) == len(atlas) &&
		!slices.ContainsFunc(atlas, func(row cluster.CellSummary) bool { return row.Apart || !hasEnough(&row, pool, growth.CellMachines) })
}

// ChooseGrownCell is ChooseCell once a cell has been added. Cells are then of any size, so each is short by the shards that it has.
// A cell therefore gets the replacements of its own machines, and the newest grows by those that no other wants.
func ChooseGrownCell(atlas cluster.Atlas, silent []cluster.CellID, m *cluster.Machine) cluster.CellID {
	growth, _ := atlas.Growth()
	atlas = slices.Clone(atlas)
	shards, own, all := 0, 1, 1
	for i := range atlas {
		if slices.Contains(silent, cluster.CellID(i)) {
			atlas[i].Pools = nil
		}
		shards, own, all = shards+atlas[i].Shards, own+atlas[i].Pools[m.Pool], all+machinesIn(&atlas[i])
	}
	rnd := rand.New(rand.NewPCG(uint64(m.ID), 0))
	best, bestRank := 0, []float64{math.Inf(1)}
	for i := range atlas {
		row := &atlas[i]
		share, lacks := float64(row.Shards)/float64(max(shards, 1)), row.Pools[m.Pool] == 0
		need := max(share*float64(own)-float64(row.Pools[m.Pool]), 0) + max(share*float64(all)-float64(machinesIn(row)), 0)/float64(max(len(row.Pools), 1))
		rank := []float64{truth(!lacks || !row.ShortOfPools() || row.Shards == 0), truth(!lacks || row.Vacant), 0, truth(row.Vacant), rnd.ExpFloat64() / (need + levelShare)}
		if growth.CellMachines > 0 && hasEnough(row, m.Pool, growth.CellMachines) {
			rank[2] = float64(machinesIn(row))
		}
		if slices.Compare(rank, bestRank) < 0 {
			best, bestRank = i, rank
		}
	}
	return cluster.CellID(best)
}
