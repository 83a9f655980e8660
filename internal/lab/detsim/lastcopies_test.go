package detsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// inStory tells a story on a few seeds, in a fleet of seven spot machines and no others. The usual checks judge it too.
func inStory(t *testing.T, story func(*testing.T, *stage)) {
	t.Helper()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inFleet(t, seed, 7, 1, 1, func(w *world) {
				w.setup.profile, w.setup.onDemand, w.setup.pools = scripted, 0, 7
				w.setup.copyTime, w.setup.checkpointBytes = 500*time.Millisecond, 256
				w.foundAndSettle()
				w.startTraffic()
				told := false
				w.tell(func(s *stage) {
					s.rest()
					story(t, s)
					told = true
				})
				if !told {
					t.Fatal("the story was not told")
				}
				w.traffic.stopped = true
				w.awaitAnswers()
				w.heal()
				w.useEveryKey()
				w.checkHistory()
			})
		})
	}
}

func TestANewLeaderHasTheLogThatAVoterLacks(t *testing.T) {
	inStory(t, func(t *testing.T, s *stage) {
		const fetches = "state: snapshot to a lagging voter"
		release := s.starve(s.followers[0])
		for range 20 {
			s.write(s.near)
		}
		if !s.await(time.Second, func() bool { s.moveLeader(s.followers[1]); return s.leader(s.shard) == s.followers[1] }) {
			t.Fatal("the leader has not handed over")
		}
		release(false)
		if s.pass(3 * time.Second); s.reached[fetches] > 0 {
			t.Error("the voter fetched the whole shard")
		}
	})
}

// mustRecoverWhole plays the operator, and requires the shard to be rebuilt from a log with every acknowledged write.
func (s *stage) mustRecoverWhole(t *testing.T) {
	s.pass(operatorDelay)
	repairs, acked := s.planRecovery(0), s.ledger(s.shard).acked
	if len(repairs) != 1 {
		t.Fatalf("a recovery would rebuild %d shards", len(repairs))
	}
	if from := repairs[0].Rebuild.Replica; (entryID{from.LastIndex, from.LastTerm}).before(acked) {
		t.Fatalf("a saved write died: %+v was acknowledged, and a recovery finds %+v", acked, from)
	}
	s.recoverCells()
}

// takeWithNotice gives machines a notice, and takes them when it ends.
func (s *stage) takeWithNotice(notice time.Duration, machines ...*machine) {
	for _, m := range machines {
		s.doom(m, notice)
		s.after(notice, func() { s.reclaim(m) })
	}
}

// The last write is saved on three voters, and the one of those that survives has not heard of its commit.
func TestTheLastCopiesAreSalvaged(t *testing.T) {
	inStory(t, func(t *testing.T, s *stage) {
		s.starve(s.followers[2:]...)
		s.withhold(wire.Committed)
		s.withhold(wire.Heartbeat)
		if !s.write(s.near) {
			t.Fatal("the write failed")
		}
		for _, m := range []*machine{s.lead, s.followers[0], s.followers[2]} {
			s.destroy(m)
		}
		s.takeWithNotice(10*time.Second, s.followers[1], s.followers[3])
		s.pass(10 * time.Second)
		s.mustRecoverWhole(t)
	})
}

// Every machine has a signal, so the shard does not park. Clients write until the end, and a new machine comes just in time.
func TestAWaveOfSignalsLosesNoWrite(t *testing.T) {
	inStory(t, func(t *testing.T, s *stage) {
		last := s.followers[0]
		for _, m := range s.machines {
			m.signalled = true
		}
		s.withhold(wire.Offer) // as the leader it would have every write anyway
		s.takeWithNotice(6*time.Second, s.machinesWhere(func(m *machine) bool { return m != last })...)
		s.takeWithNotice(14*time.Second, last)
		s.traffic.resting = false
		s.pass(5 * time.Second)
		s.starve(last) // as if its entries were still riding on relays
		s.pass(2 * time.Second)
		if config := s.ledger(s.shard).newest(); config.Voters(cluster.Incoming) < cluster.ReplicationFactor {
			t.Errorf("a shutdown would leave the shard with %s", configText(config))
		}
		s.seeds.fixed = []string{last.facts.Addr}
		s.spare(s.lead)
		s.pass(8 * time.Second)
		s.mustRecoverWhole(t)
	})
}

func TestAShardOutlivesTwoNoticesAndACrash(t *testing.T) {
	inStory(t, func(t *testing.T, s *stage) {
		copyTime := s.setup.copyTime
		s.setup.copyTime, s.traffic.resting = 20*time.Second, false
		s.takeWithNotice(5*time.Second, s.lead, s.followers[0])
		s.pass(6 * time.Second)
		s.mustWrite("three voters take no writes", time.Second)
		s.destroy(s.followers[1])
		s.setup.copyTime = copyTime
		if s.pass(2 * time.Second); s.leader(s.shard) == nil {
			t.Fatalf("one crash cost the shard its majority: %s", configText(s.ledger(s.shard).newest()))
		}
	})
}

func TestSalvageBesideAMajorityThatReturns(t *testing.T) {
	reached := map[string]int{}
	for seed := range uint64(12) {
		inFleet(t, seed, 7, 1, 2, func(w *world) {
			w.setup.profile, w.setup.copyTime, w.setup.standbys = scripted, 200*time.Millisecond, seed%2 == 0
			w.foundAndSettle()
			w.startTraffic()
			w.tell((*stage).salvageInAPartition)
			w.traffic.stopped = true
			w.awaitAnswers()
			w.heal()
			w.useEveryKey()
			w.checkHistory()
			for _, what := range []string{copySalvaged, salvagedToMember} {
				reached[what] += min(w.reached[what], 1)
			}
		})
	}
	if reached[copySalvaged] == 0 || reached[salvagedToMember] == 0 {
		t.Errorf("the story has not reached both kinds of salvage: %v", reached)
	}
}

// Nearly all of a large cell dies unannounced. Its few survivors watch only their neighbours, and take most of the dead for alive.
func TestASalvageFindsTheOneMachineThatLives(t *testing.T) {
	inFleet(t, 1, 60, 1, 1, func(w *world) {
		w.setup.profile, w.setup.copyTime = scripted, 500*time.Millisecond
		w.foundAndSettle()
		last, idle := w.voters(0)[0], pick(w, w.machinesWhere(func(m *machine) bool { return len(m.replicas) == 0 })...)
		for _, m := range w.machinesWhere(func(m *machine) bool { return m != last && m != idle }) {
			w.vanish(m)
		}
		w.doom(last, 30*time.Second)
		if !w.await(30*time.Second, func() bool { return idle.replicas[0] != nil }) {
			t.Error("the last copy has left")
		}
	})
}

func TestSalvagedCopiesOutliveTwoOfTheirMachines(t *testing.T) {
	inStory(t, func(t *testing.T, s *stage) {
		s.spare(s.lead)
		s.pass(3 * time.Second)
		for _, m := range []*machine{s.lead, s.followers[0], s.followers[1]} {
			s.destroy(m)
		}
		s.takeWithNotice(10*time.Second, s.followers[2:]...)
		s.pass(11 * time.Second)
		holders := s.machinesWhere(func(m *machine) bool { return m.replicas[s.shard] != nil })
		for _, m := range holders[:min(len(holders), 2)] {
			s.destroy(m)
		}
		s.mustRecoverWhole(t)
	})
}

// The one machine that stays gets entries only in the first half of the notice, and slowly. Clients write throughout.
func TestNoWriteIsSavedThatTheLastSurvivorCannotGet(t *testing.T) {
	inStory(t, func(t *testing.T, s *stage) {
		last := s.followers[0]
		s.withhold(wire.Offer)
		s.takeWithNotice(8*time.Second, s.machinesWhere(func(m *machine) bool { return m != last })...)
		s.traffic.resting = false
		release := s.starve(last)
		s.pass(5500 * time.Millisecond)
		backlog := s.ledger(s.shard).acked
		release(true)
		s.await(time.Second, func() bool { return last.replicas[s.shard].replica.Facts().LastIndex >= backlog.index })
		s.starve(last)
		s.pass(3 * time.Second)
		s.mustRecoverWhole(t)
	})
}
