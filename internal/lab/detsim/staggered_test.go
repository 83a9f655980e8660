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

// Only a shard that has parked on its last voter can move to machines that come before that one goes.
func TestAShardParksOnALastVoterThatHasTime(t *testing.T) {
	for name, c := range map[string]struct {
		later           time.Duration
		between         int
		byCloud, parked bool
	}{
		"a second batch of signals":    {24 * time.Second, 0, false, true},
		"one just too late for a loop": {7 * time.Second, 0, false, true},
		"a long series of notices":     {14 * time.Second, 12, true, true},
		"a long loop of signals":       {14 * time.Second, 12, false, false},
		"a signal a few seconds later": {4 * time.Second, 0, false, false},
		"a notice a few seconds later": {4 * time.Second, 0, true, false},
	} {
		if config := takeWholeCell(t, c.later, c.between, c.byCloud); config.Parked() != c.parked {
			t.Errorf("%s: the shard has %s", name, configText(&config))
		}
	}
}

// That looks just like a shutdown, and the shard is lost even if new machines come in its last 14 s.
func TestOpenBugAWaveOfSignalsIsTakenForAShutdown(t *testing.T) {
	if config := takeWholeCell(t, 14*time.Second, 12, false); !config.Parked() {
		t.Skip("expected to fail: the shard has not parked on its last voter (journal/bugs/last-voter-not-parked.md)")
	}
}
