package detsim

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

func (w *world) spot() []*machine {
	return w.machinesWhere(func(m *machine) bool { return m.up() && !m.facts.OnDemand })
}

// Each anchor must take over and park all its shards, through one thin link.
func TestEveryShardParksOnItsAnchor(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			const shards = 900
			inFleet(t, seed, 12, 1, shards, func(w *world) {
				w.setup.onDemand, w.setup.standbys = 3, true
				w.setup.memoryBytes, w.setup.checkpointBytes, w.maxEvents = 256<<20, 16<<20, math.MaxInt
				w.gather()
				for _, m := range w.machines {
					m.process.sent, m.process.stepped = nil, nil // there are too many replicas to watch
				}
				w.create()
				w.pass(10 * time.Second)
				w.limitLinks(200_000)
				for _, m := range w.spot() {
					w.doom(m, 30*time.Second)
				}
				w.pass(31 * time.Second)
				kept := map[cluster.ShardID]bool{}
				for _, m := range w.running() {
					for _, r := range m.node.Replicas() {
						c := r.Config()
						if c.Quorum(c.Select(func(v *cluster.Member) bool { return slices.Contains(w.running(), w.homes[v.Node]) })) {
							kept[r.Shard()] = true
						}
					}
				}
				if len(kept) < shards {
					t.Errorf("%d shards lose their majority", shards-len(kept))
				}
			})
		})
	}
}
