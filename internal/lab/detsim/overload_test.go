package detsim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// onQuietStage plays a story on a healthy cluster of one shard, which must then heal and fall idle.
func onQuietStage(t *testing.T, hazard string, story func(*stage)) {
	t.Helper()
	t.Parallel()
	inBothModes(t, func(t *testing.T) { playOnQuietStage(t, hazard, story) })
}

func playOnQuietStage(t *testing.T, hazard string, story func(*stage)) {
	for seed := range seeds(2) {
		inFleet(t, seed, 6, 1, 1, func(w *world) {
			w.setup.onDemand, w.setup.copyTime = 0, 100*time.Millisecond
			w.found()
			w.startTraffic()
			s := &stage{world: w, key: w.traffic.keys[0], near: w.gateways[0], far: w.gateways[1], lead: w.leader(0)}
			s.followers = slices.DeleteFunc(w.voters(0), func(m *machine) bool { return m == s.lead })
			if story(s); hazard != "" && w.reached[hazard] == 0 {
				t.Errorf("seed %d did not reach %q", seed, hazard)
			}
			w.heal()
			w.useEveryKey()
			w.checkHistory()
			w.awaitStandbys()
			w.awaitEmptyQueues()
		})
	}
}

func TestABusyShardIsMovedWithOneCopy(t *testing.T) {
	onQuietStage(t, busyShardMoved, func(s *stage) { s.moveBusy(false) })
}

func TestACopyOutlivesItsLeader(t *testing.T) {
	onQuietStage(t, copyOutlivedLead, func(s *stage) { s.moveBusy(true) })
}

func TestAVoterThatLagsCatchesUpWithoutASnapshot(t *testing.T) {
	costly(t)
	onQuietStage(t, "", func(s *stage) {
		s.rest()
		laggard := s.followers[0]
		b, lift := s.outrunLinks(slices.DeleteFunc(s.members(s.shard), func(m *machine) bool { return m == laggard }))
		for range 5 {
			s.pass(4 * time.Second)
			applied := s.furthestApplied()
			if !s.await(3*time.Second, func() bool { return laggard.replicas[s.shard].applied >= applied }) {
				fail("a voter stays seconds behind", "at %d of %d", laggard.replicas[s.shard].applied, applied)
			}
		}
		if len(s.nemesis.installs) > 0 || b.failure != nil {
			fail("a voter that lagged cost a snapshot or a write", "%v, %v", s.nemesis.installs, b.failure)
		}
		s.nemesis.installs = nil
		lift()
		b.remove()
		s.traffic.resting = false
	})
}

func TestLargeWritesStayInTheBudgetAndLetSmallOnesThrough(t *testing.T) {
	onQuietStage(t, memoryFilled, (*stage).floodWithLargeWrites)
}

// The gateway dies before it can release the reply, and the shard is never written again.
func TestAQuietShardForgetsALargeReply(t *testing.T) {
	onQuietStage(t, "", func(s *stage) {
		s.rest()
		b := &ballast{stage: s, value: strings.Repeat("v", int(s.setup.memory().Remembered)), keys: 1}
		b.send(func() {}, "SET", b.name(0), b.value)
		b.settle()
		release := s.ensnare(func(_, to *host, f *wire.Frame) bool { return to == &s.far.host && len(f.Replies) > 0 })
		b.send(func() {}, "GETDEL", b.name(0))
		holds := func(m *machine) bool { return m.node.Stats().Memory.Remembered >= len(b.value) }
		if !s.await(time.Second, func() bool { return holds(s.lead) }) {
			fail("the reply was never remembered", "")
		}
		s.bootGateway(s.far)
		release(false)
		s.pass(hold + 4*time.Second)
		if holders := s.machinesWhere(holds); len(holders) > 0 {
			fail("a quiet shard keeps a large reply", "on %v", holders)
		}
	})
}

// A new leader has only the log that the last told it to keep, so the newcomer must not be a voter while it is far behind.
func TestABusyShardsNewVoterOutlivesItsLeader(t *testing.T) {
	onQuietStage(t, busyShardMoved, func(s *stage) {
		var watch func()
		watch = func() {
			if config := s.ledger(s.shard).newest(); config.On(s.followers[0].id) == nil {
				s.moveLeader(s.followers[1])
			} else {
				s.after(time.Millisecond, watch)
			}
		}
		watch()
		s.moveBusy(false)
	})
}
