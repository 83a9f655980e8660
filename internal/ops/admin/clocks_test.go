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
