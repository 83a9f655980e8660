package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A stop record takes the place of the mark, with which a node would have resumed alone.
func TestTheWitnessesOfAShutdownOutlastAnyOtherZone(t *testing.T) {
	for machines, want := range map[int]int{6: 0, 9: maxWitnesses, 30: maxWitnesses} {
		w, table := newTown(t), make([]cluster.Machine, machines)
		for i := range table {
			table[i] = citizen(cluster.NodeID(i+1), 0)
			table[i].Zone = cluster.ZoneID(fmt.Sprint(3 * i / machines))
		}
		for _, m := range table {
			w.start(m, table, atlasOf(cluster.Format4, table))
		}
		w.pass(3 * time.Second)
		for _, n := range w.nodes {
			witnesses, lost := n.fellowWitnesses(), map[cluster.ZoneID]int{}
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
