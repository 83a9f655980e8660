package detsim

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// In each case every shard serves, though the planner may not have heard so yet.
func TestTheStatusCallsNoServingShardUnavailable(t *testing.T) {
	for name, upset := range map[string]func(*world){
		"a wave": func(w *world) {
			for _, m := range w.inPools(1) {
				w.doom(m, 20*time.Second)
			}
		},
		"a planner that has just taken over": func(w *world) {
			old := w.plannerOf(0)
			w.crash(old)
			w.await(5*time.Second, func() bool { return w.plannerOf(0) != old })
		},
	} {
		t.Run(name, func(t *testing.T) {
			inFleet(t, 1, 24, 1, 300, func(w *world) {
				w.found()
				w.startTraffic()
				w.pass(time.Second)
				upset(w)
				for end := w.now + 3*time.Second; w.now < end; w.pass(10 * time.Millisecond) {
					asked := w.now
					status := insist[*wire.CellStatus](w, w.plannerOf(0), &wire.StatusQuery{})
					if status.Shards.Unavailable > 0 || w.now-asked > time.Second {
						t.Fatalf("after %v: %+v", w.now-asked, status.Shards)
					}
				}
			})
		})
	}
}
