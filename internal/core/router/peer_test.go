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
	fl.cells[0].places.byPatience[Impatient].demand.Refuse(w.now)
	fl.advance(w.clock(), w.now)
	p.owes, p.quietFrom, d.asked = true, fl.attention-3*longest, w.now
	for waited, dead := range map[time.Duration]bool{longest * 5 / 4: false, longest * 3 / 2: true} {
		if p.challenged = w.now - waited; fl.seemsDead(p) != dead {
			t.Errorf("taken for dead %v after its ping: %v", waited, !dead)
		}
	}
}

// A congested cell earns no reactions, and its resends take all that the budget gets with time.
func TestAWrongVerdictEndsThoughTheBudgetStaysEmpty(t *testing.T) {
	w := newWorld(t, 1)
	w.call(true)
	fl := &w.router.fleet
	fl.cells[0].reactions.spend(1e6)
	w.step(func() { fl.markSilent(fl.byID[3]) })
	w.run(time.Second)
	if fl.byID[3].silent {
		t.Error("a node that would answer is still taken for dead")
	}
}

func TestOneNodesReturnEndsTheVerdictsOfTheGatewaysOwnOutage(t *testing.T) {
	w := newWorld(t, 1)
	w.call(true)
	fl := &w.router.fleet
	fl.cells[0].reactions.spend(1e6)
	w.step(func() {
		for _, p := range fl.cells[0].peers {
			w.dead[p.ID] = true
			fl.markSilent(p)
		}
	})
	w.run(3 * time.Second)
	clear(w.dead)
	for fl.out.Counters.FalseVerdicts.Load() == 0 {
		w.run(ms)
	}
	w.run(5 * ms)
	for _, p := range fl.cells[0].peers {
		if p.silent {
			t.Errorf("node %d is still taken for dead", p.ID)
		}
	}
}
