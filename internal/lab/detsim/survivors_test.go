package detsim

import (
	"slices"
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

// leaveOneNewCopy gives every machine but an idle one a notice. It returns that once it has a snapshot, after which it gets no entry.
func (s *stage) leaveOneNewCopy(t *testing.T, notice time.Duration) *machine {
	last := s.machinesWhere(func(m *machine) bool { return m.replicas[s.shard] == nil })[0]
	s.withhold(wire.Offer)
	s.takeWithNotice(notice, s.machinesWhere(func(m *machine) bool { return m != last })...)
	s.ensnare(func(_, to *host, f *wire.Frame) bool {
		return to == &last.host && slices.ContainsFunc(f.Shard, func(m wire.ShardMessage) bool { return len(m.Entries) > 0 })
	})
	if !s.await(5*time.Second, func() bool { return last.replicas[s.shard] != nil }) {
		t.Fatal("no copy was made")
	}
	s.pass(500 * time.Millisecond)
	return last
}

func TestNoWriteIsSavedAheadOfTheOnlyNewCopy(t *testing.T) {
	inStory(t, func(t *testing.T, s *stage) {
		last := s.leaveOneNewCopy(t, 12*time.Second)
		s.traffic.resting = false
		s.pass(time.Second)
		s.crash(last)
		s.pass(12 * time.Second)
		s.boot(last)
		s.mustRecoverWhole(t)
	})
}

// The first new copy crashes before it votes, and a second never ends.
func TestNoWriteIsSavedBesideAnAbsentNewCopyAndAnUnfinishedOne(t *testing.T) {
	inStory(t, func(t *testing.T, s *stage) {
		last := s.leaveOneNewCopy(t, 20*time.Second)
		s.crash(last)
		s.setup.copyTime = time.Hour
		s.spare(s.lead)
		second := s.machines[len(s.machines)-1]
		for range 20 {
			s.start(s.near, s.drawWrite(s.key))
			s.pass(time.Second)
		}
		s.setup.copyTime = time.Second
		s.restartNow(second)
		s.boot(last)
		s.mustRecoverWhole(t)
	})
}
