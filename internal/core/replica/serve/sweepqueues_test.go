package serve

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
)

// crowdedNode is a node, and the group and office of each of its shards. It counts the looks at any of them.
type crowdedNode struct {
	Host
	Group
	Office
	shards []*Shard
	config cluster.Config
	looks  int
}

func (n *crowdedNode) Len() int                { return len(n.shards) }
func (n *crowdedNode) At(i int) *Shard         { n.looks++; return n.shards[i] }
func (n *crowdedNode) Config() *cluster.Config { n.looks++; return &n.config }
func (*crowdedNode) Backlog() int              { return 0 }
func (*crowdedNode) HandingOver() bool         { return false }
func (*crowdedNode) Parking() bool             { return false }
func (*crowdedNode) Full() bool                { return false }
func (*crowdedNode) Unapplied() int            { return 0 }
func (*crowdedNode) HasTime(Load) bool         { return true }

// looksForSteps has every shard of a node owe a step, and returns the looks that the first hundred take.
func looksForSteps(t *testing.T, shards int) int {
	n := &crowdedNode{config: cluster.NewConfig([]cluster.Machine{{ID: 1, Pool: "a"}, {ID: 2, Pool: "b"}, {ID: 3, Pool: "c"}})}
	env := Env{Spec: cluster.Spec{ID: 1, Shards: uint32(shards), Cells: 1}, Memory: budget.ForNode(1 << 30), Rand: rand.New(rand.NewPCG(1, 1))}
	f := NewFront(env, n, time.Second)
	for id := range cluster.ShardID(shards) {
		s := f.NewShard(id, env.Spec.Hashes(id, 0), n, &Ledger{})
		s.Lead(n, 1, 1).tip = &Ledger{}
		n.shards = append(n.shards, s)
	}
	for _, s := range n.shards {
		s.leader.sweep.note(&eval.Effects{Dead: true, AddedBytes: 8 << 20})
	}
	f.now += TickInterval
	f.Sweep()
	n.looks = 0
	stepped := map[*sweep]bool{}
	for range 100 {
		if len(f.sweeps.running) != maxSweeps {
			t.Fatalf("%d steps are under way", len(f.sweeps.running))
		}
		s := f.sweeps.running[0]
		stepped[s] = true
		s.endStep()
		f.Sweep()
	}
	if len(stepped) != 100 {
		t.Errorf("the steps went to only %d shards", len(stepped))
	}
	return n.looks
}

func TestChoosingAStepCostsTheSameWithAnyNumberOfShards(t *testing.T) {
	if few, many := looksForSteps(t, 500), looksForSteps(t, 20_000); many > few {
		t.Errorf("a hundred steps take %d looks at 500 shards, and %d at 20,000", few, many)
	}
}
