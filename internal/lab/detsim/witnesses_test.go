package detsim

import (
	"slices"
	"testing"
	"time"
)

// A first contact has a long timeout, so for some seconds after a start the dead are not yet silent.
func TestOnlyMachinesThatHaveAnsweredWitnessAStop(t *testing.T) {
	inFleet(t, 1, 7, 1, 1, func(w *world) {
		w.foundAndSettle()
		s, voters := &stage{world: w}, w.voters(0)
		m := voters[0]
		for _, other := range w.machinesWhere(func(o *machine) bool { return !slices.Contains(voters[:3], o) }) {
			w.vanish(other)
		}
		w.kill(m)
		w.boot(m)
		w.pass(1500 * time.Millisecond)
		s.stopNow(m, true)
		if w.boot(m); !w.await(3*time.Second, func() bool { return s.admitted(m) }) {
			t.Error("after a graceful stop, the third of three voters stays in doubt")
		}
	})
}
