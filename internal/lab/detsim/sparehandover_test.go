package detsim

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// losesWritesInLastPool plays a wave that leaves one pool, whose voter dies just after the deadline.
// The wave's first copy takes 5 s and its second 6 s. There is no time for a third.
func losesWritesInLastPool(t *testing.T, prepare func(*stage)) (lost bool) {
	return losesWritesWithCopies(t, 1, []time.Duration{5 * time.Second, 6 * time.Second}, prepare)
}

// losesWritesWithCopies is the same in any fleet, with any times for the two copies.
func losesWritesWithCopies(t *testing.T, seed uint64, copyTimes []time.Duration, prepare func(*stage)) (lost bool) {
	inFleet(t, seed, 7, 1, 1, func(w *world) {
		w.setup.profile, w.setup.onDemand, w.setup.pools, w.setup.checkpointBytes = scripted, 0, 7, 1<<10
		w.foundAndSettle()
		w.startTraffic()
		w.tell(func(s *stage) {
			s.traffic.resting = false
			s.after(3*time.Second, func() { // as the notices come
				s.copyTimes, s.setup.copyTime = copyTimes, time.Hour
			})
			prepare(s)
			s.leaveOnePoolFor(100*time.Millisecond, 3, 0)
			s.destroy(s.leader(s.shard))
			s.pass(operatorDelay)
			from := s.planRecovery(0)[0].Rebuild.Replica
			lost = entryID{from.LastIndex, from.LastTerm}.before(s.ledger(s.shard).acked)
		})
	})
	return lost
}

// The lead reaches the voter that stays only after the second copy has ended.
func TestTheSecondCopyOutlastsASlowHandover(t *testing.T) {
	t.Parallel()
	lost := losesWritesInLastPool(t, func(s *stage) {
		until := s.now + 17*time.Second
		s.ensnare(func(_, to *host, f *wire.Frame) bool {
			m := s.machineAt(to)
			return s.now < until && m != nil && m.facts.Pool == "last" && s.carries(f, wire.Offer)
		})
	})
	if lost {
		t.Error("a saved write died")
	}
}

// The leader hears of neither copy until both have ended.
func TestASecondCopyThatEndsAsAMemberBecomesTheSpare(t *testing.T) {
	t.Parallel()
	lost := losesWritesInLastPool(t, func(s *stage) {
		from, until := s.now+7*time.Second, s.now+13*time.Second
		s.ensnare(func(sender, _ *host, f *wire.Frame) bool {
			m := s.machineAt(sender)
			return s.now > from && s.now < until && m != nil && m.facts.Pool == "last" && s.carries(f, wire.AppendReply)
		})
	})
	if lost {
		t.Error("a saved write died")
	}
}

// The second copy begins about 2.3 s after the first, so here the two end within 0.1 s of each other.
func TestCopiesThatEndTogetherLeaveASpare(t *testing.T) {
	t.Parallel()
	for step := range seeds(8) {
		second := 3600*time.Millisecond + time.Duration(step)*20*time.Millisecond
		if losesWritesWithCopies(t, step+1, []time.Duration{6 * time.Second, second}, func(*stage) {}) {
			t.Errorf("with a second copy of %v, a saved write died", second)
		}
	}
}
