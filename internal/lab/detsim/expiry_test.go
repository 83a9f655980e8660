package detsim

import "testing"

func TestKeysExpireByTheTrueTime(t *testing.T) {
	for hazard, story := range map[string]func(*stage){
		expiryUnderOverload: (*stage).expireUnderOverload,
		lifetimeAtWakening:  (*stage).wakeToALifetime,
		expiryUnderSlew:     (*stage).slewLeaderClock,
	} {
		t.Run(hazard, func(t *testing.T) {
			playOnEachSeed(t, hazard, func(w *world) { story(&stage{world: w, near: w.gateways[0], far: w.gateways[1]}) })
		})
	}
}
