package detsim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// A pair can do harm only if some node asks both for the time, which is a matter of chance. So several pairs take a turn.
func TestTwoFastCountersEndNoLifetimeEarly(t *testing.T) {
	t.Parallel()
	for first := 0; first < 16; first += 2 {
		t.Run(fmt.Sprint(first), func(t *testing.T) {
			if first > 0 {
				costly(t)
			}
			runTwoFastCounters(t, first)
		})
	}
}

func runTwoFastCounters(t *testing.T, first int) {
	inIdleFleet(t, 8, func(w *world) {
		s := (&stage{world: w, near: w.gateways[0]}).startSessions(t, time.Minute)
		for range 5800 {
			for _, m := range w.machines[first : first+2] {
				m.leap(40*time.Millisecond, false)
			}
			w.pass(10 * time.Millisecond)
		}
		if slices.ContainsFunc(s.keys, func(k *key) bool { op := s.call(s.near, k, k.read()); return op.err == nil && op.reply == null }) {
			t.Error("lifetimes of a minute have ended after 58 s")
		}
	})
}
