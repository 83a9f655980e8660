package mutants

import (
	"regexp"
	"testing"
)

// The checks of a busy cell, as the simulation names them.
const (
	stayedStormy  = "a busy cell did not return to its calm traffic"
	failedInStorm = "a request failed in a busy cell"
	costMore      = "an operation cost more under overload"
)

// stormMutants make lateness cause more work. None gives a wrong answer, and none shows on machines of infinite speed.
var stormMutants = []struct {
	name, storm, caughtBy string
	edits                 []edit
}{
	{"a gateway that sends all that it is offered", "burst", failedInStorm, []edit{
		{"core/router/admission.go", "return float64(a.inFlight.len+len(a.orphans)+1) <= a.window.Size()", "return true"},
	}},
	{"hedges by a fixed time and without a budget", "burst", costMore, []edit{
		{"core/router/poll.go", "max(cell.delays.secondTryAfter(&cell.polls.patience), pollTicks*p.tick)", "5 * time.Millisecond"},
		{"core/router/poll.go", "case r.mayHedge(cell, &c.poll):", "case true:"},
	}},
	{"second tries that take no notice of queues", "notice", stayedStormy, []edit{
		{"base/stat/patience.go", "lateTrips = 4", "lateTrips = 0"},
		{"core/router/delays.go", "queuesInCall = 4", "queuesInCall = 0"},
	}},
	{"resends by a fixed time and without a budget", "burst", costMore, []edit{
		{"core/router/resend.go", ">= r.overdueAfter(cell) && cell.reactions.allows(vital)", ">= 25*time.Millisecond"},
	}},
	{"a planner that orders all repairs at once", "two-losses", stayedStormy, []edit{
		{"core/planner/queue.go", "t.class != rescue &&", "t.class != rescue && t.class != repair &&"},
	}},
}

// TestStormMutants plays the seed that detsim's own test shows to pass without them.
func TestStormMutants(t *testing.T) {
	t.Parallel()
	for _, m := range stormMutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			overlay := writeOverlay(t, m.edits)
			if !*plant {
				return
			}
			out, err := overlay.simulate(t, "-storm", m.storm)
			if !regexp.MustCompile(`FAILED: ` + regexp.QuoteMeta(m.caughtBy)).Match(out) {
				t.Fatalf("the storm never showed %q (%v):\n%s", m.caughtBy, err, out)
			}
			t.Logf("%s", out)
		})
	}
}
