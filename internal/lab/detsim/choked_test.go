package detsim

import (
	"strings"
	"testing"
	"time"
)

func TestAMachineThatIsDownToItsLastRoomTakesOnlyRemovals(t *testing.T) {
	t.Parallel()
	onStage(t, func(s *stage, _ *machine) {
		s.rest()
		k, err := s.grow()
		if err != nil {
			t.Error(err)
		}
		overwrite := func() error {
			return s.call(s.near, k, request{verb: "SET", value: strings.Repeat("y", fillerBytes)}).err
		}
		leave := func(free int64) {
			for _, m := range s.running() {
				if m != s.lead {
					m.health.size = m.image.size() + free
				}
			}
			s.pass(time.Second)
		}
		leave(diskReserve / 4)
		if err := overwrite(); err == nil || !strings.Contains(err.Error(), "full disk") {
			t.Errorf("with no room for its garbage, an overwrite gives %v", err)
		}
		leave(diskReserve * 7 / 8)
		if err := overwrite(); err != nil {
			t.Errorf("on machines that are only full, an overwrite gives %v", err)
		}
		leave(diskReserve / 4)
		s.deleteAll([]*key{k})
		for _, m := range s.running() {
			m.health.size = 0
		}
		s.traffic.resting = false
	})
}
