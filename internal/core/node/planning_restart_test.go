package node

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

func TestANodeThatKeepsRestartingDoesNotPlan(t *testing.T) {
	w, table := newTown(t), []cluster.Machine{citizen(1, 0), citizen(2, 0), citizen(3, 0)}
	table[0].OnDemand = true
	atlas := atlasOf(cluster.Format7, table)
	for _, m := range table {
		w.start(m, table, atlas)
	}
	wantPlanner := func(when string, id cluster.NodeID) {
		for _, n := range w.nodes {
			if n.reporting.to != id {
				t.Errorf("%s, node %v follows %v", when, n.Self().ID, n.reporting.to)
			}
		}
	}
	looper := w.nodes[0]
	w.pass(time.Minute)
	for range 10 {
		w.stop(looper)
		looper = w.start(table[0], table, atlas)
		w.pass(3 * time.Second)
		wantPlanner("after a restart", 2)
	}
	w.pass(time.Minute)
	wantPlanner("once it stays up", 1)
}
