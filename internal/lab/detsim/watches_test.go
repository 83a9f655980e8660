package detsim

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// withIdleConsumers plays a story on a calm cluster in which both gateways wait for the first queue.
func withIdleConsumers(t *testing.T, story func(s *depot, leader *machine)) {
	t.Parallel()
	for seed := range seeds(10) {
		s := &depot{world: newWorld(seed, traced()), fronts: map[*process]*front{}}
		s.judged(t, func() {
			s.setup = s.drawSetup()
			s.setup.profile, s.setup.clients = mixed, 0
			s.found()
			s.startTraffic()
			for n := range 4 {
				s.consume(s.newCaller(n), depotQueues[0], false)
			}
			s.awaitHealth("at first", time.Minute)
			s.pass(30*time.Second + s.between(0, wire.WatchLife))
			story(s, s.leader(s.owners.ShardOf(cluster.Hash([]byte(depotQueues[0])))))
		})
	}
}

// takeWithin pushes a job through the first gateway, and requires that it is taken so soon after it is saved.
func (s *depot) takeWithin(limit time.Duration) {
	job := s.push(s.newCaller(0), depotQueues[0], func() {})
	if !s.await(hold, func() bool { return job.saved }) || !s.await(limit, func() bool { return job.taken }) {
		fail("consumers are woken late", "%+v", job)
	}
}

func TestAJobWakesOneConsumerAndGatewaysTakeTurns(t *testing.T) {
	withIdleConsumers(t, func(s *depot, _ *machine) {
		const jobs = 8
		before := len(s.traffic.writes)
		for range jobs {
			s.takeWithin(100 * time.Millisecond)
			s.pass(1500 * time.Millisecond)
		}
		if writes := len(s.traffic.writes) - before; writes != 2*jobs || slices.ContainsFunc(s.moves, func(m *move) bool { return len(m.got) != jobs/len(s.moves) }) {
			fail("consumers are woken in vain, or out of turn", "%d writes for %d jobs", writes, jobs)
		}
	})
}

func TestWaitersFollowALeaderThatHandsOver(t *testing.T) {
	withIdleConsumers(t, func(s *depot, leader *machine) {
		s.doom(leader, 30*time.Second)
		s.await(30*time.Second, func() bool { return s.leader(s.owners.ShardOf(cluster.Hash([]byte(depotQueues[0])))) != leader })
		s.takeWithin(300 * time.Millisecond)
	})
}

func TestWaitersLeaveALeaderThatDoesNotKnowItWasReplaced(t *testing.T) {
	withIdleConsumers(t, func(s *depot, leader *machine) {
		for _, c := range s.callers {
			if c.gateway == s.gateways[0] {
				c.due = 0
				c.hangUp()
			}
		}
		others := []*host{&s.gateways[0].host}
		for _, m := range s.machines {
			others = append(others, &m.host)
		}
		s.network.cuts = append(s.network.cuts, &cut{inside: []*host{&leader.host}, outside: others, in: true, out: true})
		s.takeWithin(7 * wire.WatchLife)
	})
}
