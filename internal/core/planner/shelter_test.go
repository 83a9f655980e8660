package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestSpareCopiesGiveUpTheirRoomToASalvage(t *testing.T) {
	t.Parallel()
	m := newModel(t, layout{pools: []int{2, 2, 2, 2, 2}, shards: 40, bytes: mb, linkRate: 100 * mbit, fill: 0.5})
	for _, h := range m.hosts {
		h.Capacity = h.used + mb/2
	}
	m.changed()
	holder, other := m.hosts[0], m.hosts[1]
	m.reclaim(time.Minute, holder, other)
	m.run(5 * time.Second)
	const bytes = 10 * mb
	roomy := func() []*host {
		return slices.DeleteFunc(slices.Clone(m.hosts[2:]), func(h *host) bool { return h.Capacity-h.used < bytes })
	}
	if len(roomy()) > 0 {
		t.Fatal("there is room from the start")
	}
	for range 10 {
		report := m.report(holder)
		report.Strays = []wire.Stray{{Homeless: bytes}}
		m.deliver(holder, report)
		report = m.report(other)
		report.Strays = []wire.Stray{{}}
		m.deliver(other, report)
		m.run(400 * time.Millisecond)
	}
	if n := len(roomy()); n == 0 {
		t.Error("no machine has room for the salvage")
	} else if n > 1 {
		t.Errorf("%d machines have given up copies for one salvage", n)
	}
}
