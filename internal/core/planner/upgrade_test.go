package planner

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

func TestTheOldMachineThatIsKeptForLastIsNotGivenUp(t *testing.T) {
	for name, c := range map[string]struct {
		edit    func(*cluster.Machine)
		givenUp bool
	}{
		"away":     {func(*cluster.Machine) {}, false},
		"upgraded": {func(m *cluster.Machine) { m.Formats = cluster.BuildFormats }, true},
		"spot":     {func(m *cluster.Machine) { m.OnDemand = false }, true},
		"drained":  {func(m *cluster.Machine) { m.Draining = true }, true},
	} {
		r := newRig(1)
		for i := range r.table {
			r.table[i].Formats = cluster.BuildFormats
		}
		last := &r.table[5]
		last.OnDemand, last.Formats.Newest, last.SilentSince = true, cluster.BuildFormats.Oldest, r.now
		c.edit(&last.Machine)
		r.SetMachines(r.table)
		r.Observe(1, r.leads(1, 1, 1))
		if r.wait(time.Hour); (len(r.Forgettable()) > 0) != c.givenUp {
			t.Errorf("%s: given up are %v", name, r.Forgettable())
		}
	}
}
