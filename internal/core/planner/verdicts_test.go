package planner

import (
	"math/rand/v2"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestAParentSpeaksAgainstAChildOnlyIfItHasNotSplit(t *testing.T) {
	child := cluster.History{Version: 6, Revivals: []cluster.Revival{{Shard: 1, From: 5, At: 1}}}
	for depth := range cluster.Depth(3) {
		p := New(cluster.Spec{ID: 1, Shards: 1, Cells: 1}, 0, 1, rand.New(rand.NewPCG(1, 1)))
		expect(p, 0).config = cluster.Config{Version: 20, Depth: depth}
		if got := isFormer(p, 1, child); got != (depth == 0) {
			t.Errorf("beside a parent of depth %d, the child is a former self: %t", depth, got)
		}
	}
}

// The shard has lost its majority, since three of its voters' machines are among those on old disks.
func TestASurvivorOfTheShardHaltsItsFormerSelf(t *testing.T) {
	p := New(cluster.Spec{ID: 1, Shards: 1, Cells: 1}, 0, 1, rand.New(rand.NewPCG(1, 1)))
	expect(p, 0).config = cluster.Config{Version: 20, Revivals: []cluster.Revival{{From: 5, At: 1}}}
	for _, version := range []uint64{5, 6} {
		ack := p.Observe(2, &wire.Report{Seq: version, Full: true, Strays: []wire.Stray{{Replica: 7, History: &cluster.History{Version: version}}}})
		if halted := ack != nil && ack.Halted != nil; halted != (version == 6) || Verdicts(p) != nil {
			t.Errorf("a stray of version %d gets %+v", version, ack)
		}
	}
}
