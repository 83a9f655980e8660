package detsim

import (
	"testing"
	"time"
)

// The hold soon outlasts the calm between two blips, so the machine stays slow throughout.
func TestBlipsAMinuteApartCostAMachineNoReplica(t *testing.T) {
	t.Parallel()
	inFleet(t, 1, 12, 1, 8, func(w *world) {
		w.found()
		victim := w.leader(0)
		for blip := range 8 {
			w.slowFor(3*time.Second, latePackets, victim)
			if w.pass(time.Minute); victim.node.Self().LongSlow || len(victim.replicas) == 0 {
				t.Errorf("after %d blips it is being emptied, and holds %d replicas", blip+1, len(victim.replicas))
				return
			}
		}
		if !victim.saysSlow() {
			t.Error("the blips did not keep it slow")
		}
	})
}
