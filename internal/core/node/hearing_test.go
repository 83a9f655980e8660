package node

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A new machine that is sent to a cell which is cut off plans for that cell, and knows nothing of its shards.
func TestOnlyAPlannerThatHearsMostOfItsCellSpeaksForIt(t *testing.T) {
	cell := []cluster.Machine{citizen(1, 0), citizen(2, 0), citizen(3, 0)}
	for _, c := range []struct{ known, running int }{{1, 1}, {3, 1}, {3, 2}} {
		w, speaks := newTown(t), false
		for _, m := range cell[:c.running] {
			w.start(m, cell[:c.known], atlasOf(cluster.Format8, cell))
		}
		w.pass(30 * time.Second)
		w.order(w.nodes[0], &wire.Progress{Ask: true})
		w.pass(time.Second, func() {
			for _, l := range w.mail {
				speaks = speaks || slices.ContainsFunc(l.frame.Control, func(c wire.Control) bool { r, is := c.(*wire.Recollection); return is && r.ForCell })
			}
		})
		if speaks != (c.running == 2) {
			t.Errorf("with the machines %+v it speaks for the cell: %t", c, speaks)
		}
	}
}

// A machine that is wiped joins again under a new id. Its former nodes never answer, and could not have saved a write by themselves.
func TestAStartMissesLaterMachinesOnlyInThreePools(t *testing.T) {
	for pools, want := range map[string]bool{"xxxx": true, "xxyy": true, "xyz": false} {
		w, cell := newTown(t), []cluster.Machine{citizen(1, 0), citizen(2, 0), citizen(3, 0)}
		for _, m := range cell {
			w.start(m, cell, atlasOf(cluster.Format8, cell))
		}
		n := w.nodes[0]
		for i, pool := range pools {
			m := citizen(cluster.NodeID(10+i), 0)
			m.Pool = cluster.PoolID(pool)
			n.roster.Merge([]cluster.Machine{m})
		}
		if n.inquiry.meetLaterMachines(); n.inquiry.laterHeard() != want {
			t.Errorf("with silent machines in the pools %s the start goes on: %t", pools, !want)
		}
	}
}
