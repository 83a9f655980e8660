package admin

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestOnlyClocksThatJumpedAreNamedAndTrusted(t *testing.T) {
	f := newFleet(t, twoCells)
	f.change(func() { f.held[1] = 2 * time.Hour })
	named := func() bool {
		status, err := f.Status(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		return strings.Contains(strings.Join(status.Advice, "\n"), "clocks of cell 1 have jumped by 2h0m0s")
	}
	if !named() {
		t.Error("the status says nothing of the jump")
	}
	if told, err := f.TrustClocks(t.Context()); err != nil || len(told) != 1 || named() {
		t.Errorf("told %v: %v", told, err)
	}
	f.change(func() {
		if told := slices.Compact(f.commands); !slices.Equal(told, []string{"m7 trusts the clocks"}) {
			t.Errorf("the commands were %q", told)
		}
	})
}

// stepBack is the jump that the fleet's planners refuse to trust.
const stepBack = 5 * time.Minute

func TestOneCellsRefusalKeepsNoOtherFromTrustingItsClocks(t *testing.T) {
	f := newFleet(t, twoCells)
	f.change(func() { f.held[0], f.held[1] = stepBack, time.Minute })
	if told, err := f.TrustClocks(t.Context()); err == nil || !strings.Contains(err.Error(), "cell 0") || len(told) != 1 || told[0].Cell != 1 {
		t.Errorf("told %d cells: %v", len(told), err)
	}
}
