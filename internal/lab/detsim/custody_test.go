package detsim

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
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
		s.takeWithNotice(shortNotice, s.allBut(last)...)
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
		s.takeWithNotice(shortNotice, s.allBut(last)...)
		s.crashOnceStored(t, last, shortNotice)
	})
}

// The notice is long, and another machine stays. But its copy never ends.
func TestNoWriteIsSavedEarlyInALongNoticeWhileTheSurvivorIsAway(t *testing.T) {
	inStory(t, func(t *testing.T, s *stage) {
		last, second := s.followers[0], s.idleMachine()
		s.setup.copyTime = time.Hour
		s.takeWithNotice(time.Minute, s.allBut(last, second)...)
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
			for _, m := range s.allBut(last) {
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

// crashUntilDropped has a learner's machine down until its shard has gone on without it.
func (s *stage) crashUntilDropped(t *testing.T, m *machine) {
	member := func() bool { return s.ledger(s.shard).newest().On(m.id) != nil }
	if !s.await(10*time.Second, member) {
		t.Fatalf("%s has not become a member", m.name)
	}
	if s.crash(m); !s.await(20*time.Second, func() bool { return !member() }) {
		t.Fatalf("%s is still a member: %s", m.name, configText(s.ledger(s.shard).newest()))
	}
}

// writeUntilAlone has clients write until all other machines have gone. The last then works again.
func (s *stage) writeUntilAlone(t *testing.T, last *machine) {
	for slices.ContainsFunc(s.allBut(last), (*machine).up) {
		s.start(s.near, s.drawWrite(s.key))
		s.pass(time.Second / 2)
	}
	if last.health.hung = false; !last.up() {
		s.boot(last)
	}
	s.mustRecoverWhole(t)
}

func (s *stage) allBut(spared ...*machine) []*machine {
	return s.machinesWhere(func(m *machine) bool { return !slices.Contains(spared, m) })
}

func TestNoWriteIsSavedWhileTheSurvivorsDiskStalls(t *testing.T) {
	inStory(t, func(t *testing.T, s *stage) {
		last := s.followers[0]
		s.takeWithNotice(shortNotice, s.allBut(last)...)
		s.pass(shortNotice - 8*time.Second)
		last.health.hung = true
		s.writeUntilAlone(t, last)
	})
}

// Writes wait for the machine that stays, whose disk hangs, while the shard does without the voters that go first.
func TestAWriteGoesOnWaitingWhenItsVotersAreDemoted(t *testing.T) {
	for name, c := range map[string]struct {
		first int
		ahead time.Duration
	}{"three are left": {2, 3500 * time.Millisecond}, "the shard is sealed": {3, 5 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			inStory(t, func(t *testing.T, s *stage) {
				last := s.followers[3]
				s.withhold(wire.Offer)
				s.takeWithNotice(shortNotice, s.machinesWhere(func(m *machine) bool { return m.replicas[s.shard] == nil })...)
				s.takeWithNotice(shortNotice, s.followers[:c.first]...)
				s.takeWithNotice(time.Minute, s.machinesWhere(func(m *machine) bool { return m != last && m.deadline == 0 })...)
				s.pass(shortNotice - c.ahead)
				last.health.hung = true
				s.writeUntilAlone(t, last)
			})
		})
	}
}

// The only machine that stays crashes with its new copy, and is dropped.
func TestADroppedSurvivorIsMissedForTheWholeWave(t *testing.T) {
	const notice = time.Minute
	for name, then := range map[string]func(*testing.T, *stage){
		"the others restart": func(_ *testing.T, s *stage) {
			for _, m := range s.running() {
				s.restartNow(m)
				s.pass(2 * time.Second)
			}
		},
		"the deadlines move": func(_ *testing.T, s *stage) {
			for _, m := range s.running() {
				s.doom(m, m.deadline-s.now+5*time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inStory(t, func(t *testing.T, s *stage) {
				last := s.leaveOneNewCopy(t, notice)
				s.crashUntilDropped(t, last)
				then(t, s)
				s.writeUntilAlone(t, last)
			})
		})
	}
}

func TestADroppedSurvivorIsForgottenWhenTheNoticesAreWithdrawn(t *testing.T) {
	inStory(t, func(t *testing.T, s *stage) {
		last := s.idleMachine()
		s.setup.copyTime = 10 * time.Second
		for _, m := range s.allBut(last) {
			s.doom(m, time.Minute)
		}
		s.crashUntilDropped(t, last)
		during := s.ledger(s.shard).newest().Absent
		for _, m := range s.allBut(last) {
			m.deadline = 0
			s.notify(m)
		}
		if s.pass(2 * time.Second); !slices.Contains(during, last.id) || s.ledger(s.shard).newest().Absent != nil {
			t.Errorf("%v were absent in the wave, and %v after it", during, s.ledger(s.shard).newest().Absent)
		}
		s.boot(last)
	})
}

func TestAShardStaysParkedUntilALateCloudTakesItsMachines(t *testing.T) {
	inStory(t, func(t *testing.T, s *stage) {
		doomed := s.allBut(s.followers[:2]...)
		for _, m := range doomed {
			s.doom(m, shortNotice)
		}
		for range 20 {
			s.start(s.near, s.drawWrite(s.key))
			s.pass(10 * time.Second)
		}
		for _, m := range doomed {
			s.reclaim(m)
		}
		if s.pass(2 * time.Second); s.leader(s.shard) == nil {
			t.Fatalf("the rescue was undone: %s", configText(s.ledger(s.shard).newest()))
		}
	})
}

// farPool is in a zone of its own, so that all sources are as near to it.
const farPool = "far"

// losesItsFirstCopyLate takes all machines but a new one in each of some pools. A copy needs over half of the notice, and the first is struck just before it would end.
func losesItsFirstCopyLate(t *testing.T, strike func(*world, *machine), pools ...cluster.PoolID) (lost bool) {
	inFleet(t, 1, 5, 1, 1, func(w *world) {
		w.setup.profile, w.setup.onDemand, w.setup.pools, w.setup.clients, w.setup.copyTime = scripted, 0, 5, 0, 100*time.Millisecond
		w.foundAndSettle()
		w.startTraffic()
		w.loadBallast()
		s, old := &stage{world: w}, w.running()
		for _, pool := range pools {
			facts := spotMachine(0)
			facts.Pool = pool
			if pool == farPool {
				facts.Zone = "far"
			}
			w.addMachine(facts)
		}
		w.pass(3 * time.Second)
		w.setup.copyRate = shardBytes / 18
		s.takeWithNotice(shortNotice, old...)
		w.pass(16 * time.Second)
		members := w.members(0)
		strike(w, members[slices.IndexFunc(members, func(m *machine) bool { return m.deadline == 0 && m.image.States[0] == nil })])
		w.pass(15 * time.Second)
		lost = w.leader(0) == nil
		if lost && slices.ContainsFunc(w.running(), func(m *machine) bool { return m.image.States[0] != nil }) {
			t.Error("the shard is lost, though a machine that stays has a copy")
		}
	})
	return lost
}

func TestASecondCopyOutlivesAFirstThatDiesLate(t *testing.T) {
	t.Parallel()
	for _, pool := range []cluster.PoolID{"one", "another"} {
		if losesItsFirstCopyLate(t, (*world).destroy, "one", pool) {
			t.Errorf("the shard is lost beside an idle machine in pool %q", pool)
		}
	}
}

func TestTheOnlyNewCopyGoesOnAfterARestart(t *testing.T) {
	t.Parallel()
	for _, down := range []time.Duration{0, time.Second, 3 * time.Second, 6 * time.Second, 8 * time.Second} {
		restart := func(w *world, m *machine) {
			w.crash(m)
			w.after(down, func() { w.boot(m) })
		}
		if losesItsFirstCopyLate(t, restart, farPool) {
			t.Errorf("the shard is lost with its only new copy, whose machine was down for %v", down)
		}
	}
}

// keepUnaware stops a machine from hearing of another, or from it.
func (s *stage) keepUnaware(unaware, of *machine) (release func(deliver bool)) {
	names := func(c wire.Control) bool {
		news, ok := c.(*wire.Machines)
		return ok && slices.ContainsFunc(news.List, func(m cluster.Machine) bool { return m.ID == of.id })
	}
	return s.ensnare(func(from, to *host, f *wire.Frame) bool {
		return to == &unaware.host && (from == &of.host || slices.ContainsFunc(f.Control, names))
	})
}

// The only machine that stays has just joined. It crashes with its copy, and the lead passes to a voter that has never heard of it.
func TestNoWriteIsSavedPastAMemberThatTheLeaderHasNotHeardOf(t *testing.T) {
	inStory(t, func(t *testing.T, s *stage) {
		s.rest()
		s.takeWithNotice(time.Minute, s.allBut()...)
		s.pass(5 * time.Second)
		heir := slices.DeleteFunc(s.voters(s.shard), func(m *machine) bool { return m == s.leader(s.shard) })[0]
		s.addMachine(spotMachine(s.setup.pools))
		last := s.machines[len(s.machines)-1]
		release := s.keepUnaware(heir, last)
		if !s.await(20*time.Second, func() bool { return last.image.States[s.shard] != nil }) {
			t.Fatal("no copy was made")
		}
		s.crash(last)
		// No other voter's pre-votes arrive, so whoever leads after a restart of the leader is the heir.
		rivals := s.ensnare(func(from, _ *host, f *wire.Frame) bool { return from != &heir.host && s.carries(f, wire.PreVote) })
		s.restartNow(s.leader(s.shard))
		if !s.await(5*time.Second, func() bool { return s.leader(s.shard) == heir }) {
			t.Fatalf("%s does not lead", heir.name)
		}
		rivals(false)
		for slices.ContainsFunc(s.allBut(last), (*machine).up) {
			s.start(s.near, s.drawWrite(s.key))
			s.pass(time.Second / 2)
		}
		release(false)
		s.writeUntilAlone(t, last)
	})
}
