package node

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/replica/move"
)

func TestAMachineThatWasNeverHeardDoesNotKeepACellWithoutAPlanner(t *testing.T) {
	w := newTown(t)
	table := []cluster.Machine{citizen(1, 0), citizen(2, 0), citizen(3, 0), citizen(4, 0)}
	for _, m := range table[1:] {
		w.start(m, table, atlasOf(cluster.Format8, table))
	}
	wantPlanner := func(id cluster.NodeID) func() {
		return func() {
			for _, n := range w.nodes {
				if n.reporting.to != id {
					t.Fatalf("at %v, %v reports to %v", w.now.Mono, n.Self().ID, n.reporting.to)
				}
			}
		}
	}
	w.pass(move.OfferTime / 2)
	w.pass(5*time.Second, wantPlanner(2))
}
