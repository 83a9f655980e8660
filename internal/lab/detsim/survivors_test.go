package detsim

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// The one machine that stays loses its last entries in a crash, and is back only after the others have gone. Clients write and read throughout.
func TestNoWriteIsSavedJustAheadOfASurvivorThatCrashes(t *testing.T) {
	inStory(t, func(t *testing.T, s *stage) {
		last := s.followers[0]
		s.withhold(wire.Offer)
		s.takeWithNotice(8*time.Second, s.machinesWhere(func(m *machine) bool { return m != last })...)
		s.traffic.resting = false
		s.pass(time.Second)
		s.mustWrite("writes stop though the survivor keeps up", time.Second)
		s.starve(last)
		s.pass(time.Second)
		s.crash(last)
		s.pass(7 * time.Second)
		s.boot(last)
		s.mustRecoverWhole(t)
	})
}
