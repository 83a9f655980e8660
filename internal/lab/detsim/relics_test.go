package detsim

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/ops/admin"
)

// afterAMissedSplit has an anchor hold one of the child's keys for a minute, and miss the split. After the story, which
// must take all spot machines, a recovery has to find that key, in the parent if no survivor can know of the split.
func afterAMissedSplit(t *testing.T, owner cluster.ShardID, story func(c *cradle, anchor *machine, loseSpot func())) {
	inCradle(t, func(c *cradle) {
		c.setup.profile = beyond
		anchor, incr := c.addAnchor(), "INCR "+c.keyIn(child, 0)
		c.do(parent, incr)
		c.pass(time.Minute)
		feed, include := c.starve(anchor), c.exclude(anchor)
		c.split()
		c.lead = c.leader(parent)
		story(c, anchor, func() {
			for _, m := range c.spot() {
				c.destroy(m)
			}
			feed(false)
			include(false)
			c.pass(20 * time.Second)
		})
		if slices.ContainsFunc(c.planRecovery(0), func(r admin.Repair) bool { return r.Loss == admin.AllLost }) {
			fail("a recovery loses a half, by its own plan", "")
		}
		c.recoverCells()
		c.supplyMissingPools()
		c.awaitHealth("after a recovery", healTime)
		c.expect("a recovery loses what its survivor had", owner, incr, ":2")
	})
}

// passSplit has a member fetch a snapshot of the parent.
func (c *cradle) passSplit(m *machine) {
	c.orderFetch(m, parent)
	c.await(5*time.Second, func() bool { return m.replicas[child] != nil })
}

// All spot machines die between the anchor's snapshots of the two halves.
func TestAMemberThatMissedASplitKeepsTheUpperHalf(t *testing.T) {
	afterAMissedSplit(t, child, func(c *cradle, anchor *machine, loseSpot func()) {
		c.passSplit(anchor)
		loseSpot()
	})
}

func TestADoomedMachineHandsOnTheUpperHalf(t *testing.T) {
	afterAMissedSplit(t, child, func(c *cradle, anchor *machine, loseSpot func()) {
		c.passSplit(anchor)
		c.seeds.fixed = []string{anchor.facts.Addr}
		loseSpot()
		c.takeWithNotice(shortNotice, anchor)
		c.pass(shortNotice + operatorDelay)
		c.seeds.fixed = []string{c.inCell(0)[0].facts.Addr}
	})
}

func TestAFullDiskKeepsTheUpperHalf(t *testing.T) {
	for name, pass := range map[string]func(*cradle, *machine){
		"from a snapshot": (*cradle).passSplit,
		"from a removal": func(c *cradle, m *machine) {
			if !c.awaitRemoval(m, time.Minute) {
				fail("a full machine stays a member", "")
			}
			c.pass(10 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			afterAMissedSplit(t, parent, func(c *cradle, anchor *machine, loseSpot func()) {
				anchor.health.size = 1
				pass(c, anchor)
				loseSpot()
				anchor.health.size = 0
				c.pass(time.Minute)
			})
		})
	}
}

// No member tells a machine of its removal, or of the split, so the planner does.
func TestAPlannersVerdictOnAParentLeavesTheUpperHalf(t *testing.T) {
	inCradle(t, (*cradle).judgeAMissedSplit)
}

func (c *cradle) judgeAMissedSplit() {
	m := c.followers[0]
	c.splitWithout(m)
	c.pass(time.Minute)
	tell := c.ensnare(func(_, to *host, f *wire.Frame) bool {
		return to == &m.host && (len(f.Shard) > 0 || slices.ContainsFunc(f.Control, func(c wire.Control) bool { _, is := c.(*wire.Fetch); return is }))
	})
	c.boot(m)
	if !c.await(time.Minute, func() bool { return m.image.States[parent] == nil }) || !c.stores(m.image.States, child) {
		fail("the child's rows go with the parent's", "")
	}
	tell(false)
}

func TestAPlannersVerdictLeavesTheUpperHalfLongAfterARecovery(t *testing.T) {
	inCradle(t, func(c *cradle) {
		c.setup.profile = beyond
		for _, m := range c.followers[:3] {
			c.destroy(m)
		}
		c.pass(20 * time.Second)
		c.recoverCells()
		c.supplyMissingPools()
		c.awaitHealth("after a recovery", healTime)
		c.pass(time.Minute)
		c.lead = c.leader(parent)
		c.followers = slices.DeleteFunc(c.voters(parent), func(m *machine) bool { return m == c.lead })
		c.judgeAMissedSplit()
	})
}
