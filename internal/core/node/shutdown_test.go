package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A stop record takes the place of the mark, with which a node would have resumed alone.
func TestTheWitnessesOfAShutdownOutlastAnyOtherZone(t *testing.T) {
	for machines, want := range map[int]int{6: 0, 9: 8, 30: maxStopWitnesses} {
		w, table := newTown(t), make([]cluster.Machine, machines)
		for i := range table {
			table[i] = citizen(cluster.NodeID(i+1), 0)
			table[i].Zone = cluster.ZoneID(fmt.Sprint(3 * i / machines))
		}
		for _, m := range table {
			w.start(m, table, atlasOf(cluster.Format8, table))
		}
		w.pass(3 * time.Second)
		for _, n := range w.nodes {
			witnesses, lost := n.inquiry.fellowWitnesses(), map[cluster.ZoneID]int{}
			for _, id := range witnesses {
				zone := table[id-1].Zone
				if lost[zone]++; zone != n.Self().Zone && len(witnesses)-lost[zone] < grantsNeeded(len(witnesses)) {
					t.Fatalf("of %d machines, %v cannot do without zone %s: %v", machines, n.Self().ID, zone, witnesses)
				}
			}
			if len(witnesses) != want {
				t.Fatalf("of %d machines, %v has the witnesses %v", machines, n.Self().ID, witnesses)
			}
		}
	}
}

// All are told to restart at once, and one takes seconds longer than the rest.
func TestTheLastNodeToStopHasWitnesses(t *testing.T) {
	hint := func(nodes ...*Node) {
		for _, n := range nodes {
			n.Notify(Notice{AtRisk: true})
		}
	}
	for name, c := range map[string]struct {
		othersTold, toldLate bool
		carryOn, want        int
	}{
		"all were told at once":        {true, false, 0, maxWitnesses},
		"two carry on":                 {true, false, 2, 2},
		"the others crashed":           {false, false, 0, 0},
		"the others had stopped first": {true, true, 0, 0},
	} {
		w, table := newTown(t), make([]cluster.Machine, 7)
		for i := range table {
			table[i] = citizen(cluster.NodeID(i+1), 0)
		}
		for _, m := range table {
			w.start(m, table, atlasOf(cluster.Format8, table))
		}
		w.pass(3 * time.Second)
		last := w.nodes[0]
		if hint(last); c.othersTold {
			hint(w.nodes[1+c.carryOn:]...)
		}
		w.pass(250 * time.Millisecond)
		w.nodes = w.nodes[:1+c.carryOn]
		if w.pass(4500 * time.Millisecond); len(last.inquiry.witnesses()) > c.carryOn {
			t.Fatalf("%s: not all the others are silent", name)
		}
		if c.toldLate {
			hint(last)
		}
		if last.Stop(func() {}); len(last.inquiry.witnesses()) != c.want {
			t.Errorf("%s: its witnesses are %v", name, last.inquiry.witnesses())
		}
	}
}

// Images of the last three must not be able to grant each other's claims.
func TestTheLastThreeOfAShutdownNeedAnEarlierMachine(t *testing.T) {
	w, table := newTown(t), make([]cluster.Machine, 5)
	for i := range table {
		table[i] = citizen(cluster.NodeID(i+1), 0)
	}
	for _, m := range table {
		w.start(m, table, atlasOf(cluster.Format8, table))
	}
	w.pass(3 * time.Second)
	for _, step := range [][]*Node{w.nodes[3:], w.nodes[:3]} {
		for _, n := range step {
			n.Notify(Notice{Doomed: true, Final: true, Left: 30 * time.Second})
		}
		w.pass(time.Second)
		w.nodes = w.nodes[:3]
		w.pass(5 * time.Second)
	}
	last := w.nodes[0]
	if last.Stop(func() {}); grantsNeeded(len(last.inquiry.stopWitnesses())) <= 2 {
		t.Errorf("its witnesses are %v", last.inquiry.stopWitnesses())
	}
}
