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
