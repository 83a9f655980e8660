package detsim

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestTheFormatWaitsForAVacantCellThatAnswers(t *testing.T) {
	for _, dies := range []bool{false, true} {
		inFleet(t, 1, 6, 1, 4, func(w *world) {
			w.foundAndSettle()
			w.order(w.plannerOf(0), &wire.SetGrowth{Growth: cluster.Growth{CellMachines: fullCell}})
			w.addThrough(w.machines[1], 1, anySpot)
			w.pass(10 * time.Second)
			old, last := cluster.BuildFormats.Newest, w.inCell(1)[0]
			upgrade := func(m *machine) {
				w.crash(m)
				m.facts.Formats = cluster.Formats{Oldest: old, Newest: old + 1}
				w.boot(m)
				w.pass(5 * time.Second)
			}
			want := func(format cluster.Format) {
				if w.pass(30 * time.Second); w.machines[1].node.Format() != format {
					t.Fatalf("the format is %d, not %d", w.machines[1].node.Format(), format)
				}
			}
			for _, m := range w.inCell(0) {
				upgrade(m)
			}
			if want(old); dies {
				w.kill(last)
			} else {
				upgrade(last)
			}
			want(old + 1)
		})
	}
}
