package detsim

import (
	"fmt"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/lab/check"
)

// countByMarks is countTogether with long pipelines that have few transactions or none, so that marks order them.
// Lone commands, short pipelines and transactions use the same counters.
func (s *stage) countByMarks() {
	s.rest()
	c := &counting{world: s.world, prefix: fmt.Sprint("marked:", s.traffic.clock, ":"), keys: pick(s.world, 6, 20, 100), adds: pick(s.world, 0.2, 0.6), longer: 0.9}
	c.untied = pick(s.world, 1, 0.9, 0.7)
	s.traffic.clock++
	for i := range counterClients + gateways {
		c.connect(s.gateways[i%gateways], i >= counterClients-gateways)
	}
	for range 3 {
		s.pass(s.between(0, min(20*s.roundTrip(), time.Second)))
		length := s.between(0, 1500*time.Millisecond)
		s.upsetMarks(c, length)
		s.pass(length)
		s.stopFaults()
	}
	c.stopped = true
	s.pass(2 * hold)
	err := check.Counters(c.history)
	if err != nil {
		fail(miscounted, "%s: %v", c.prefix, err)
	}
}

// upsetMarks begins some of the troubles that bear on the marked batches of the near gateway.
func (s *stage) upsetMarks(c *counting, length time.Duration) {
	s.note("fault: frames held back", "some steps of the marks of %s", s.near.name)
	hot := s.owners.ShardOf(cluster.Hash(fmt.Append(nil, c.prefix, s.rand.IntN(3))))
	for _, kind := range []wire.StepKind{wire.Mark, wire.Draw, wire.Run, wire.Withdraw, wire.Try} {
		span := pick(s.world, length, 5*s.roundTrip())
		s.after(s.between(0, length-min(span, length)), func() {
			s.holdBack("requests", span, func(from, _ *host, f *wire.Frame) bool {
				return from == &s.near.host && slices.ContainsFunc(f.Requests, func(q wire.Request) bool {
					return isStep(q.Body, kind) && (q.Shard == hot || kind == wire.Draw)
				})
			})
		})
	}
	s.holdBack("errands to the sequencer", length, carriesErrand(func(to cluster.ShardID) bool { return to == wire.Sequencer }))
	leader := s.leader(pick(s.world, hot, hot, wire.Sequencer))
	if leader != nil && s.chance(0.5) {
		s.deposeWithUnsavedEntries(leader, length)
	}
	s.after(s.between(0, length), pick(s.world, func() {}, func() { s.bootGateway(s.near) }, func() { s.pauseHost(&s.near.host) }))
}
