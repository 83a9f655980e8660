package admin

import (
	"slices"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// One survivor has the whole from before a split, and the other only the lower half.
func TestOpenBugARecoveryPassesOverAChildsLastRows(t *testing.T) {
	var survivors []Survivor
	for depth := range cluster.Depth(2) {
		c := cluster.NewConfig([]cluster.Machine{{ID: 1, Pool: "a"}, {ID: 2, Pool: "b"}, {ID: 3, Pool: "c"}, {ID: 4, Pool: "d"}, {ID: 5, Pool: "e"}})
		c.Depth, c.Version = depth, 1+uint64(depth)
		facts := wire.ReplicaFacts{Replica: c.Members[depth].ID, LastIndex: c.Version, Config: c}
		survivors = append(survivors, Survivor{Node: c.Members[depth].Node, Inspection: wire.Inspection{Replicas: []wire.ReplicaFacts{facts}}})
	}
	if slices.ContainsFunc(Plan(roots(0), survivors), func(r Repair) bool { return r.Loss == AllLost }) {
		t.Skip("expected to fail: the child is recreated empty (journal/bugs/missed-split-drops-a-half.md)")
	}
	t.Error("the bug no longer shows: make this an ordinary test")
}
