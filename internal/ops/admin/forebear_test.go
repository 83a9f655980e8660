package admin

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// One survivor has the whole from before a split, and the other only the lower half.
func TestARecoveryFindsAChildsLastRows(t *testing.T) {
	var survivors []Survivor
	for depth := range cluster.Depth(2) {
		c := cluster.NewConfig([]cluster.Machine{{ID: 1, Pool: "a"}, {ID: 2, Pool: "b"}, {ID: 3, Pool: "c"}, {ID: 4, Pool: "d"}, {ID: 5, Pool: "e"}})
		c.Depth, c.Version = depth, 1+uint64(depth)
		facts := wire.ReplicaFacts{Replica: c.Members[depth].ID, LastIndex: c.Version, Config: c}
		survivors = append(survivors, Survivor{Node: c.Members[depth].Node, Inspection: wire.Inspection{Replicas: []wire.ReplicaFacts{facts}}})
	}
	repairs := Plan(roots(0), survivors)
	if len(repairs) != 2 || repairs[0].Node != survivors[1].Node {
		t.Fatalf("want the parent from its later copy, and then the child: %+v", repairs)
	}
	if child := repairs[1]; child.Node != survivors[0].Node || child.Loss != SavedElsewhere || child.Rebuild.CutUp == nil {
		t.Errorf("the child is not cut out of the whole: %+v", child)
	}
}
