package detsim

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// Of three machines one is alone in its zone, and so has no figure for the other two to go by.
func TestAComparisonWithoutAVerdictEnds(t *testing.T) {
	t.Parallel()
	onStage(t, func(s *stage, _ *machine) {
		s.rest()
		s.setup.networkDelay = 8 * time.Millisecond
		home := s.machinesWhere(func(m *machine) bool { return m.facts.Zone == "z0" })
		away := s.machinesWhere(func(m *machine) bool { return m.facts.Zone == "z1" })
		mend := s.sever(&home[0].host, &home[1].host, &away[0].host)
		s.pass(10 * time.Second)
		s.slowFor(5*time.Second, latePackets, home[0])
		s.pass(30 * time.Second)
		frames := 0
		release := s.ensnare(func(from, to *host, _ *wire.Frame) bool {
			if from == &home[0].host && to == &home[1].host {
				frames++
			}
			return false
		})
		if s.pass(10 * time.Second); frames > 200 {
			t.Errorf("an idle machine sent its neighbour %d frames in 10 s", frames)
		}
		release(true)
		mend()
		s.traffic.resting = false
	})
}
