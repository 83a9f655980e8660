package detsim

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// A status costs a pass over the shards, and in a large fleet thousands of starting nodes ask for one.
func TestAPlannerRestsBetweenStatuses(t *testing.T) {
	t.Parallel()
	inFleet(t, 1, 6, 1, 800, func(w *world) {
		w.setup.profile = scripted
		w.found()
		planner, began := w.plannerOf(0), w.now
		for range 21 {
			brief := insist[*wire.CellStatus](w, planner, &wire.StatusQuery{Brief: true})
			if brief.Shards.Healthy != 800 || len(brief.Machines) > 0 {
				t.Fatalf("a brief status has %+v, and %d machines", brief.Shards, len(brief.Machines))
			}
		}
		if took := w.now - began; took < 400*time.Millisecond || took > time.Second {
			t.Errorf("21 statuses took %v", took)
		}
	})
}
