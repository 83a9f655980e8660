package detsim

import (
	"testing"
	"time"
)

// The added cell dies during its first handover, and is not replaced until the other has lost power.
func TestOpenBugShardsWaitForALostCellAfterAPowerLoss(t *testing.T) {
	for _, later := range []time.Duration{2 * time.Second, 2 * time.Minute} {
		t.Run(later.String(), func(t *testing.T) {
			waited := false
			inGrowingFleet(t, 0, scripted, func(s *stage) {
				s.addCell(0)
				s.awaitArrival()
				s.setup.copyTime = time.Second
				for _, m := range s.inCell(1) {
					s.destroy(m)
				}
				s.pass(later)
				for _, m := range s.running() {
					s.restartNow(m)
				}
				s.stopFaults()
				s.pass(time.Second)
				s.endWaitsForLostCells()
				waited = s.reached[waitsForCell] > 0
			})
			if waited && later > time.Minute {
				t.Error("shards wait for a cell that was given up before the power loss")
			}
			if waited && !t.Failed() {
				t.Skip("expected to fail: all voters are back, and their shards need a recovery (journal/bugs/orderly-reboot-waits-for-others.md)")
			}
		})
	}
}
