package audit

import (
	"syscall"
	"testing"
	"time"
)

func (c *cluster) stopGracefully(id string) {
	c.t.Logf("%5.1fs stop %s gracefully", c.now().Seconds(), id)
	must(c.t, syscall.Kill(c.machine(id).PID, syscall.SIGUSR1))
	await(c.t, id+" to stop", 30*time.Second, func() bool { return c.machine(id).State == "down" })
}

// With two voters away, a shard needs each of the other three.
func TestRestartsNeedNoOperator(t *testing.T) {
	c := startSmallSpread(t)
	for tag, stop := range []string{"crash", "graceful", "power-off"} {
		var voters []string
		await(t, "five voters", time.Minute, func() bool { voters = c.locate(tag).Voters; return len(voters) == 5 })
		away, third := voters[:2], voters[2]
		c.do("cut", away...)
		if stop == "graceful" {
			c.stopGracefully(third)
		} else {
			c.do(stop, third)
		}
		if c.writes(tag) {
			t.Errorf("unfinished: the shard replaced a voter before its third one's %s stop", stop)
		}
		c.do("restart", third)
		if stop == "power-off" {
			// Its disk cannot be told from an old one, so the shard must wait for the two.
			time.Sleep(3 * time.Second)
			if c.writes(tag) || c.reads(tag) {
				t.Errorf("a shard is served by two voters and one that lost power: %+v", c.locate(tag))
			}
		} else {
			await(t, "writes after a "+stop+" stop", 20*time.Second, func() bool { return c.writes(tag) })
		}
		c.do("heal", away...)
		c.heal()
	}
	c.judge()
}

// All machines lose power while the planner moves voters, and then again with two of them coming back on old disks.
// A disk from before its machine held a shard counts as gone, and the shard must then wait. So the old disks are of machines that hold every shard throughout.
func TestPowerLostEverywhere(t *testing.T) {
	t.Parallel()
	c := startSpread(t, fleetWithAPair...)
	c.startBallast(20_000).stop() // so that moves take a while
	for _, old := range []int{0, 2} {
		// Every power loss is judged. One that came after the last move is repeated.
		for tries := 1; !c.losePowerAmidMoves(old); tries++ {
			if tries == 5 {
				t.Fatal("the moves always ended before the power loss")
			}
		}
	}
	c.judge()
}

// losePowerAmidMoves brings some machines back on old disks, and reports whether a drain was indeed under way.
func (c *spread) losePowerAmidMoves(old int) (amidMoves bool) {
	nodes := c.ids("spot", "on-demand")
	hot := c.locate(c.hot.anyTag())
	voters := append(cmd(hot.Leader), without(hot.Voters, hot.Leader)...)
	images := map[string]string{}
	for _, id := range without(voters, c.ids("on-demand", pairsPool)...)[:old] {
		images[id] = c.image(id)
	}
	time.Sleep(3 * time.Second)
	drained, held := c.fullerOfPair()
	c.beginDrain(drained, held)
	c.do("power-off", nodes...)
	for id, image := range images {
		revertDir(c.t, c.machine(id).Data, image)
	}
	c.do("restart", nodes...)
	c.heal()
	left := c.replicasAtLastStart(drained)
	c.t.Logf("%s had %d of its %d replicas at the power loss", drained, left, held)
	c.cancelDrain(drained)
	c.awaitStandbys(shards)
	return left > 0
}
