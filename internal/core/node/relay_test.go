package node

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestAnyMachinePassesOnADrain(t *testing.T) {
	w := newTown(t)
	w.startCells(1, cluster.Format3)
	via, target := w.nodes[0], w.nodes[1]
	for _, cancel := range []bool{false, true} {
		w.order(via, &wire.Relay{From: 99, To: target.Self().ID, Drain: &wire.Drain{Cancel: cancel}})
		if w.pass(time.Second); target.Self().Draining == cancel || via.Self().Draining {
			t.Errorf("cancel %t: it drains: %t, and the other: %t", cancel, target.Self().Draining, via.Self().Draining)
		}
	}
}
