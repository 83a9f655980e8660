package detsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/core/node"
)

// A spot machine stops with its data, and is down while the logs in memory turn over.
func TestAMachineThatRebootsReturnsByTheLog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inFleet(t, seed, 9, 1, 8, func(w *world) {
				w.setup.onDemand, w.setup.standbys = 0, true
				w.setup.checkpointBytes, w.setup.thinkTime = 4<<10, time.Second // more log than memory holds, and less than is worth keeping
				w.foundAndSettle()
				w.setup.profile = scripted
				w.startTraffic()
				w.pass(2 * time.Second)
				away := w.leader(0)
				copied := func() (bytes int64) {
					for _, m := range w.machinesWhere(func(m *machine) bool { return m.process != nil }) {
						bytes += m.node.Stats().Received.Bytes
					}
					return bytes
				}
				away.process.post(func() { away.node.Notify(node.Notice{AtRisk: true, Stopping: true}) })
				w.pass(time.Second)
				w.stop(away, true, func() {})
				w.pass(time.Second)
				before := copied()
				w.pass(15 * time.Second)
				w.traffic.stopped = true
				w.pass(time.Duration(seed) * 5 * time.Minute)
				w.boot(away)
				w.pass(5 * time.Second)
				w.awaitAnswers()
				w.awaitHealth("after its return", healTime)
				if bytes := copied() - before; bytes > 0 {
					t.Errorf("a reboot cost snapshots of %d bytes", bytes)
				}
				w.useEveryKey()
				w.checkHistory()
			})
		})
	}
}

// With five pools there is no standby to take a stopped voter's place.
func TestAVoterWithoutAStandbyKeepsItsPlaceThroughAReboot(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		away     time.Duration
		another  bool
		replaced bool
	}{
		"it returns":             {away: 90 * time.Second},
		"it stays away":          {away: 130 * time.Second, replaced: true},
		"another voter dies too": {away: 20 * time.Second, another: true, replaced: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inFleet(t, 1, 10, 1, 1, func(w *world) {
				w.setup.profile, w.setup.onDemand, w.setup.pools, w.setup.copyTime = scripted, 0, 5, 100*time.Millisecond
				w.foundAndSettle()
				w.pass(10 * time.Second)
				voters := w.voters(0)
				w.signal(voters[0], true)
				w.pass(10 * time.Second)
				if c.another {
					w.destroy(voters[1])
				}
				w.pass(c.away - 10*time.Second)
				if replaced := w.ledger(0).newest().On(voters[0].id) == nil; replaced != c.replaced {
					t.Errorf("after %v, that it is replaced is %t", c.away, replaced)
				}
				w.boot(voters[0])
				w.awaitHealth("after its return", healTime)
			})
		})
	}
}
