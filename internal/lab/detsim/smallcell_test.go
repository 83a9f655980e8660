package detsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestADoomedCellGivesItsShardsToOneThatHasOnlyBegun(t *testing.T) {
	for _, pools := range []int{1, 3} {
		t.Run(fmt.Sprint(pools), func(t *testing.T) {
			inGrowingFleet(t, 0, scripted, func(s *stage) {
				planner := s.homes[insist[*wire.Description](s.world, s.inCell(0)[0], &wire.Describe{}).Planner]
				s.order(planner, &wire.SetGrowth{Growth: cluster.Growth{CellMachines: fullCell}})
				s.pass(7 * time.Second)
				for pool := range pools {
					s.addMachine(spotMachine(pool))
				}
				if s.pass(10 * time.Second); len(s.inCell(1)) != pools {
					t.Fatalf("the new cell has %v", s.inCell(1))
				}
				s.setup.replaceTime = 3 * time.Minute
				s.takeWithNotice(30*time.Second, s.inCell(0)...)
				if s.pass(35 * time.Second); slices.ContainsFunc(s.shards(), func(id cluster.ShardID) bool { return s.leader(id) == nil }) {
					fail(lostNeedlessly, "")
				}
			})
		})
	}
}
