package detsim

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func (w *world) mustAllLead(why string) {
	leaderless := func(shard cluster.ShardID) bool { return w.leader(shard) == nil }
	if !w.await(20*time.Second, func() bool { return !slices.ContainsFunc(w.shards(), leaderless) }) {
		fail(why, "")
	}
}

// Six machines die, two at a time, and are replaced at new addresses. The power fails before the planner has given any up.
func TestAPowerLossWaitsForNoMachineThatWasReplaced(t *testing.T) {
	inFleet(t, 1, 6, 1, 4, func(w *world) {
		w.setup.onDemand, w.setup.copyTime = 0, 50*time.Millisecond
		w.foundAndSettle()
		for pair := range slices.Chunk(w.running(), 2) {
			w.vanish(pair...)
			for _, m := range pair {
				facts := m.facts
				facts.Addr = ""
				w.addMachine(facts)
			}
			w.pass(3 * time.Second)
			w.awaitHealth("after a repair", 15*time.Second)
		}
		(&stage{world: w}).cutPowerOf(w.running())
		w.mustAllLead("a shard waits for replaced machines")
	})
}

// Most machines of an added cell return from a power loss with empty disks, as new nodes at their old addresses. That happens three times.
func TestAPowerLossWaitsForNoNodeWhoseAddressHasAnother(t *testing.T) {
	inGrowingFleet(t, 0, scripted, func(s *stage) {
		s.addCell(0)
		s.await(time.Minute, s.grown)
		all, added := s.running(), s.inCell(1)[1:]
		for _, m := range all {
			s.crash(m)
		}
		for _, m := range all {
			if !slices.Contains(added, m) {
				s.boot(m)
			}
		}
		for range 3 {
			for _, m := range added {
				s.crash(m)
				if len(m.image.States) == 0 {
					s.wipe(m)
				}
				s.boot(m)
			}
			s.pass(300 * time.Millisecond)
		}
		s.mustAllLead("a shard waits for replaced machines")
	})
}

// The leader is told to drop a voter that is cut off, just as a second dies and a third loses power. Then the first returns.
// With it the old voters could commit the step, but the four that remain would have only two that count.
func TestNoSilentVoterIsDroppedWithoutAMuster(t *testing.T) {
	inStory(t, func(_ *testing.T, s *stage) {
		s.rest()
		s.holdCopies()
		silent, dead, restarted := s.followers[0], s.followers[1], s.followers[2]
		mend := s.sever(&silent.host)
		s.write(s.near)
		s.pass(time.Second)
		s.vanish(dead)
		s.crash(restarted)
		s.sendOrder(s.lead, s.shard, wire.DropReplica, 0, s.ledger(s.shard).newest().On(silent.id).ID)
		s.pass(10 * time.Millisecond)
		mend()
		s.pass(3 * time.Second)
		s.boot(restarted)
		s.pass(5 * time.Second)
		s.mustWrite("a dropped voter has cost a shard its majority", hold)
	})
}

// A wave takes four of six machines. Their replacements join by a seed whose atlas still lists those, and then lose power.
func TestAPowerLossWaitsForNoMachineThatLeftBeforeItJoined(t *testing.T) {
	inFleet(t, 1, 6, 1, 4, func(w *world) {
		w.setup.onDemand, w.setup.copyTime, w.setup.replaceTime = 0, 50*time.Millisecond, time.Hour
		w.foundAndSettle()
		s, planner := &stage{world: w}, w.plannerOf(0)
		others := s.allBut(planner)
		seed, taken := others[0], others[1:]
		s.ensnare(func(_, _ *host, f *wire.Frame) bool {
			return slices.ContainsFunc(f.Control, func(c wire.Control) bool { _, is := c.(*wire.AtlasNews); return is })
		})
		s.takeWithNotice(10*time.Second, taken...)
		w.pass(20 * time.Second)
		w.seeds.fixed, w.seeds.only = []string{seed.facts.Addr}, true
		for _, m := range taken {
			facts := m.facts
			facts.Addr = ""
			w.addMachine(facts)
		}
		w.awaitHealth("after a repair", 30*time.Second)
		s.cutPowerOf(w.machines[len(w.machines)-len(taken):])
		w.mustAllLead("a shard waits for machines that left")
	})
}
