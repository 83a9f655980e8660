package detsim

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// leaveOnePool has a wave take every machine but some new ones, which are all of one pool. It returns those.
func (s *stage) leaveOnePool(count int, capacity int64) []*machine {
	return s.leaveOnePoolFor(10*time.Second, count, capacity)
}

// leaveOnePoolFor returns some time after the deadline.
func (s *stage) leaveOnePoolFor(after time.Duration, count int, capacity int64) []*machine {
	old := s.running()
	for range count {
		facts := s.lead.facts
		facts.Addr, facts.Pool, facts.Capacity = "", "last", capacity
		s.addMachine(facts)
	}
	s.pass(3 * time.Second)
	s.takeWithNotice(20*time.Second, old...)
	s.pass(20*time.Second + after)
	s.seeds.fixed = nil
	for _, m := range s.running() {
		s.seeds.fixed = append(s.seeds.fixed, m.facts.Addr)
	}
	return s.running()
}

// Clients write until the shard parks. The first spare copy dies, and then the voter.
func TestAShardOnOnePoolOutlivesItsVoter(t *testing.T) {
	inStory(t, func(t *testing.T, s *stage) {
		s.traffic.resting = false
		for _, m := range s.leaveOnePool(3, 0) {
			if r := m.replicas[s.shard]; r != nil && r.replica.ID() == cluster.Salvaged {
				s.destroy(m)
			}
		}
		s.pass(5 * time.Second)
		s.destroy(s.leader(s.shard))
		s.mustRecoverWhole(t)
	})
}

func TestAnEarlySpareCopyGetsTheLaterWrites(t *testing.T) {
	inStory(t, func(t *testing.T, s *stage) {
		s.traffic.resting = false
		s.leaveOnePool(2, 0)
		s.destroy(s.leader(s.shard))
		s.mustRecoverWhole(t)
	})
}

func TestASpareCopyThatGetsNoLogIsMadeAgain(t *testing.T) {
	inStory(t, func(t *testing.T, s *stage) {
		s.traffic.resting = false
		s.ensnare(func(_, _ *host, f *wire.Frame) bool {
			return slices.ContainsFunc(f.Shard, func(m wire.ShardMessage) bool { return m.From == cluster.Salvaged && m.Kind == wire.AppendReply })
		})
		s.leaveOnePool(2, 0)
		s.destroy(s.leader(s.shard))
		s.mustRecoverWhole(t)
	})
}

// A copy takes longer than parking leaves before the deadline, and the voter dies just after that.
// In half of the runs the pool has one machine until that has its copy, so there is no second copy to become the spare.
func TestAShardOnOnePoolOutlivesAVoterThatDiesAtOnce(t *testing.T) {
	for seed := range uint64(8) {
		inFleet(t, seed+1, 7, 1, 1, func(w *world) {
			w.setup.profile, w.setup.onDemand, w.setup.pools = scripted, 0, 7
			w.foundAndSettle()
			w.startTraffic()
			w.tell(func(s *stage) {
				s.pass(time.Second)
				s.rest()
				w.setup.copyTime = 6 * time.Second
				machines := 3
				if seed >= 4 {
					machines = 1
					s.after(11*time.Second, func() { s.spare(s.machines[len(s.machines)-1]) })
				}
				s.leaveOnePoolFor(100*time.Millisecond, machines, 0)
				s.destroy(s.leader(s.shard))
				s.mustRecoverWhole(t)
			})
		})
	}
}

// The same, but clients write until the shard parks, so a second copy would come too late. It reports whether a saved write dies on any seed.
func losesTheLastWrites(t *testing.T, count uint64, copyTime time.Duration) (lost bool) {
	for seed := uint64(1); seed <= count && !lost; seed++ {
		inFleet(t, seed, 7, 1, 1, func(w *world) {
			w.setup.profile, w.setup.onDemand, w.setup.pools, w.setup.checkpointBytes = scripted, 0, 7, 1<<10
			w.foundAndSettle()
			w.startTraffic()
			w.tell(func(s *stage) {
				s.traffic.resting, w.setup.copyTime = false, copyTime
				s.leaveOnePoolFor(100*time.Millisecond, 3, 0)
				s.destroy(s.leader(s.shard))
				s.pass(operatorDelay)
				from := s.planRecovery(0)[0].Rebuild.Replica
				lost = entryID{from.LastIndex, from.LastTerm}.before(s.ledger(s.shard).acked)
				if !lost {
					s.mustRecoverWhole(t)
				}
			})
		})
	}
	return lost
}

// The notice has time for the voter's copy and then the spare.
func TestASpareCopyHasTheLastWritesAtTheDeadline(t *testing.T) {
	t.Parallel()
	if losesTheLastWrites(t, 4, 7*time.Second) {
		t.Error("a saved write died")
	}
}

// It has time for both only if they run together.
func TestTheSecondCopyBecomesTheSpare(t *testing.T) {
	t.Parallel()
	if losesTheLastWrites(t, 40, 10*time.Second) {
		t.Error("a saved write died")
	}
}

// The second copy is dropped as a member while the voter that stays still follows. Clients then write enough
// for a checkpoint, before the lead reaches that voter.
func TestAFollowerKeepsTheLogForTheSpare(t *testing.T) {
	inStory(t, func(t *testing.T, s *stage) {
		stayer := s.followers[0]
		s.spare(stayer)
		second := s.machines[len(s.machines)-1]
		s.setup.copyTime = time.Hour
		s.pass(2 * time.Second)
		release := s.ensnare(func(_, to *host, f *wire.Frame) bool { return to == &stayer.host && s.carries(f, wire.Offer) })
		isMember := func() bool { return s.ledger(s.shard).newest().On(second.id) != nil }
		s.sendOrder(s.lead, s.shard, wire.AddReplica, second.id, stayer.replicas[s.shard].replica.ID())
		if !s.await(time.Second, isMember) {
			t.Fatal("the second machine is no member")
		}
		for _, m := range s.allBut(stayer, second) {
			s.announce(m, time.Minute)
		}
		if !s.await(20*time.Second, func() bool { return !isMember() }) {
			t.Fatal("the second copy is not dropped")
		}
		s.pass(100 * time.Millisecond)
		follower := stayer.replicas[s.shard].replica
		dropped := follower.Applied()
		for range 100 {
			s.write(s.near)
		}
		_, kept := follower.EntryTerm(dropped)
		if follower.Leads() || !kept {
			t.Errorf("the log after %d is trimmed, or its replica leads: %v", dropped, follower)
		}
		release(false)
		s.setup.copyTime = time.Second / 2
		s.restartNow(second)
	})
}

// A wave leaves one machine in each cell, both of one pool. They look again once guests that nobody needs are forgotten.
func TestASpareCopyGoesToAnotherCell(t *testing.T) {
	inFoundedCells(t, 6, func(s *stage) {
		pool := s.inCell(0)[0].facts.Pool
		s.setup.replaceTime = time.Hour
		s.takeWithNotice(shortNotice, slices.DeleteFunc(s.running(), func(m *machine) bool { return m.facts.Pool == pool })...)
		for _, wait := range []time.Duration{shortNotice + time.Millisecond, time.Minute} {
			if s.pass(wait); len(s.inCell(0)) != 1 || len(s.inCell(1)) != 1 {
				t.Fatalf("the wave has left %v", s.running())
			}
			for _, m := range s.running() {
				if held := len(m.image.States); held != len(s.shards()) {
					t.Fatalf("a shard has no spare copy: %s holds %d of %d", m.name, held, len(s.shards()))
				}
			}
		}
	})
}

// The last two machines have the same salvaged copy. A recovery makes one the voter, and the other is then its spare.
func TestASpareCopyIsMadeAgainAfterARecovery(t *testing.T) {
	inStory(t, func(t *testing.T, s *stage) {
		s.pass(time.Second)
		for _, m := range s.followers {
			s.destroy(m)
		}
		last := s.leaveOnePool(2, 0)
		s.mustRecoverWhole(t)
		s.pass(10 * time.Second)
		for _, m := range last {
			if config := m.replicas[s.shard].replica.Config(); !config.Rebuilt() {
				t.Errorf("%s has %s", m.name, configText(&config))
			}
		}
	})
}

// Four machines of one pool hold the shards and their spare copies. Two get a notice, and the others have room only without those.
func TestSpareCopiesGiveWayToARescue(t *testing.T) {
	for seed := range uint64(6) {
		giveWayToARescue(t, seed+1)
	}
}

func giveWayToARescue(t *testing.T, seed uint64) {
	inFleet(t, seed, 7, 1, 12, func(w *world) {
		w.setup.profile, w.setup.onDemand, w.setup.pools, w.setup.copyTime = scripted, 0, 7, 200*time.Millisecond
		w.foundAndSettle()
		w.startTraffic()
		w.tell(func(s *stage) {
			s.rest()
			w.loadBallast()
			last := s.leaveOnePool(4, shardBytes*25/3)
			if s.reached[copySalvaged] == 0 {
				t.Fatal("no spare copy was made")
			}
			leads := map[*machine]int{}
			for _, shard := range w.shards() {
				leads[s.leader(shard)]++
			}
			slices.SortStableFunc(last, func(a, b *machine) int { return leads[b] - leads[a] })
			s.takeWithNotice(20*time.Second, last[:2]...)
			s.pass(25 * time.Second)
			for _, shard := range w.shards() {
				if s.leader(shard) == nil {
					t.Errorf("shard %d has lost its voter", shard)
				}
			}
		})
	})
}

// Three machines have room for one shard each. Two hold voters, and the third a spare copy. Then the other shard's voter gets a notice.
func TestTheOnlyRoomForARescueIsThatOfASpareCopy(t *testing.T) {
	inFleet(t, 1, 7, 1, 2, func(w *world) {
		w.setup.profile, w.setup.onDemand, w.setup.pools = scripted, 0, 7
		w.foundAndSettle()
		w.startTraffic()
		w.tell(func(s *stage) {
			s.rest()
			w.loadBallast()
			last := s.leaveOnePool(3, shardBytes*7/4)
			bare := slices.DeleteFunc(slices.Clone(w.shards()), func(shard cluster.ShardID) bool {
				return slices.ContainsFunc(last, func(m *machine) bool { return m != s.leader(shard) && m.replicas[shard] != nil })
			})
			if len(bare) != 1 {
				t.Fatalf("%d shards have no spare copy", len(bare))
			}
			// A planner's own reports cross no network. So a fourth machine plans, which has room for nothing.
			facts := last[0].facts
			facts.Addr, facts.OnDemand, facts.Capacity = "", true, 1
			s.addMachine(facts)
			if s.pass(5 * time.Second); slices.Contains(last, w.plannerOf(0)) {
				t.Fatal("the fourth machine does not plan")
			}
			var room int64
			w.watchControl(func(_, _ *host, c wire.Control) {
				if report, ok := c.(*wire.Report); ok {
					room = max(room, report.Room)
				}
			})
			if s.pass(3 * time.Second); room < shardBytes {
				t.Error("the planner hears of no room")
			}
			s.takeWithNotice(20*time.Second, s.leader(bare[0]))
			if s.pass(25 * time.Second); s.leader(bare[0]) == nil {
				t.Errorf("shard %d has lost its voter", bare[0])
			}
		})
	})
}
