package admin

import (
	"fmt"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// roots returns some of a cluster's eight.
func roots(shards ...cluster.ShardID) Scope {
	return Scope{cluster.Spec{Shards: 8, Cells: 1}, shards}
}

func TestARecoveryGivesEachHashOneOwner(t *testing.T) {
	config := func(depth cluster.Depth) cluster.Config {
		c := cluster.NewConfig([]cluster.Machine{{ID: 1, Pool: "a"}, {ID: 2, Pool: "b"}, {ID: 3, Pool: "c"}, {ID: 4, Pool: "d"}, {ID: 5, Pool: "e"}})
		c.Depth, c.Version = depth, 1+uint64(depth)
		return c
	}
	has := func(facts wire.ReplicaFacts) wire.Inspection {
		return wire.Inspection{Replicas: []wire.ReplicaFacts{facts}}
	}
	old := func() wire.Inspection { return has(wire.ReplicaFacts{LastIndex: 5, Config: config(0)}) }
	hollow := func() wire.Inspection {
		return has(wire.ReplicaFacts{Shard: 8, Config: config(1), Unreadable: true, Hollow: true})
	}
	for name, c := range map[string]struct {
		held []wire.Inspection
		want string
	}{
		"a child lives, and the parent's copy is from before it": {
			[]wire.Inspection{old(), has(wire.ReplicaFacts{Shard: 8, Config: config(1), HasLeader: true})}, "[0/1 on 1]",
		},
		"only a grandchild lives": {
			[]wire.Inspection{has(wire.ReplicaFacts{Shard: 24, Config: config(2), HasLeader: true})}, "[0/1 empty 8/2 empty]",
		},
		"only the planner knows": {
			[]wire.Inspection{old(), {Depths: map[cluster.ShardID]cluster.Depth{0: 2}}}, "[0/2 on 1 8/1 unborn 16/2 unborn]",
		},
		"the split is in a log": {
			[]wire.Inspection{has(wire.ReplicaFacts{LastIndex: 6, Config: config(0), Later: []cluster.Config{config(1)}})}, "[0/1 on 1 8/1 unborn]",
		},
		"a shard splits between two answers": {
			[]wire.Inspection{has(wire.ReplicaFacts{Config: config(0), HasLeader: true}), old(), has(wire.ReplicaFacts{Shard: 8, LastIndex: 6, Config: config(1)})}, "[]",
		},
		"the parent is rebuilt from another copy": {
			[]wire.Inspection{old(), has(wire.ReplicaFacts{LastIndex: 9, Config: config(2)})}, "[0/2 on 2 8/1 cut from 0/2 16/2 cut from 0/2]",
		},
		"a majority has no rows": {[]wire.Inspection{hollow(), hollow(), hollow()}, "[0/1 empty 8/1 empty]"},
	} {
		var survivors []Survivor
		for i, held := range c.held {
			for j := range held.Replicas {
				held.Replicas[j].Replica = cluster.ReplicaID(i + 1)
			}
			survivors = append(survivors, Survivor{Node: cluster.NodeID(i + 1), Inspection: held})
		}
		var plan []string
		for _, r := range Plan(roots(0), survivors) {
			how := fmt.Sprint("on ", uint64(r.Node))
			if from := r.Rebuild.CutUp; from != nil {
				how = fmt.Sprintf("cut from %d/%d", from.Shard, from.Depth)
			} else if r.Unborn {
				how = "unborn"
			} else if r.Loss == AllLost && r.Discards == nil {
				how = "empty"
			}
			plan = append(plan, fmt.Sprintf("%d/%d %s", r.Shard(), r.Rebuild.Depth, how))
		}
		if got := fmt.Sprint(plan); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func TestAShardIsRebuiltOnlyOnceItsOldCopiesAreNotNeeded(t *testing.T) {
	repair := func(shard cluster.ShardID, node cluster.NodeID, unborn bool) Repair {
		return Repair{Node: node, Rebuild: wire.Rebuild{Replica: wire.ReplicaFacts{Shard: shard}}, Unborn: unborn}
	}
	now, later := roots(0, 1).Round([]Repair{repair(0, 1, false), repair(1, 2, false), repair(8, 2, false), repair(24, 1, true)})
	if len(now) != 3 || len(later) != 1 || later[0].Shard() != 8 {
		t.Errorf("now %+v, and later %+v", now, later)
	}
}
