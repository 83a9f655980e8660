package detsim

import (
	"slices"
	"testing"
	"time"
)

func TestTwoFastCountersEndNoLifetimeEarly(t *testing.T) {
	inIdleFleet(t, 8, func(w *world) {
		s := (&stage{world: w, near: w.gateways[0]}).startSessions(t, time.Minute)
		for range 5800 {
			for _, m := range w.machines[:2] {
				m.leap(40*time.Millisecond, false)
			}
			w.pass(10 * time.Millisecond)
		}
		if slices.ContainsFunc(s.keys, func(k *key) bool { op := s.call(s.near, k, k.read()); return op.err == nil && op.reply == null }) {
			t.Error("lifetimes of a minute have ended after 58 s")
		}
	})
}
