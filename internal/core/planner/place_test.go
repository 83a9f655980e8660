package planner

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

func TestFoundDealsPoolsEvenly(t *testing.T) {
	spec := cluster.Spec{ID: 1, Shards: 1000, Cells: 16}
	machines := layout{pools: []int{500, 137, 137, 137, 137, 136, 136, 136, 136, 136, 136, 136}, onDemand: 60}.founders(rand.New(rand.NewPCG(1, 1)))
	if err := Found(spec, machines); err != nil {
		t.Fatal(err)
	}
	counts := map[cluster.PoolID][]int{}
	for _, m := range machines {
		pools := []cluster.PoolID{m.Pool, "all"}
		if m.OnDemand {
			pools = append(pools, "on demand")
		}
		for _, pool := range pools {
			if counts[pool] == nil {
				counts[pool] = make([]int, spec.Cells)
			}
			counts[pool][m.Cell]++
		}
	}
	for pool, cells := range counts {
		if limit := map[cluster.PoolID]int{"all": 2, "on demand": 2}[pool]; slices.Max(cells)-slices.Min(cells) > 1+limit {
			t.Errorf("%s by cell: %v", pool, cells)
		}
	}
}

func TestFoundNeedsFivePoolsInEachCell(t *testing.T) {
	machines := layout{pools: []int{2, 2, 2, 2, 1}}.founders(rand.New(rand.NewPCG(1, 1)))
	before := slices.Clone(machines)
	err := Found(cluster.Spec{Shards: 8, Cells: 2}, machines)
	if err == nil || !strings.Contains(err.Error(), "4 pools") || !slices.Equal(machines, before) {
		t.Errorf("got %v", err)
	}
	if placed := Place(0, cluster.Spec{Shards: 8, Cells: 1}.FoundingMap().ShardsIn(0), 0, machines[:8], false); placed != nil {
		t.Errorf("placed on four pools: %v", placed)
	}
}

func TestPlace(t *testing.T) {
	for name, l := range map[string]layout{"dozen": dozen, "forty": forty, "larkfield": larkfield} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newModel(t, l)
			atMost(t, "crowded shards", m.crowded(), 0)
			atMost(t, "share on demand", m.onDemandShare(), 0)
			atMost(t, "bytes over the pool's mean", m.poolSkew(), 1.1)
			atMost(t, "bytes over the cell's mean", peak(m.survivors(), used), 1.35)
			atMost(t, "leaders over the mean", peak(m.seats(), m.leaders()), 1.15)
			m.checkWhole(t)

			founders := l.founders(m.rnd)
			placed := Place(m.spec.ID, m.spec.FoundingMap().ShardsIn(0), 0, founders, false)
			if slices.Reverse(founders); !reflect.DeepEqual(placed, Place(m.spec.ID, m.spec.FoundingMap().ShardsIn(0), 0, founders, false)) {
				t.Error("the placement depends on the founders' order")
			}
		})
	}
}

func TestPlaceInAnyFleetOfFivePools(t *testing.T) {
	rnd := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		l := layout{pools: make([]int, 2+rnd.IntN(6)), onDemand: 3 + rnd.IntN(4)}
		for i := range l.pools {
			l.pools[i] = 1 + rnd.IntN(8)
		}
		spec := cluster.Spec{ID: 1, Shards: 1 + rnd.Uint32N(40), Cells: 1}
		placed := Place(spec.ID, spec.FoundingMap().ShardsIn(0), 0, l.founders(rnd), false)
		if len(placed) != int(spec.Shards) {
			t.Fatalf("%+v: %d placements", l, len(placed))
		}
		for _, p := range placed {
			if err := p.Config.Validate(); err != nil || len(p.Config.Members) != cluster.ReplicationFactor {
				t.Fatalf("%+v: %v: %+v", l, err, p)
			}
		}
	}
}

func TestJoinersGoWhereTheirPoolIsShort(t *testing.T) {
	var atlas cluster.Atlas
	for _, n := range []int{30, 0, 15, 30} {
		atlas = append(atlas, cluster.CellSummary{Pools: map[cluster.PoolID]int{"a": n}})
	}
	var silent []cluster.CellID
	joined := func(pool cluster.PoolID) (cells [4]int) {
		for id := range cluster.NodeID(900) {
			cells[ChooseCell(atlas, silent, &cluster.Machine{ID: id, Pool: pool})]++
		}
		return cells
	}
	if cells := joined("a"); cells[0]+cells[3] > 20 || cells[1] < 550 || cells[2] < 250 {
		t.Errorf("a pool that two cells are short of: %v", cells)
	}
	if cells := joined("new"); cells[1] < 450 || cells[2] < 225 {
		t.Errorf("a new pool, where two cells are short of machines: %v", cells)
	}
	atlas[1], atlas[2], silent = atlas[0], atlas[0], []cluster.CellID{3}
	if cells := joined("a"); cells[3] < 880 {
		t.Errorf("where one cell is dead: %v", cells)
	}
	silent = nil
	if cells := joined("new"); slices.Min(cells[:]) < 180 {
		t.Errorf("a new pool: %v", cells)
	}
	if cell := ChooseCell(nil, nil, &cluster.Machine{}); cell != 0 {
		t.Errorf("with no atlas, cell %d", cell)
	}
}

func TestNoFounderIsBelowTheFloor(t *testing.T) {
	machines := dozen.founders(rand.New(rand.NewPCG(1, 1)))
	machines[3].Formats.Newest = cluster.BuildFormats.Oldest - 1
	if err := Found(cluster.Spec{Shards: 8, Cells: 1}, machines); err == nil || !strings.Contains(err.Error(), "reads only up to format") {
		t.Errorf("got %v", err)
	}
}
