package replica

import "testing"

// Thousands may wait on one machine for their turn to park, or have had it.
func TestLeadersSleepBeforeAndAfterTheyPark(t *testing.T) {
	w := newStory(t)
	w.tell("cluster 5 5", "notice 12s 1 2 3 4", "wait 5s")
	awake := 0
	for range 65 {
		if w.run(lazyInterval); w.machines[4].replica().activity != quiesced {
			awake++
		}
	}
	if r := w.machines[4].replica(); !r.rescue.Lone() || awake > 12 {
		t.Errorf("awake for %d of 65 lazy ticks: %v", awake, r)
	}
}
