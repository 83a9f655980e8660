package node

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestMachinesThatWereDrainedAndStoppedLeaveNobodyIsolated(t *testing.T) {
	for _, drained := range []bool{true, false} {
		w := newTown(t)
		w.startCells(1, cluster.Format8)
		old := slices.Clone(w.nodes[2:])
		for _, n := range old {
			w.order(n, &wire.Drain{Cancel: !drained})
		}
		w.pass(time.Second)
		for _, n := range old {
			w.stop(n)
		}
		if w.pass(10 * time.Second); w.nodes[0].roster.Isolated() == drained {
			t.Errorf("they were drained: %t, and it counts as isolated: %t", drained, drained)
		}
	}
}
