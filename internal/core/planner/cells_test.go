package planner

import (
	"fmt"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

func TestANewcomerWaitsIfAZonesLossCouldLeaveACellShort(t *testing.T) {
	for pools, want := range map[int]bool{5: true, 6: true, 7: true, 8: false, 9: false} {
		row := cluster.CellSummary{Pools: map[cluster.PoolID]int{}}
		for i := range pools {
			row.Pools[cluster.PoolID(fmt.Sprint(i))] = 1
		}
		if got := MayReplace(cluster.Atlas{row, row}, nil, "0"); got != want {
			t.Errorf("in cells of %d pools, it waits: %t", pools, got)
		}
	}
}
