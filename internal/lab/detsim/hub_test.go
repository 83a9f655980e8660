package detsim

import (
	"slices"
	"testing"
	"time"
)

// With most links among the voters cut, one way or both, those that still reach a majority often have short logs.
func TestManyCutsAmongVotersCostNoRequest(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= seeds(300); seed++ {
		inFleet(t, seed, 6, 1, 1, func(w *world) {
			w.setup.onDemand, w.setup.keys, w.setup.clients, w.setup.networkDelay = 1, 3, 2, 5*time.Millisecond
			w.found()
			w.setup.profile = scripted
			w.startTraffic()
			w.tell(func(s *stage) {
				hosts := hostsOf(append(slices.Clone(s.followers), s.lead))
				var cuts []*cut
				for i, a := range hosts {
					for _, b := range hosts[i+1:] {
						if s.chance(0.6) {
							c := &cut{inside: []*host{a}, outside: []*host{b}, in: s.chance(0.7)}
							c.out = !c.in || s.chance(0.5)
							cuts = append(cuts, c)
						}
					}
				}
				s.serveDespite(cuts, 6*time.Second)
			})
			w.heal()
			w.useEveryKey()
			w.checkHistory()
		})
	}
}

// The leader is cut off, so its followers' logs are equal. The others reach only the anchor, and keep asking for its vote.
func TestRivalsThatCannotWinDoNotHoldBackAVoterThatCan(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= seeds(100); seed++ {
		inFleet(t, seed, 6, 1, 1, func(w *world) {
			w.setup.onDemand, w.setup.keys, w.setup.clients, w.setup.networkDelay = 1, 3, 2, 5*time.Millisecond
			w.found()
			w.setup.profile = scripted
			w.startTraffic()
			w.tell(func(s *stage) {
				hosts := hostsOf(append(slices.Clone(s.followers), s.lead))
				anchor := &w.machines[0].host
				var cuts []*cut
				for i, a := range hosts {
					for _, b := range hosts[i+1:] {
						if b == &s.lead.host || (a != anchor && b != anchor) {
							cuts = append(cuts, &cut{inside: []*host{a}, outside: []*host{b}, in: true, out: true})
						}
					}
				}
				s.serveDespite(cuts, 6*time.Second)
			})
		})
	}
}
