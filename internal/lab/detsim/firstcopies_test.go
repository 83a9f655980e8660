package detsim

import (
	"testing"
	"time"
)

// Each shard goes to the other cell's planner with its first copy, and that one has no other of them in its queue.
func TestAHelpingCellMakesFirstCopiesFirst(t *testing.T) {
	t.Parallel()
	const shards = 300
	inFleet(t, 1, 12, 2, 2*shards, func(w *world) {
		w.setup.onDemand, w.setup.pools, w.setup.profile, w.setup.clients, w.setup.copyTime = 0, 6, scripted, 0, 2*time.Second
		w.foundAndSettle()
		(&stage{world: w}).takeWithNotice(2*shortNotice, w.inCell(0)...)
		further := 0
		for end, waiting := w.now+2*shortNotice, true; waiting; w.pass(200 * time.Millisecond) {
			if further, waiting = 0, false; w.now > end {
				t.Fatal("a shard has no copy")
			}
			for _, shard := range w.spec.FoundingMap().ShardsIn(0) {
				lasting := 0
				for _, m := range w.members(shard) {
					if m.deadline == 0 {
						lasting++
					}
				}
				further, waiting = further+max(lasting-1, 0), waiting || lasting == 0
			}
		}
		if further > shards/10 {
			t.Errorf("%d further copies were ordered before the last of %d first ones", further, shards)
		}
	})
}
