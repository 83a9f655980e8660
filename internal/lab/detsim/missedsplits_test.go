package detsim

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// missSplit splits the root while two followers hear nothing of it. One then takes the parent's snapshot, and so has a hollow child.
// Each half has a key that was 1 at the split. The result destroys all other machines than the given ones, and recovers.
func (c *cradle) missSplit() (hollow, stale *machine, recoverFrom func(survivors ...*machine)) {
	c.setup.profile, hollow, stale = beyond, c.followers[0], c.followers[1]
	c.setup.replaceTime = 30 * time.Second // so that no new machine offers an easy place
	c.do(parent, "INCR "+c.keyIn(parent, 0))
	c.do(parent, "INCR "+c.keyIn(child, 0))
	c.pass(time.Second)
	feed, include := c.starve(hollow, stale), c.exclude(hollow, stale)
	c.split()
	c.orderFetch(hollow, parent)
	if !c.await(5*time.Second, func() bool { return hollow.replicas[child] != nil }) || !hollow.replicas[child].replica.Hollow() || stale.replicas[child] != nil {
		fail("the members have not missed the split", "")
	}
	return hollow, stale, func(survivors ...*machine) {
		for _, m := range c.machinesWhere(func(m *machine) bool { return !slices.Contains(survivors, m) }) {
			c.destroy(m)
		}
		feed(false)
		include(false)
		c.pass(5 * time.Second)
		c.rebuildAll(0)
		c.awaitHealth("after a recovery", healTime)
		c.expect("a recovery loses what its survivor had", parent, "INCR "+c.keyIn(parent, 0), ":2")
	}
}

func TestARecoveryMakesAChildInThePlaceOfAHollowOne(t *testing.T) {
	inCradle(t, func(c *cradle) {
		hollow, _, recoverFrom := c.missSplit()
		recoverFrom(hollow)
		c.expect("a recovery loses what its survivor had", child, "INCR "+c.keyIn(child, 0), ":2")
	})
}

func TestARecoveryCutsAChildOutOfACopyThatItsParentDoesNotNeed(t *testing.T) {
	inCradle(t, func(c *cradle) {
		hollow, stale, recoverFrom := c.missSplit()
		recoverFrom(hollow, stale)
		c.expect("a recovery loses what its survivor had", child, "INCR "+c.keyIn(child, 0), ":2")
	})
}

// The member hears that the parent has removed it, and nothing of the child. Then all other machines die.
func TestAMemberThatTheParentHasRemovedKeepsTheUpperHalf(t *testing.T) {
	inCradle(t, func(c *cradle) {
		c.setup.profile = beyond
		incr, absent := "INCR "+c.keyIn(child, 0), c.followers[0]
		c.do(parent, incr)
		c.pass(time.Second)
		thaw, include := c.silencePlanner(), c.exclude(absent)
		mend := c.ensnare(func(from, to *host, _ *wire.Frame) bool { return from == &absent.host || to == &absent.host })
		c.split()
		c.replace(absent)
		mend(false)
		if !c.await(10*time.Second, func() bool { return absent.replicas[parent] == nil && absent.replicas[child] != nil }) {
			fail("the member has not been removed", "")
		}
		for _, m := range c.machinesWhere(func(m *machine) bool { return m != absent }) {
			c.destroy(m)
		}
		thaw(false)
		include(false)
		c.pass(20 * time.Second)
		c.recoverCells()
		c.supplyMissingPools()
		c.awaitHealth("after a recovery", healTime)
		c.expect("a recovery loses what its survivor had", child, incr, ":2")
	})
}
