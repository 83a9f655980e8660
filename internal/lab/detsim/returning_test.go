package detsim

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// A voter was replaced in its absence. It returns when all other machines are doomed, and there is no time for a copy.
func TestAReplacedVoterKeepsTheOnlyCopyThatStays(t *testing.T) {
	inStory(t, func(t *testing.T, s *stage) {
		const notice = 30 * time.Second
		last := s.followers[0]
		mend := s.sever(&last.host)
		if !s.awaitRemoval(last, time.Minute) {
			t.Fatal("the voter was not replaced")
		}
		s.setup.copyTime = time.Hour
		s.takeWithNotice(notice, s.machinesWhere(func(m *machine) bool { return m != last })...)
		s.pass(2 * time.Second)
		mend()
		s.pass(notice)
		if len(last.node.Replicas()) == 0 {
			t.Fatal("the last copy was deleted")
		}
		s.setup.copyTime = time.Second
		s.pass(operatorDelay)
		s.recoverCells()
	})
}

// The one voter that stays crashes, and is back only after the others have gone. A copy to an idle machine never ends.
func TestNoWriteIsSavedBesideAnAbsentVoterAndAnUnfinishedCopy(t *testing.T) {
	inStory(t, func(t *testing.T, s *stage) {
		last, idle := s.followers[0], s.machinesWhere(func(m *machine) bool { return m.replicas[s.shard] == nil })[0]
		s.withhold(wire.Offer)
		s.setup.copyTime = time.Hour
		s.takeWithNotice(20*time.Second, s.machinesWhere(func(m *machine) bool { return m != last && m != idle })...)
		s.pass(5 * time.Second)
		s.crash(last)
		for range 16 {
			s.start(s.near, s.drawWrite(s.key))
			s.pass(time.Second)
		}
		s.setup.copyTime = time.Second
		s.boot(last)
		s.mustRecoverWhole(t)
	})
}
