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
		if n := len(pools[cell]); n < cluster.Copies {
			return fmt.Errorf("cell %d of %d would have machines in %d pools, and needs %d: add machines in other pools, or use fewer cells",
				cell, spec.Cells, n, cluster.Copies)
		}
	}
	for i := range machines {
		machines[i].Cell = cellOf[machines[i].ID]
	}
	return nil
}

// ChooseCell returns the cell for a new machine. Cells are drawn by how far they
// are short of its pool, with its id as the seed, so that a burst of machines
// that see the same atlas spreads out.
func ChooseCell(atlas cluster.Atlas, m *cluster.Machine) cluster.CellID {
	most := 0
	for i := range atlas {
		most = max(most, atlas[i].Pools[m.Pool])
	}
	// A cell that is not short keeps a small chance, for bursts beyond the shortfall.
	const levelShare = 0.1
	rnd := rand.New(rand.NewPCG(uint64(m.ID), 0))
	best, soonest := 0, math.Inf(1)
	for i := range atlas {
		need := float64(most-atlas[i].Pools[m.Pool]) + levelShare
		if draw := rnd.ExpFloat64() / need; draw < soonest {
			best, soonest = i, draw
		}
	}
	return cluster.CellID(best)
}

// maxContacts is how many of a cell's machines its summary names.
const maxContacts = 5

// Summary returns the cell's row for the atlas. A brief silence does not change it.
func (p *Planner) Summary() cluster.CellSummary {
	summary := cluster.CellSummary{Cell: p.cell, Pools: map[cluster.PoolID]int{}}
	// Contacts are on-demand machines, then one of each spot pool, then the rest.
	var ranks [3][]cluster.Contact
	for _, m := range p.machines {
		if !m.listed || m.cond >= leaving {
			continue
		}
		rank := 2
		if m.OnDemand {
			rank = 0
		} else if summary.Pools[m.Pool] == 0 {
			rank = 1
		}
		ranks[rank] = append(ranks[rank], m.Contact())
		summary.Pools[m.Pool]++
	}
	contacts := slices.Concat(ranks[:]...)
	summary.Contacts = contacts[:min(len(contacts), maxContacts)]
	return summary
}
