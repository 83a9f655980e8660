package detsim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/node"
)

// afterALoop gives every machine SIGTERM in turn, and starts all again without a reboot, but for the last one's zone.
// It shows each shard that stays down.
func afterALoop(t *testing.T, machines int, gap time.Duration, byZone bool, down func(config *cluster.Config)) {
	t.Helper()
	inFleet(t, 1, machines, 1, 16, func(w *world) {
		w.setup.onDemand, w.setup.pools, w.setup.copyTime = 0, machines, 50*time.Millisecond
		w.foundAndSettle()
		all := w.running()
		if byZone {
			slices.SortStableFunc(all, func(a, b *machine) int { return cmp.Compare(a.facts.Zone, b.facts.Zone) })
		}
		for _, m := range all {
			m.signalled = true
			w.doom(m, 30*time.Second)
			w.after(30*time.Second, func() { w.stop(m, false, func() {}) })
			w.pass(gap)
		}
		w.pass(32 * time.Second)
		for _, m := range all {
			if m.deadline = 0; m.facts.Zone != all[machines-1].facts.Zone {
				w.boot(m)
			}
		}
		w.pass(15 * time.Second)
		for _, shard := range slices.DeleteFunc(w.shards(), func(shard cluster.ShardID) bool { return w.leader(shard) != nil }) {
			down(w.ledger(shard).newest())
		}
	})
}

// Six machines leave no room for three voters in a zone.
func TestAShutdownInALoopParksNoShard(t *testing.T) {
	inBothModes(t, func(t *testing.T) {
		for _, gap := range []time.Duration{100 * time.Millisecond, 300 * time.Millisecond, 2 * time.Second} {
			afterALoop(t, 6, gap, false, func(config *cluster.Config) {
				t.Errorf("%v apart: a shard stays down with %s", gap, configText(config))
			})
		}
	})
}

// Until its last signal a loop is a wave that spares some machines, and twelve leave room for three voters in a zone.
func TestAShutdownInALoopOutlastsAZone(t *testing.T) {
	inBothModes(t, func(t *testing.T) {
		for _, gap := range []time.Duration{2 * time.Second, 300 * time.Millisecond, 100 * time.Millisecond}[:seeds(3)] {
			for _, byZone := range []bool{false, true} {
				afterALoop(t, 12, gap, byZone, func(config *cluster.Config) {
					t.Errorf("%v apart: a shard stays down with %s", gap, configText(config))
				})
			}
		}
	})
}

func TestSignalsToTwoZonesStillMoveEveryShardToTheThird(t *testing.T) {
	inBothModes(t, func(t *testing.T) {
		inFleet(t, 1, 12, 1, 16, func(w *world) {
			w.setup.onDemand, w.setup.pools, w.setup.copyTime = 0, 12, 50*time.Millisecond
			w.foundAndSettle()
			w.startTraffic()
			for _, m := range w.machinesWhere(func(m *machine) bool { return m.facts.Zone != "z0" }) {
				m.signalled = true
				w.doom(m, 30*time.Second)
				w.after(30*time.Second, func() { w.destroy(m) })
			}
			w.pass(26 * time.Second)
			for _, shard := range w.shards() {
				if staying := slices.DeleteFunc(w.voters(shard), func(m *machine) bool { return m.signalled }); len(staying) < 4 {
					t.Errorf("4 s before the deadline a shard has %s", configText(w.ledger(shard).newest()))
				}
			}
			// A shard that parks now would refuse writes for only a moment, so clients hardly pause.
			thinkTime := w.setup.thinkTime
			w.setup.thinkTime = 5 * time.Millisecond
			w.pass(2 * time.Second)
			w.setup.thinkTime = thinkTime
			w.pass(5 * time.Second)
			w.traffic.stopped = true
			w.awaitAnswers()
			w.useEveryKey()
			w.checkHistory()
		})
	})
}

// All get SIGUSR1. Those of one zone stop at once, and the others linger for 5 s with leads that nobody is left to take.
func TestNoShardIsRepairedWhileItsCellStops(t *testing.T) {
	inBothModes(t, func(t *testing.T) {
		inFleet(t, 1, 12, 1, 16, func(w *world) {
			w.setup.onDemand, w.setup.pools, w.setup.copyTime = 0, 12, 50*time.Millisecond
			w.foundAndSettle()
			for _, m := range w.running() {
				m.process.post(func() { m.node.Notify(node.Notice{AtRisk: true, Stopping: true}) })
			}
			w.pass(100 * time.Millisecond)
			before := map[cluster.ShardID][]*machine{}
			for _, shard := range w.shards() {
				before[shard] = w.voters(shard)
			}
			for _, m := range w.machinesWhere(func(m *machine) bool { return m.facts.Zone == "z1" }) {
				w.kill(m)
			}
			w.pass(6 * time.Second)
			for _, shard := range w.shards() {
				if config := w.ledger(shard).newest(); slices.ContainsFunc(config.VoterNodes(), func(id cluster.NodeID) bool { return !slices.Contains(before[shard], w.homes[id]) }) {
					t.Errorf("a shard has moved to %s", w.withNames(configText(config)))
				}
			}
		})
	})
}

func TestHintsForEveryMachineDelayNoRepair(t *testing.T) {
	inFleet(t, 1, 12, 1, 16, func(w *world) {
		w.setup.onDemand, w.setup.pools, w.setup.copyTime, w.setup.standbys = 0, 12, 50*time.Millisecond, true
		w.foundAndSettle()
		for _, m := range w.running() {
			m.hinted = true
			w.notify(m)
		}
		w.pass(10 * time.Second)
		dead := w.voters(0)[4]
		w.destroy(dead)
		if w.pass(7 * time.Second); slices.Contains(w.ledger(0).newest().VoterNodes(), dead.id) {
			t.Error("the dead voter has not been replaced")
		}
	})
}

// afterAShutdown gives every machine SIGTERM in turn, and starts all again but the last few. It returns a shard that stays down, or nil.
func afterAShutdown(t *testing.T, machines, lost int, gap time.Duration, reboot bool) *cluster.Config {
	return afterSignals(t, slices.Repeat([]time.Duration{gap}, machines), lost, reboot)
}

// afterSignals has a gap for each machine, which follows its signal.
func afterSignals(t *testing.T, gaps []time.Duration, lost int, reboot bool) (down *cluster.Config) {
	machines := len(gaps)
	inFleet(t, 1, machines, 1, 8, func(w *world) {
		w.setup.onDemand, w.setup.pools, w.setup.copyTime = 0, machines, 50*time.Millisecond
		w.foundAndSettle()
		all := w.running()
		for i, m := range all {
			m.signalled = true
			w.doom(m, 30*time.Second)
			w.after(30*time.Second, func() { w.stop(m, reboot, func() {}) })
			w.pass(gaps[i])
		}
		w.pass(40 * time.Second)
		for _, m := range all[:machines-lost] {
			m.deadline = 0
			w.boot(m)
		}
		w.pass(15 * time.Second)
		for _, shard := range w.shards() {
			if w.leader(shard) == nil {
				down = w.ledger(shard).newest()
			}
		}
	})
	return down
}

func TestACellReturnsFromAShutdownAndAReboot(t *testing.T) {
	for name, c := range map[string]struct {
		machines, lost int
		gap            time.Duration
	}{
		"five at once":                     {5, 0, 0},
		"five in a loop":                   {5, 0, 2 * time.Second},
		"five in a slower loop":            {5, 0, 7 * time.Second},
		"five in a slow loop":              {5, 0, 10 * time.Second},
		"six at once, and one is lost":     {6, 1, 0},
		"six in a loop, and one is lost":   {6, 1, 2 * time.Second},
		"seven in a loop, and one is lost": {7, 1, time.Second},
		"nine in a loop, and two are lost": {9, 2, time.Second},
		"each after the last has stopped":  {5, 0, 35 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if down := afterAShutdown(t, c.machines, c.lost, c.gap, true); down != nil {
				t.Fatalf("a shard stays down with %s", configText(down))
			}
		})
	}
}

// The first machine leaves empty, and the other five get their signals once it has gone.
func TestTermTheLastFiveOfALargerShutdownWaitAfterARebootAndALoss(t *testing.T) {
	gaps := []time.Duration{35 * time.Second, 0, 0, 0, 0, 0}
	if afterSignals(t, gaps, 1, true) == nil {
		t.Error("four of five have elected after a reboot, which they could also do on reverted disks")
	}
}

// Three of five serve after a crash of all processes.
func TestAShutdownOfFiveIsNoWorseThanACrash(t *testing.T) {
	for _, gap := range []time.Duration{0, 2 * time.Second, 7 * time.Second} {
		if down := afterAShutdown(t, 5, 2, gap, false); down != nil {
			t.Errorf("%v apart: a shard stays down with %s", gap, configText(down))
		}
	}
}

// No protocol passes the test above, elects here, and outlasts two reverted disks: see TestTermFourOfFiveCannotTellARebootFromTwoRevertedDisks.
func TestTermFourOfFiveWaitAfterAShutdownAndAReboot(t *testing.T) {
	if afterAShutdown(t, 5, 1, 0, true) == nil || afterAShutdown(t, 5, 1, 2*time.Second, true) == nil {
		t.Error("four of five have elected after a reboot, which they could also do on reverted disks")
	}
}
