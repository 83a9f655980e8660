package detsim

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// Each side of a long cut has a planner, and machines on the other side that hold nothing.
func TestNoMachineIsGoneOnceThePlannersZoneIsBack(t *testing.T) {
	for seed := range uint64(6) {
		inFleet(t, seed, 12, 1, 4, func(w *world) {
			w.foundAndSettle()
			zone, c := w.plannerOf(0).facts.Zone, &cut{in: true, out: true}
			for _, m := range w.machinesWhere(func(m *machine) bool { return m.facts.Zone == zone }) {
				c.inside = append(c.inside, &m.host)
			}
			w.network.cuts = append(w.network.cuts, c)
			w.pass(70*time.Second + time.Duration(seed)*time.Second)
			w.network.cuts = nil
			w.pass(4 * time.Second)
			for range 10 {
				status, problem := w.askStatus(0)
				if status == nil {
					t.Fatalf("seed %d: %v", seed, problem)
				}
				if i := slices.IndexFunc(status.Machines, func(m wire.MachineStatus) bool { return m.Gone }); i >= 0 {
					t.Fatalf("seed %d: the status calls %s gone", seed, status.Machines[i].Name)
				}
				if status.Shards.Unavailable > 0 {
					t.Fatalf("seed %d: the status has %+v", seed, status.Shards)
				}
			}
		})
	}
}
