package detsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// The one on-demand machine is down while the logs in memory turn over. Then all spot goes, and no copy can end in time.
func TestAnAnchorReturnsByTheLog(t *testing.T) {
	t.Parallel()
	for seed := range 2 * *anchorSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inFleet(t, seed, 6, 1, 8, func(w *world) {
				w.setup.onDemand, w.setup.standbys = 1, seed%2 == 0
				w.setup.checkpointBytes, w.setup.thinkTime = 4<<10, time.Second // more log than memory holds, and less than is worth keeping
				w.foundAndSettle()
				w.setup.profile = scripted
				w.startTraffic()
				w.pass(2 * time.Second)
				anchor := w.machinesWhere(func(m *machine) bool { return m.facts.OnDemand })[0]
				w.crash(anchor)
				w.pass(15 * time.Second)
				for shard := range cluster.ShardID(w.setup.shards) {
					if c := w.ledger(shard).newest(); c.On(anchor.id) != nil && c.On(anchor.id).Role != cluster.Learner {
						t.Fatalf("nobody stands in for the anchor: %s", configText(c))
					}
				}
				if seed%3 == 0 { // another leader must have the log too
					mend := (&stage{world: w}).sever(&w.leader(0).host)
					w.pass(time.Second)
					mend()
				}
				w.setup.copyTime, w.setup.replaceTime = time.Hour, 10*time.Second
				(&stage{world: w}).takeWithNotice(30*time.Second, w.spot()...)
				w.pass(2 * time.Second)
				w.boot(anchor)
				w.pass(29 * time.Second)
				for shard := range cluster.ShardID(w.setup.shards) {
					if w.leader(shard) != anchor {
						t.Fatalf("a shard has not parked on its anchor: %s", configText(w.ledger(shard).newest()))
					}
				}
				w.setup.copyTime = time.Second
				w.pass(20 * time.Second)
				w.traffic.stopped = true
				w.awaitAnswers()
				w.awaitHealth("on the new machines", healTime)
				w.useEveryKey()
				w.checkHistory()
			})
		})
	}
}
