package planner

import (
	"fmt"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// The planner hears of a wave one notice at a time, and has given room away by the last.
func TestEveryShardOfAFullFleetKeepsACopy(t *testing.T) {
	t.Parallel()
	for _, gone := range []int{9, 10} {
		for _, gap := range []time.Duration{0, 40 * time.Millisecond, 400 * time.Millisecond} {
			t.Run(fmt.Sprint(gone, " of 15, ", gap, " apart"), func(t *testing.T) {
				t.Parallel()
				lost := 0
				for seed := range seeds(0, 30) {
					lost += lostByAFullFleet(t, seed, gone, gap)
				}
				atMost(t, "shards without a copy", lost, 0)
			})
		}
	}
}

func lostByAFullFleet(t *testing.T, seed uint64, gone int, gap time.Duration) int {
	m := newModel(t, layout{pools: []int{3, 3, 3, 3, 3}, shards: 60, bytes: mb, linkRate: 100 * mbit, fill: 1, seed: seed})
	for _, h := range m.hosts {
		h.Capacity = h.used + mb/2 + int64(seed%3)*mb
	}
	m.changed()
	m.run(time.Second)
	for _, i := range m.rnd.Perm(len(m.hosts))[:gone] {
		m.reclaim(30*time.Second, m.hosts[i])
		m.run(gap)
	}
	for range 200 {
		m.run(100 * time.Millisecond)
		if m.count(func(s *replicaSet) bool { return s.config.Voters(cluster.Incoming) < cluster.SavePools }) > 0 {
			t.Fatal("a shard gave up its third voter")
		}
	}
	m.run(11 * time.Second)
	return m.count(func(s *replicaSet) bool { return m.holders(s) == 0 })
}
