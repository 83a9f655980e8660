package detsim

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Leading costs a machine's link far more than following. The simulation's links carry no snapshots, so this looks at the order of the steps.
func TestHandoversWaitForTheFirstCopies(t *testing.T) {
	t.Parallel()
	const shards = 200
	inFleet(t, 1, 6, 1, shards, func(w *world) {
		holders := foundUnwatched(w)
		w.setup.copyTime = 1500 * time.Millisecond
		addThreeUnwatched(w)
		w.pass(time.Second)
		takeHolders(0)(w, holders)
		count := func() (copied, led int) {
			has := map[cluster.ShardID]bool{}
			for _, m := range w.machines[len(holders):] {
				for _, r := range m.node.Replicas() {
					has[r.Shard()] = true
					if r.Leads() {
						led++
					}
				}
			}
			return len(has), led
		}
		w.pass(9 * time.Second)
		copied, led := count()
		if copied == 0 || copied == shards {
			t.Fatalf("%d shards have a copy already", copied)
		}
		if led > copied/10 {
			t.Errorf("the new machines lead %d shards, while %d have no copy", led, shards-copied)
		}
		w.pass(19 * time.Second)
		_, led = count()
		if led < shards {
			t.Errorf("the new machines lead only %d shards in the end", led)
		}
	})
}
