package detsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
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

// cutOffFromRoom leaves one idle machine that only one follower reaches, and another that all do. It returns both.
func (s *stage) cutOffFromRoom() (last, other *machine, apart *cut) {
	idle := s.machinesWhere(func(m *machine) bool { return m.replicas[s.shard] == nil })
	rest := s.machinesWhere(func(m *machine) bool { return m != idle[0] && m != s.followers[0] })
	apart = &cut{inside: []*host{&idle[0].host}, outside: hostsOf(rest), in: true, out: true}
	s.network.cuts = append(s.network.cuts, apart)
	s.pass(4 * time.Second)
	return idle[0], idle[1], apart
}

// The leader hears a machine that stays, but that has no room.
func TestTheLastCopiesLeaveThoughTheLeaderHearsAFullMachine(t *testing.T) {
	inStory(t, func(t *testing.T, s *stage) {
		const notice = 20 * time.Second
		last, full, apart := s.cutOffFromRoom()
		full.facts.Capacity = 1
		s.restartNow(full)
		full.facts.Capacity = 0
		s.pass(4 * time.Second)
		s.takeWithNotice(notice, s.machinesWhere(func(m *machine) bool { return m != last && m != full })...)
		s.traffic.resting = false
		s.pass(notice)
		s.mend(apart)
		s.restartNow(full)
		s.mustRecoverWhole(t)
	})
}

// A copy takes up to three quarters of the notice, so it must begin at once, and cannot be made twice.
func TestTheLastCopiesLeaveThoughACopyTakesMostOfTheNotice(t *testing.T) {
	inStory(t, func(t *testing.T, s *stage) {
		const notice = 2 * time.Minute
		last, _, apart := s.cutOffFromRoom()
		copyTime := s.setup.copyTime
		s.setup.copyTime = notice * 3 / 4
		s.takeWithNotice(notice, s.machinesWhere(func(m *machine) bool { return m != last })...)
		for range 60 {
			s.start(s.near, s.drawWrite(s.key))
			s.pass(notice / 60)
		}
		s.setup.copyTime = copyTime
		s.mend(apart)
		s.mustRecoverWhole(t)
	})
}

// The one machine that stays is a voter, which the leader has lost touch with. No other is there to be added.
func TestTheLastCopiesLeaveToAVoterThatTheLeaderCannotReach(t *testing.T) {
	inStory(t, func(t *testing.T, s *stage) {
		const notice = 20 * time.Second
		last, carrier := s.followers[0], s.followers[1]
		rest := s.machinesWhere(func(m *machine) bool { return m != last && m != carrier })
		apart := &cut{inside: []*host{&last.host}, outside: hostsOf(rest), in: true, out: true}
		s.network.cuts = append(s.network.cuts, apart)
		s.withhold(wire.Offer)    // or the carrier might lead
		release := s.starve(last) // nor do relays reach it
		s.pass(4 * time.Second)
		s.write(s.near)
		s.takeWithNotice(notice, append(rest, carrier)...)
		s.pass(notice)
		release(false)
		s.mend(apart)
		s.mustRecoverWhole(t)
	})
}

// The machine that stays has been given replicas by the one leader that reaches it, and those have since fallen behind.
func TestTheLastCopiesLeaveToAMachineWithStaleOnes(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inFleet(t, seed, 5, 1, 20, func(w *world) {
				w.setup.profile, w.setup.onDemand, w.setup.pools, w.setup.copyTime = scripted, 0, 5, 100*time.Millisecond
				w.found()
				w.startTraffic()
				old := w.running()
				w.seeds.fixed = []string{old[seed%5].facts.Addr}
				w.addMachine(spotMachine(6))
				last := w.machines[len(old)]
				rest := w.machinesWhere(func(m *machine) bool { return m != last && m != old[seed%5] })
				w.network.cuts = append(w.network.cuts, &cut{inside: []*host{&last.host}, outside: hostsOf(rest), in: true, out: true})
				w.pass(6 * time.Second)
				(&stage{world: w}).takeWithNotice(30*time.Second, old...)
				w.pass(25 * time.Second)
				w.mustHoldEveryWrite(t, last, old[seed%5])
			})
		})
	}
}

// The voter that stays reaches only one machine, which hands its shards over. No word of that gets to its idle replicas.
func TestTheLastCopiesLeaveToAVoterThatWaitsForAFormerLeader(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inFleet(t, seed, 5, 1, 120, func(w *world) {
				w.setup.profile, w.setup.onDemand, w.setup.pools, w.setup.copyTime = scripted, 0, 5, 100*time.Millisecond
				w.foundAndSettle()
				w.startTraffic()
				carrier := w.leader(0)
				rest := w.machinesWhere(func(m *machine) bool { return m != carrier })
				last := pick(w, rest...)
				rest = slices.DeleteFunc(rest, func(m *machine) bool { return m == last })
				w.network.cuts = append(w.network.cuts, &cut{inside: []*host{&last.host}, outside: hostsOf(rest), in: true, out: true})
				w.pass(4 * time.Second)
				for _, shard := range w.shards() {
					if w.leader(shard) == carrier {
						w.sendOrder(carrier, shard, wire.MoveLeader, rest[0].id, 0)
						w.pass(20 * time.Millisecond)
					}
				}
				w.pass(2 * time.Second)
				(&stage{world: w}).takeWithNotice(30*time.Second, append(rest, carrier)...)
				w.pass(25 * time.Second)
				w.mustHoldEveryWrite(t, last, carrier)
			})
		})
	}
}

// The same, but the former leader then leaves those shards, and only one other voter reaches the machine that stays.
func TestTheLastCopiesLeaveToAVoterWhoseFormerLeaderHasLeft(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inFleet(t, seed, 5, 1, 120, func(w *world) {
				w.setup.profile, w.setup.onDemand, w.setup.pools, w.setup.copyTime = scripted, 0, 5, 100*time.Millisecond
				w.foundAndSettle()
				w.startTraffic()
				former := w.leader(0)
				last := pick(w, w.machinesWhere(func(m *machine) bool { return m != former })...)
				// One of its own zone would relay the new leader's entries.
				carrier := pick(w, w.machinesWhere(func(m *machine) bool { return m != former && m.facts.Zone != last.facts.Zone })...)
				rest := w.machinesWhere(func(m *machine) bool { return m != former && m != last && m != carrier })
				w.network.cuts = append(w.network.cuts, &cut{inside: []*host{&last.host}, outside: hostsOf(rest), in: true, out: true})
				w.pass(4 * time.Second)
				led := slices.DeleteFunc(w.shards(), func(shard cluster.ShardID) bool { return w.leader(shard) != former })
				for _, shard := range led {
					w.sendOrder(former, shard, wire.MoveLeader, rest[0].id, 0)
					w.pass(20 * time.Millisecond)
				}
				w.pass(2 * time.Second)
				for _, shard := range led {
					w.sendOrder(rest[0], shard, wire.DropReplica, former.id, former.replicas[shard].replica.ID())
				}
				w.pass(300 * time.Millisecond)
				if !slices.ContainsFunc(led, func(shard cluster.ShardID) bool { return w.ledger(shard).newest().On(former.id) == nil }) {
					t.Fatal("the former leader has left no shard")
				}
				(&stage{world: w}).takeWithNotice(30*time.Second, append(rest, former, carrier)...)
				w.pass(25 * time.Second)
				w.mustHoldEveryWrite(t, last, carrier)
			})
		})
	}
}

// The only machine that reaches the voter that stays has joined the shard since that last heard of it.
func TestTheLastCopiesLeaveByAMemberThatTheLastVoterDoesNotKnow(t *testing.T) {
	inStory(t, func(t *testing.T, s *stage) {
		const notice = 20 * time.Second
		idle := s.machinesWhere(func(m *machine) bool { return m.replicas[s.shard] == nil })
		carrier := idle[0]
		at := slices.IndexFunc(s.followers, func(m *machine) bool { return m.facts.Zone != carrier.facts.Zone })
		last, replaced := s.followers[at], s.followers[(at+1)%len(s.followers)]
		rest := s.machinesWhere(func(m *machine) bool { return m != last && m != carrier })
		apart := &cut{inside: []*host{&last.host}, outside: hostsOf(rest), in: true, out: true}
		s.network.cuts = append(s.network.cuts, apart)
		s.withhold(wire.Offer) // or the carrier might lead
		s.takeWithNotice(notice, replaced, idle[1])
		if !s.await(notice, func() bool { return slices.Contains(s.ledger(s.shard).newest().VoterNodes(), carrier.id) }) {
			t.Fatalf("the machine has not joined %s", configText(s.ledger(s.shard).newest()))
		}
		s.write(s.near)
		s.takeWithNotice(notice, s.machinesWhere(func(m *machine) bool { return m != last && m != replaced && m != idle[1] })...)
		s.pass(notice)
		s.mend(apart)
		s.mustRecoverWhole(t)
	})
}

// mustHoldEveryWrite requires that of the last machine, for each shard of the only one that reaches it.
func (w *world) mustHoldEveryWrite(t *testing.T, last, carrier *machine) {
	for _, shard := range w.shards() {
		switch r, l := last.replicas[shard], w.ledger(shard); {
		case r == nil:
			t.Fatalf("a saved write died: shard %d has no copy", shard)
		case l.newest().On(carrier.id) != nil && (entryID{r.replica.Facts().LastIndex, r.replica.Facts().LastTerm}).before(l.acked):
			t.Fatalf("a saved write died: %+v was acknowledged under %s, and the last machine has %v", l.acked, configText(l.newest()), r.replica)
		}
	}
}

// The one voter that reaches the last machine is the first to go, and is replaced before its offer has stood for long enough.
func TestTheLastCopiesLeaveByAVoterThatWasReplaced(t *testing.T) {
	inStory(t, func(t *testing.T, s *stage) { s.replaceTheCarrier(t, nil) })
}

func TestAReplacedVoterStaysThoughTheLeaderHearsAFullMachine(t *testing.T) {
	inStory(t, func(t *testing.T, s *stage) {
		if _, err := s.awaitWrite(s.shard, 0, []string{"SET", s.tagIn(s.shard), "v"}); err != nil { // an empty shard fits anywhere
			t.Fatal(err)
		}
		facts := spotMachine(7)
		facts.Capacity = 1
		s.addMachine(facts)
		full := s.machines[len(s.machines)-1]
		s.pass(4 * time.Second)
		full.facts.Capacity = 0
		s.replaceTheCarrier(t, full)
	})
}

func (s *stage) replaceTheCarrier(t *testing.T, full *machine) {
	const notice = 20 * time.Second
	last, other, apart := s.cutOffFromRoom()
	s.setup.copyTime = 50 * time.Millisecond
	s.takeWithNotice(notice, s.machinesWhere(func(m *machine) bool { return m != last && m != s.followers[0] && m != full })...)
	s.takeWithNotice(notice/2, s.followers[0])
	s.pass(100 * time.Millisecond)
	config := s.ledger(s.shard).newest()
	s.operator.send(s.leader(s.shard), &wire.Order{
		Action: wire.AddReplica, Shard: s.shard, Version: config.Version, Node: other.id, Replica: config.On(s.followers[0].id).ID,
	})
	s.traffic.resting = false
	s.pass(notice)
	if s.mend(apart); full != nil {
		s.restartNow(full)
	}
	s.mustRecoverWhole(t)
}
