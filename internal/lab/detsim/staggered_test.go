package detsim

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/node"
)

// takeWholeCell gives a shard's five voters 30 s of notice, and the last one so much later. Machines without a
// replica get theirs in between, a second apart. It returns the shard's configuration as the first four go.
func takeWholeCell(t *testing.T, later time.Duration, between int, byCloud bool) (config cluster.Config) {
	t.Helper()
	inFleet(t, 1, 6+between, 1, 1, func(w *world) {
		w.setup.onDemand, w.setup.pools, w.setup.copyTime = 0, 6+between, time.Hour
		w.foundAndSettle()
		last := w.voters(0)[4]
		first := slices.DeleteFunc(w.members(0), func(m *machine) bool { return m == last })
		others := w.machinesWhere(func(m *machine) bool { return m.up() && len(m.replicas) == 0 })
		doom := func(machines ...*machine) {
			for _, m := range machines {
				m.deadline = w.now + 30*time.Second
				m.process.post(func() { m.node.Notify(node.Notice{Doomed: true, Left: 30 * time.Second, Reclaimed: byCloud}) })
			}
		}
		doom(first...)
		for i, m := range others {
			w.after(time.Duration(i+1)*time.Second, func() { doom(m) })
		}
		w.pass(later)
		doom(last)
		w.pass(30*time.Second - later)
		config = *w.ledger(0).newest()
	})
	return config
}

// A shard that has parked on its last voter moves by itself to machines that come before that one goes.
// After signals alone the machines may all return, so it keeps its five voters.
func TestAShardParksOnALastVoterThatHasTime(t *testing.T) {
	for name, c := range map[string]struct {
		later           time.Duration
		between         int
		byCloud, parked bool
	}{
		"a second batch of notices":    {24 * time.Second, 0, true, true},
		"a notice 7 s later":           {7 * time.Second, 0, true, true},
		"a long series of notices":     {14 * time.Second, 12, true, true},
		"a notice a few seconds later": {4 * time.Second, 0, true, true},
		"a second batch of signals":    {24 * time.Second, 0, false, false},
		"a long loop of signals":       {14 * time.Second, 12, false, false},
		"a signal a few seconds later": {4 * time.Second, 0, false, false},
	} {
		if config := takeWholeCell(t, c.later, c.between, c.byCloud); config.Parked() != c.parked {
			t.Errorf("%s: the shard has %s", name, configText(&config))
		}
	}
}
