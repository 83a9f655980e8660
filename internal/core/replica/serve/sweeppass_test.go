package serve

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A node of 200 GB leads about 700 shards. Here every step finds nothing, and takes no time.
func TestAPassOverColdKeysEndsWithinAnHour(t *testing.T) {
	const shards, keys, keyBytes, watched = 700, 400_000, 125, time.Minute
	n := &crowdedNode{config: cluster.NewConfig([]cluster.Machine{{ID: 1, Pool: "a"}, {ID: 2, Pool: "b"}, {ID: 3, Pool: "c"}})}
	env := Env{Spec: cluster.Spec{ID: 1, Shards: shards, Cells: 1}, Memory: budget.ForNode(1 << 30), Rand: rand.New(rand.NewPCG(1, 1))}
	f := NewFront(env, n, time.Second)
	for id := range cluster.ShardID(shards) {
		s := f.NewShard(id, env.Spec.Hashes(id, 0), n, &Ledger{})
		l := s.Lead(n, 1, 1)
		l.tip = &Ledger{Keys: keys, Bytes: keys * keyBytes}
		l.sweep.queueSeen, l.sweep.begun, l.sweep.from = true, true, []byte{}
		n.shards = append(n.shards, s)
		l.ReviewSweep()
	}
	steps := map[*sweep]int{}
	for end := f.now + watched; f.now < end; f.now += time.Millisecond {
		f.Sweep()
		for _, s := range f.sweeps.running {
			if s.running {
				steps[s]++
				s.endStep()
			}
		}
	}
	for _, s := range n.shards {
		inAnHour := steps[&s.leader.sweep] * sweepRows * int(time.Hour/watched)
		if inAnHour < keys || inAnHour > 2*keys {
			t.Fatalf("an hour's steps would pass %d of a shard's %d keys", inAnHour, keys)
		}
	}
}
