package detsim

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/replica/txns"
)

const (
	// maxOrphanedLock is how long a well cluster may keep a key from others after the gateway that locked it has stopped.
	maxOrphanedLock = time.Second

	lockOutlivedGateway = "a lock outlived its gateway by more than 1 s"
	neverSettled        = "a transaction stays open in a healthy cluster"

	orphanedPrepare  = "hazard: a gateway stops with a transaction prepared"
	orphanedDecision = "hazard: a gateway stops between a decision and its commits"
)

// openTransactions returns those that a machine's replica of a shard has applied.
func (m *machine) openTransactions(shard cluster.ShardID) []*txns.Txn {
	if s := m.replicas[shard]; s != nil {
		return s.replica.Transactions().All()
	}
	return nil
}

// leftOpen returns the transactions that the leaders hold for a gateway's session.
func (w *world) leftOpen(session cluster.NodeID) (open []*txns.Txn) {
	for _, shard := range w.shards() {
		if m := w.leader(shard); m != nil {
			open = append(open, m.openTransactions(shard)...)
		}
	}
	return slices.DeleteFunc(open, func(t *txns.Txn) bool { return t.ID.Session != uint64(session) })
}

// stopGatewayHoldingLocks kills or freezes a gateway at any point of its transactions, some of which wait for each
// other. Within a second no lock of its must be left, and the other gateway must have read all their keys.
func (s *stage) stopGatewayHoldingLocks() {
	s.rest()
	for range 4 {
		s.awaitGateway(s.near)
		g, session := s.currentGroup(), s.near.session
		for _, c := range s.cross.clients {
			if c.gateway == s.near {
				s.send(c, g, func() {}, s.drawPipeline(g)...)
			}
		}
		s.pass(s.between(0, 2*s.roundTrip()))
		stopped, resume := s.now, func() {}
		if s.note("fault: gateway stopped amid transactions", "%s", s.near.name); s.chance(0.5) {
			s.bootGateway(s.near)
		} else {
			resume = s.near.process.pause(s.chance(0.5))
		}
		s.pass(3 * s.roundTrip()) // for what it had sent to land
		open := s.leftOpen(session)
		s.reachedIf(slices.ContainsFunc(open, (*txns.Txn).Prepared), orphanedPrepare)
		s.reachedIf(slices.ContainsFunc(open, (*txns.Txn).Prepared) && slices.ContainsFunc(open, (*txns.Txn).Decided), orphanedDecision)
		if read := s.readGroup(s.clientOf(s.far), g); read.err != nil || s.now > stopped+maxOrphanedLock {
			fail(lockOutlivedGateway, "it stopped at %v; shards %v: %v", stopped, g.shards, read)
		}
		s.pass(stopped + maxOrphanedLock - s.now)
		if open = s.leftOpen(session); slices.ContainsFunc(open, (*txns.Txn).Prepared) {
			fail(lockOutlivedGateway, "it stopped at %v, and has left %+v", stopped, *open[slices.IndexFunc(open, (*txns.Txn).Prepared)])
		}
		resume()
		s.awaitAnswers()
	}
}

// awaitSettled requires every replica to be rid of all locks and commit records.
func (w *world) awaitSettled() {
	deadline := w.now + 30*time.Second
	for _, shard := range w.shards() {
		holds := func(m *machine) bool { return len(m.openTransactions(shard)) > 0 }
		if !w.await(deadline-w.now, func() bool { return !slices.ContainsFunc(w.running(), holds) }) {
			m := w.running()[slices.IndexFunc(w.running(), holds)]
			fail(neverSettled, "%s shard %d: %+v", m.name, shard, *m.openTransactions(shard)[0])
		}
	}
}
