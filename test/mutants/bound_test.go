package mutants

import "testing"

// Each of these bugs has a story of its own. The bound must catch them too.
func TestBoundMutants(t *testing.T) {
	t.Parallel()
	for name, m := range map[string]struct {
		test  string
		edits []edit
	}{
		"a handover has a fixed pace": {"TestADoomedCellHandsOverWithinTheBound", []edit{
			{"core/planner/intake.go", "open := f.ready(m) &&", "open := f.ready(m) && (!m.guest || f.now-m.heardAt < 15*time.Millisecond) &&"},
		}},
		"a hinted cell takes nothing": {"TestSiegesAcrossCells", []edit{{"core/planner/berths.go", "range g.willing", "range g.takers"}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if b := writeOverlay(t, m.edits); *plant {
				catchInTest(t, b, "could have prevented it", "-run", m.test, "-all-seeds")
			}
		})
	}
}
