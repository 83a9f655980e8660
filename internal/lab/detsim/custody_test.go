package detsim

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

func (s *stage) idleMachine() *machine {
	return s.machinesWhere(func(m *machine) bool { return m.replicas[s.shard] == nil })[0]
}

// crashOnceStored has clients write until a machine's disk has the shard. It is back only when the others have gone.
func (s *stage) crashOnceStored(t *testing.T, last *machine, notice time.Duration) {
	s.traffic.resting = false
	if !s.await(notice, func() bool { return last.image.States[s.shard] != nil }) {
		t.Fatal("no copy was made")
	}
	s.crash(last)
	s.pass(notice)
	s.setup.copyTime = time.Second / 2
	s.boot(last)
	s.mustRecoverWhole(t)
}

func TestTheOnlyNewCopyIsStoredWithTheWritesOfItsFetch(t *testing.T) {
	inStory(t, func(t *testing.T, s *stage) {
		last := s.idleMachine()
		s.setup.copyTime = 12 * time.Second
		s.takeWithNotice(shortNotice, s.machinesWhere(func(m *machine) bool { return m != last })...)
		s.pass(2 * time.Second)
		s.mustWrite("writes stop for a copy", time.Second)
		if s.crashOnceStored(t, last, shortNotice); s.reached[writePledged] == 0 {
			t.Error("no write rested on the copy")
		}
	})
}

// Two voters outlast the other three, and take every write. But they are doomed too.
func TestNoWriteRestsOnSurvivorsThatAreDoomedThemselves(t *testing.T) {
	inStory(t, func(t *testing.T, s *stage) {
		last := s.idleMachine()
		s.setup.copyTime = 12 * time.Second
		s.takeWithNotice(shortNotice+15*time.Second, s.lead, s.followers[0])
		s.takeWithNotice(shortNotice, s.machinesWhere(func(m *machine) bool { return m != last && m.deadline == 0 })...)
		s.crashOnceStored(t, last, shortNotice+15*time.Second)
	})
}

func TestNoWriteIsSavedThatACopyHasNotPledged(t *testing.T) {
	inStory(t, func(t *testing.T, s *stage) {
		last := s.idleMachine()
		s.setup.copyTime = 12 * time.Second
		s.withhold(wire.Sequel)
		s.takeWithNotice(shortNotice, s.machinesWhere(func(m *machine) bool { return m != last })...)
		s.crashOnceStored(t, last, shortNotice)
	})
}

// The notice is long, and another machine stays. But its copy never ends.
func TestNoWriteIsSavedEarlyInALongNoticeWhileTheSurvivorIsAway(t *testing.T) {
	inStory(t, func(t *testing.T, s *stage) {
		last, second := s.followers[0], s.idleMachine()
		s.setup.copyTime = time.Hour
		s.takeWithNotice(time.Minute, s.machinesWhere(func(m *machine) bool { return m != last && m != second })...)
		s.pass(time.Second)
		s.crash(last)
		for range 60 {
			s.start(s.near, s.drawWrite(s.key))
			s.pass(time.Second)
		}
		s.setup.copyTime = time.Second
		s.restartNow(second)
		s.boot(last)
		s.mustRecoverWhole(t)
	})
}

// The log in memory is far more than writers may be ahead by.
func TestANewLeaderTakesWritesDuringTheLastCopy(t *testing.T) {
	inFleet(t, 1, 7, 1, 1, func(w *world) {
		w.setup.profile, w.setup.onDemand, w.setup.pools, w.setup.checkpointBytes = scripted, 0, 7, 1<<20
		w.foundAndSettle()
		w.startTraffic()
		w.tell(func(s *stage) {
			s.rest()
			s.loadBallast()
			s.loadBallast()
			last := s.idleMachine()
			s.setup.copyTime = time.Hour
			for _, m := range s.machinesWhere(func(m *machine) bool { return m != last }) {
				s.announce(m, shortNotice)
			}
			s.pass(2 * time.Second)
			s.mustWrite("writes stop for a copy", time.Second)
			s.restartNow(s.leader(s.shard))
			s.pass(2 * time.Second)
			s.mustWrite("a new leader stops writes for a copy", time.Second)
		})
	})
}
