package planner

import (
	"math/rand/v2"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// arrivals places machines as seeds do, in a cluster whose shards follow its machines at once.
type arrivals struct {
	atlas cluster.Atlas
	rnd   *rand.Rand
}

func newArrivals() *arrivals {
	a := &arrivals{cluster.Atlas{{Pools: map[cluster.PoolID]int{}, Growth: cluster.DefaultGrowth, GrowthSet: 1}}, rand.New(rand.NewPCG(1, 1))}
	for pool := range 6 {
		a.grow(pool)
	}
	return a
}

func (a *arrivals) place(pool int) *cluster.CellSummary {
	m := &cluster.Machine{ID: cluster.NodeID(a.rnd.Uint64()), Pool: poolName(pool)}
	if Outgrown(cluster.Spec{Cells: 1}, a.atlas, m.Pool) {
		a.atlas = append(a.atlas, cluster.CellSummary{Pools: map[cluster.PoolID]int{}, Vacant: true})
	}
	row := &a.atlas[ChooseGrownCell(a.atlas, nil, m)]
	row.Pools[m.Pool]++
	return row
}

func (a *arrivals) grow(pool int) {
	row := a.place(pool)
	if row.Open = !row.ShortOfPools() && machinesIn(row) >= Opening(144); row.Open {
		row.Shards, row.Vacant = 100*machinesIn(row), false
	}
}

func TestCellsStayBoundedAsAFleetGrows(t *testing.T) {
	a := newArrivals()
	for range 2000 {
		a.grow(max(a.rnd.IntN(11)-2, 0)) // one pool has over a quarter
	}
	for i := range a.atlas {
		if n := machinesIn(&a.atlas[i]); n > 160 || (n < 120 && i < len(a.atlas)-2) {
			t.Errorf("cell %d of %d has %v", i, len(a.atlas), a.atlas[i].Pools)
		}
	}
}

func TestPoolsThatGrowInTurnOpenACell(t *testing.T) {
	a := newArrivals()
	for i := range 6 * 43 {
		a.grow(i / 43)
	}
	if len(a.atlas) != 2 || !a.atlas[1].Open {
		t.Errorf("%+v", a.atlas)
	}
}

func TestReplacementsGoWhereTheShardsAre(t *testing.T) {
	a := newArrivals()
	for i := range 174 {
		a.grow(i % 6)
	}
	for i := range a.atlas {
		delete(a.atlas[i].Pools, poolName(0))
	}
	for range 30 {
		a.place(0)
	}
	if old := a.atlas[0].Pools[poolName(0)]; old < 22 || old > 25 {
		t.Errorf("the full cell has %d replacements for 24 machines: %+v", old, a.atlas)
	}
}

func TestNoCellIsAddedWhileRunningTimesDiffer(t *testing.T) {
	a := newArrivals()
	a.atlas[0].Apart = true
	for i := range 200 {
		a.grow(i % 6)
	}
	atMost(t, "cells", len(a.atlas), 1)
}

func TestAnEmptiedCellGetsNoMachineWhileAnotherHasRoom(t *testing.T) {
	a := newArrivals()
	a.atlas = append(a.atlas, cluster.CellSummary{Pools: map[cluster.PoolID]int{}, Open: true, Vacant: true})
	for i := range 60 {
		a.place(i % 6)
	}
	atMost(t, "machines in the emptied cell", machinesIn(&a.atlas[1]), 0)
}
