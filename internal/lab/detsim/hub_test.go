package detsim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// Only one voter, the hub, reaches a majority, and every other has entries that it lacks.
func TestTheOnlyVoterThatReachesAMajorityLeadsThoughItsLogIsBehind(t *testing.T) {
	star := func(s *stage, hub *machine) (cuts []*cut) {
		spokes := slices.DeleteFunc(s.members(s.shard), func(m *machine) bool { return m == hub })
		for i, a := range spokes {
			for _, b := range spokes[i+1:] {
				cuts = append(cuts, &cut{inside: []*host{&a.host}, outside: []*host{&b.host}, in: true, out: true})
			}
		}
		return cuts
	}
	for i := range 4 {
		t.Run(fmt.Sprint("shorter, follower ", i), func(t *testing.T) {
			t.Parallel()
			onStage(t, func(s *stage, _ *machine) {
				s.rest()
				hub := s.followers[i]
				release := s.starve(hub)
				s.write(s.near)
				s.pass(50 * time.Millisecond)
				release(false)
				cuts := append(star(s, hub), &cut{inside: []*host{&s.lead.host}, outside: []*host{&hub.host}, in: true, out: true})
				s.network.cuts = append(s.network.cuts, cuts...)
				if !s.write(s.near) {
					t.Error("a write failed")
				}
				for _, c := range cuts {
					s.mend(c)
				}
			})
		})
	}
	t.Run("divergent", func(t *testing.T) {
		t.Parallel()
		onStage(t, func(s *stage, _ *machine) {
			s.rest()
			s.write(s.near)
			mend := s.sever(&s.lead.host, &s.near.host)
			s.start(s.near, s.drawWrite(s.key))
			s.mustWrite("no successor", 2*time.Second)
			s.pass(50 * time.Millisecond)
			successor := s.leader(s.shard)
			cuts := append(star(s, s.lead), &cut{inside: []*host{&successor.host}, outside: []*host{&s.lead.host}, in: true, out: true})
			release := s.starve(s.lead)
			s.network.cuts = append(s.network.cuts, cuts...)
			mend()
			if !s.write(s.far) {
				t.Error("a write failed")
			}
			release(false)
			for _, c := range cuts {
				s.mend(c)
			}
		})
	})
}
