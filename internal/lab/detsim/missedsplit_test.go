package detsim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/ops/admin"
)

// addAnchor gives the parent a voter on an on-demand machine.
func (c *cradle) addAnchor() *machine {
	c.addMachine(onDemandMachine(0))
	anchor := c.machines[len(c.machines)-1]
	if !c.await(5*time.Minute, func() bool { return slices.Contains(c.voters(parent), anchor) }) {
		fail("a shard gets no anchor", "")
	}
	c.awaitHealth("with an anchor", healTime)
	c.pass(5 * time.Second)
	return anchor
}

// splitWithout splits the parent before its leader can know that a member has crashed.
func (c *cradle) splitWithout(m *machine) {
	c.crash(m)
	c.split()
}

// parksAllOn takes every other machine with a notice, during which one returns.
func (c *cradle) parksAllOn(m *machine) {
	c.takeWithNotice(30*time.Second, c.running()...)
	c.pass(2 * time.Second)
	c.boot(m)
	c.pass(29 * time.Second)
	for _, shard := range c.shards() {
		if c.leader(shard) != m {
			fail("a half has not parked on the machine that missed its split", "shard %d: %s", shard, configText(c.ledger(shard).newest()))
		}
	}
}

func TestAnAnchorThatMissedASplitReturnsByBothLogs(t *testing.T) {
	inCradle(t, func(c *cradle) {
		anchor, value := c.addAnchor(), strings.Repeat("v", c.setup.checkpointBytes/4)
		c.splitWithout(anchor)
		for n := range 40 { // more log than memory holds, and less than is worth keeping
			for _, half := range c.shards() {
				c.do(half, fmt.Sprint("SET ", c.keyIn(half, n), " ", value))
			}
			c.pass(400 * time.Millisecond)
		}
		c.setup.copyTime = time.Hour
		c.parksAllOn(anchor)
		c.setup.copyTime = 20 * time.Millisecond
	})
}

func TestBothHalvesParkOnAMachineThatMissedTheSplitAndWasRemoved(t *testing.T) {
	inCradle(t, func(c *cradle) {
		m := c.followers[0]
		c.splitWithout(m)
		c.do(child, "INCR "+c.keyIn(child, 0))
		c.pass(time.Minute)
		c.setup.copyTime = 3 * time.Second
		c.parksAllOn(m)
	})
}

// The last machine gets the parent from a voter that has logged the split, and not heard of its commit.
func TestAChildIsSalvagedBesideAnUnappliedSplit(t *testing.T) {
	inCradle(t, func(c *cradle) {
		c.setup.profile, c.setup.replaceTime = beyond, time.Hour
		untold, told, incr := c.followers[0], c.followers[1], "INCR "+c.keyIn(child, 0)
		c.do(parent, incr)
		tell := c.ensnare(func(_, to *host, f *wire.Frame) bool {
			return to == &untold.host && untold.up() && len(f.Shard) > 0 && len(untold.replicas[parent].replica.Facts().Later) > 0
		})
		c.splitAtRest(incr)
		c.await(time.Second, func() bool {
			return told.replicas[child] != nil && told.replicas[child].applied == c.leader(child).replicas[child].applied
		})
		for _, m := range append(c.followers[2:], c.lead) {
			c.destroy(m)
		}
		for _, m := range []*machine{untold, told} {
			c.takeWithNotice(10*time.Second, m)
			c.pass(11 * time.Second)
		}
		tell(false)
		if slices.ContainsFunc(c.planRecovery(0), func(r admin.Repair) bool { return r.Unborn }) {
			fail("a child is not salvaged", "")
		}
		c.recoverCells()
		c.supplyMissingPools()
		c.awaitHealth("after a recovery", healTime)
		c.expect("a child forgets a saved write", child, incr, ":3")
	})
}
