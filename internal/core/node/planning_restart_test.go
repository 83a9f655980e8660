package node

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

func TestANodeThatKeepsRestartingDoesNotPlan(t *testing.T) {
	// Below Format5 some machine might not rank it lower.
	for format, want := range map[cluster.Format]cluster.NodeID{cluster.Format4: 1, cluster.Format5: 2} {
		w, table := newTown(t), []cluster.Machine{citizen(1, 0), citizen(2, 0), citizen(3, 0)}
		table[0].OnDemand = true
		atlas := atlasOf(format, table)
		for _, m := range table {
			w.start(m, table, atlas)
		}
		wantPlanner := func(when string, id cluster.NodeID) {
			for _, n := range w.nodes {
				if n.reporting.to != id {
					t.Errorf("at format %d, %s, node %v follows %v", format, when, n.Self().ID, n.reporting.to)
				}
			}
		}
		looper := w.nodes[0]
		w.pass(time.Minute)
		for range 10 {
			w.stop(looper)
			looper = w.start(table[0], table, atlas)
			w.pass(3 * time.Second)
			wantPlanner("after a restart", want)
		}
		w.pass(time.Minute)
		wantPlanner("once it stays up", 1)
	}
}
