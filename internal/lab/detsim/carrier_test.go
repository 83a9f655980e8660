package detsim

import (
	"testing"
	"time"
)

// All but one idle machine are doomed, and only one follower can reach that. Clients write throughout.
func TestTheLastCopiesLeaveByAnyVoterThatCanSendThem(t *testing.T) {
	const notice, finale = 20 * time.Second, 4 * time.Second
	for _, own := range []time.Duration{notice / 2, notice, notice + 5*time.Second} {
		t.Run("it has "+own.String(), func(t *testing.T) {
			inStory(t, func(t *testing.T, s *stage) {
				last, carrier := s.machinesWhere(func(m *machine) bool { return m.replicas[s.shard] == nil })[0], s.followers[0]
				others := s.machinesWhere(func(m *machine) bool { return m != last && m != carrier })
				apart := &cut{inside: []*host{&last.host}, outside: hostsOf(others), in: true, out: true}
				s.network.cuts = append(s.network.cuts, apart)
				s.pass(4 * time.Second)
				s.takeWithNotice(notice, others...)
				s.takeWithNotice(own, carrier)
				s.traffic.resting = false
				s.pass(notice - finale)
				if copies := s.reached[copySalvaged]; copies > 1 {
					t.Errorf("the shard was copied %d times", copies)
				}
				s.pass(max(own-notice, 0) + finale)
				s.mend(apart)
				if own <= notice {
					s.mustRecoverWhole(t)
					return
				}
				// It has led, and has parked the shard on the last machine.
				s.seeds.fixed = []string{last.facts.Addr}
				s.spare(s.lead)
				s.spare(carrier)
				s.mustWrite("the shard stays down", healTime)
			})
		})
	}
}
