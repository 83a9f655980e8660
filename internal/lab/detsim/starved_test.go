package detsim

import (
	"slices"
	"testing"
	"time"
)

var halfStolen = stalls{mean: 60 * time.Millisecond, stolen: 0.5}

func (l *load) falseVerdicts() (n uint64) {
	for _, m := range l.running() {
		n += m.node.Stats().Sent.FalseVerdicts.Load()
	}
	for _, g := range l.gateways {
		n += g.router.Sent().FalseVerdicts.Load()
	}
	return n
}

// A third of the cell is starved, and all in one zone, so that no neighbour is any better.
func TestLeadersLeaveStarvedMachinesHoweverMany(t *testing.T) {
	for name, starve := range map[string]func(*load, []*machine){
		"steadily":  func(l *load, zone []*machine) { l.slowFor(time.Hour, starvedCPU, zone...) },
		"in bursts": func(l *load, zone []*machine) { l.stallFor(time.Hour, halfStolen, hostsOf(zone)...) },
	} {
		t.Run(name, func(t *testing.T) {
			onSeedsUnderLoad(t, func(t *testing.T, l *load, _ *machine) {
				zone := l.machinesWhere(func(m *machine) bool { return m.facts.Zone == "z1" })
				starve(l, zone)
				if !l.await(2*time.Second, func() bool { return !slices.ContainsFunc(zone, (*machine).leadsAny) }) {
					t.Fatal("starved machines still lead")
				}
				l.pass(time.Second)
				l.waits = [2][]time.Duration{}
				terms := l.terms()
				if l.pass(3 * time.Second); l.terms() > terms+20 { // the planner balances five a second
					t.Errorf("%d more elections", l.terms()-terms)
				}
				if longest := slices.Max(slices.Concat(l.waits[:]...)); longest > 30*time.Millisecond {
					t.Errorf("a call still waited %v", longest)
				}
				if well := l.machinesWhere(func(m *machine) bool { return m.saysSlow() && !slices.Contains(zone, m) }); len(well) > 0 {
					t.Errorf("%v say that they are slow", well)
				}
			})
		})
	}
}

func TestAStarvedMachineIsNotTakenForDead(t *testing.T) {
	underLoad(t, func(l *load, victim *machine) {
		l.stallFor(time.Hour, halfStolen, &victim.host)
		l.pass(3 * time.Second)
		before := l.falseVerdicts()
		resume := victim.process.pause(false)
		l.pass(600 * time.Millisecond)
		resume()
		if l.pass(time.Second); l.falseVerdicts() > before {
			t.Errorf("it was taken for dead %d times", l.falseVerdicts()-before)
		}
	})
}

func TestNothingMovesWhenAllStallAlike(t *testing.T) {
	onSeedsUnderLoad(t, func(t *testing.T, l *load, _ *machine) {
		l.stallFor(time.Hour, halfStolen, hostsOf(l.running())...)
		if l.await(4*time.Second, func() bool { return slices.ContainsFunc(l.running(), (*machine).saysSlow) }) {
			slow := l.machinesWhere((*machine).saysSlow)
			t.Errorf("%v say that they are slow, the first with %+v", slow, slow[0].node.Stats().Lag)
		}
	})
}
