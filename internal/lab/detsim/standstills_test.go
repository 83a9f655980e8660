package detsim

import (
	"testing"
	"time"
)

func TestAPlannerThatKeepsStandingStillStepsBack(t *testing.T) {
	t.Parallel()
	inFleet(t, 1, 6, 1, 12, func(w *world) {
		w.setup.profile = scripted
		w.foundAndSettle()
		first := w.plannerOf(0)
		for standstills := 1; standstills <= 8; standstills++ {
			resume := first.process.pause(false)
			w.pass(3 * time.Second)
			resume()
			w.pass(time.Second)
			if plans := w.plannerOf(0) == first; plans != (standstills == 1) {
				t.Fatalf("after %d standstills it plans: %t", standstills, plans)
			}
		}
		if w.pass(9 * time.Minute); w.plannerOf(0) == first {
			t.Error("it has taken the planning back within the time of a wave")
		}
		if w.pass(time.Minute); w.plannerOf(0) != first {
			t.Error("it has run steadily since, and does not plan")
		}
	})
}
