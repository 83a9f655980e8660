package detsim

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A kept replica hears of a split from its removal, and is then replaced by a snapshot from before that split.
func TestASnapshotLeavesNoHollowAmongItsOwnHashes(t *testing.T) {
	inCradle(t, func(c *cradle) {
		m := c.followers[0]
		old, release := m.replicas[parent].replica, c.starve(m)
		c.do(parent, "INCR "+c.keyIn(child, 0))
		p := c.lead.process
		p.Send(cluster.Contact{ID: m.id, Addr: m.facts.Addr}, &wire.Frame{
			Header: wire.Header{Cluster: c.spec.ID, From: c.lead.id, To: m.id, Boot: c.lead.node.Self().Boot, Wall: p.clocks().Wall},
			Shard:  []wire.ShardMessage{{Kind: wire.Removed, From: c.lead.replicas[parent].replica.ID(), To: old.ID(), Reject: true, Commit: 1}},
		})
		if !c.await(time.Second, old.Doubtful) {
			fail("a removed replica is not set aside", "%v", old)
		}
		c.orderFetch(m, parent)
		if !c.await(5*time.Second, func() bool { s := m.replicas[parent]; return s != nil && s.replica != old }) {
			fail("a kept replica takes no snapshot", "%v", old)
		}
		release(false)
	})
}

// The child's own recovery does not know of such a replica, and would leave it alone for good as a copy of another history.
func TestAReplicaThatARecoveryOvertakesLeavesNoHollow(t *testing.T) {
	inCradle(t, func(c *cradle) {
		c.setup.profile = beyond
		behind, ahead := c.followers[0], c.followers[1]
		old, mend := behind.replicas[parent].replica, c.sever(&behind.host)
		c.split()
		c.pass(time.Second)
		for _, m := range c.voters(parent) {
			if m != behind && m != ahead {
				c.destroy(m)
			}
		}
		mend()
		c.pass(operatorDelay)
		repairs := c.planRecovery(0)
		c.rebuild(&repairs[0])
		if !c.await(healTime, func() bool { s := behind.replicas[parent]; return s == nil || s.replica != old }) {
			fail("a replica outlasts its shard's recovery", "%v", old)
		}
		if c.pass(time.Second); c.reached[hollowLeft] > 0 {
			fail("a recovery leaves a hollow replica", "%v", behind.replicas[child])
		}
		c.recoverCells()
	})
}

// A member is cut off, misses the split and is removed from the parent. The planner tells it so before any member does.
// The child still counts on its vote, and has lost no disk of it.
func TestAPlannersVerdictOnAParentLeavesTheChildItsVoter(t *testing.T) {
	inCradle(t, func(c *cradle) {
		m := c.followers[0]
		mend := c.sever(&m.host)
		c.split()
		id := c.ledger(parent).newest().On(m.id).ID
		c.holdCopies() // so that the child cannot replace it, and no snapshot tells it of the split
		c.sendOrder(c.leader(parent), parent, wire.DropReplica, 0, id)
		if !c.awaitRemoval(m, time.Minute) {
			fail("a machine that is cut off stays a member", "")
		}
		tell := c.ensnare(func(_, to *host, f *wire.Frame) bool { return to == &m.host && len(f.Shard) > 0 })
		mend()
		if !c.await(time.Minute, func() bool { return m.replicas[child] != nil }) {
			fail("the child's replica goes with the parent's", "")
		}
		if m.replicas[child].doubtful || m.replicas[child].replica.ID() != id {
			fail("the child has lost a vote", "%v", m.replicas[child].replica)
		}
		tell(false)
	})
}
