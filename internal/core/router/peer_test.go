package router

import (
	"testing"
	"time"
)

// A leader may work on a write for the whole suspicion timeout before it is pinged.
func TestUnderOverloadALatePingGetsLongerThanTheLongestRoundTrip(t *testing.T) {
	const longest = 64 * ms
	w := newWorld(t, 4)
	fl := &w.router.fleet
	p, d := fl.byID[1], &fl.cells[0].delays
	d.noteTail(3, longest, w.now)
	d.noteTail(4, longest, w.now)
	fl.cells[0].admission.byPatience[Impatient].overloadedUntil = w.now + overloadMemory
	fl.advance(w.clock(), w.now)
	p.owes, p.quietFrom, d.asked = true, fl.attention-3*longest, w.now
	for waited, dead := range map[time.Duration]bool{longest * 5 / 4: false, longest * 3 / 2: true} {
		if p.challenged = w.now - waited; fl.seemsDead(p) != dead {
			t.Errorf("taken for dead %v after its ping: %v", waited, !dead)
		}
	}
}
