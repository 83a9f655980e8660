package audit

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// holding is what the status says of a machine.
type holding struct {
	Name                      string
	OnDemand                  bool `json:"on_demand"`
	Replicas, Standbys, Bytes int
	Received                  struct{ Bytes int } // of snapshots
}

func (c *cluster) holdings() map[string]holding {
	var s struct{ Machines []holding }
	await(c.t, "a status", time.Minute, func() bool { return c.ask(&s, "status") && len(s.Machines) > 0 })
	byName := map[string]holding{}
	for _, m := range s.Machines {
		byName[m.Name] = m
	}
	return byName
}

// copiedSince returns the bytes of snapshots that the machines have received since an earlier status.
func (c *cluster) copiedSince(before map[string]holding) (bytes int) {
	for name, m := range c.holdings() {
		bytes += max(m.Received.Bytes-before[name].Received.Bytes, 0)
	}
	return bytes
}

// awaitStandbys waits until every shard is healthy, so many have a standby, and nothing is being copied.
func (c *cluster) awaitStandbys(want int) {
	c.t.Helper()
	var s struct {
		Shards counts
		Copies int
	}
	defer func() { c.t.Logf("%5.1fs %+v", c.now().Seconds(), s) }()
	await(c.t, fmt.Sprint(want, " standbys"), 3*time.Minute, func() bool {
		return c.ask(&s, "status") && s.Shards.Healthy == shards && s.Shards.Standbys == want && s.Copies == 0
	})
}

// awaitRebuild waits until every shard is healthy, and the replacements in a reclaimed pool have some of the standbys that are lacking.
func (c *cluster) awaitRebuild(pool string) {
	c.t.Helper()
	var n counts
	await(c.t, "a rebuild that is under way", time.Minute, func() bool {
		holdings := c.holdings()
		building := slices.ContainsFunc(c.ids(pool), func(id string) bool { return holdings[id].Standbys > 0 && holdings[id].Received.Bytes > 0 })
		n = c.status()
		return building && n.Healthy == shards && n.Standbys < shards
	})
	c.t.Logf("%5.1fs %+v", c.now().Seconds(), n)
}

func (c *cluster) setStandbys(setting string) {
	c.t.Helper()
	if out, err := c.operate("standbys", setting); err != nil {
		c.t.Fatalf("standbys %s: %v: %s", setting, err, out)
	}
	c.awaitStandbys(map[string]int{"on": shards, "off": 0}[setting])
}

// withAndWithoutStandbys runs a test twice. Only without them does one lost voter need a copy in a hurry.
func withAndWithoutStandbys(t *testing.T, test func(t *testing.T, setting string)) {
	t.Parallel()
	for _, setting := range []string{"on", "off"} {
		t.Run("standbys "+setting, func(t *testing.T) { test(t, setting) })
	}
}

// startSixCopies has five spot machines, which hold each shard's standby and all its voters but the anchor.
func startSixCopies(t *testing.T, flags ...string) *spread {
	t.Parallel()
	return startSpread(t, append(flags, "--nodes", "5", "--pools", "5")...)
}

// sixCopies returns where a tag lives in a cluster of five spot machines, where the one that is no voter has its standby.
func (c *cluster) sixCopies(tag int) (leader string, followers []string, standby string) {
	c.awaitStandbys(shards)
	await(c.t, "an anchor and four voters on spot machines", time.Minute, func() bool {
		p := c.locate(tag)
		others := without(c.ids("spot"), p.Voters...)
		if len(p.Voters) != 5 || len(others) != 1 {
			return false
		}
		leader, followers, standby = p.Leader, without(p.Voters, p.Leader), others[0]
		return true
	})
	return leader, followers, standby
}

func (c *cluster) awaitPromotion(tag int, standby, voter string) {
	c.t.Helper()
	await(c.t, standby+" to replace "+voter, 30*time.Second, func() bool {
		voters := c.locate(tag).Voters
		return slices.Contains(voters, standby) && !slices.Contains(voters, voter)
	})
}

// Three of six machines are lost in turn. Each time the standbys take over with no rows copied, and are then rebuilt.
func TestStandbysTakeOver(t *testing.T) {
	const replaceAfter = 12 * time.Second
	c := startSixCopies(t, "--replace-after", replaceAfter.String())
	c.startBallast(30_000).rest.Store(int64(time.Second))
	for _, notice := range []time.Duration{10 * time.Second, 0, time.Second} {
		tag := c.hot.anyTag()
		leader, _, standby := c.sixCopies(tag)
		before, spots, began := c.holdings(), c.ids("spot"), c.now()
		c.reclaim(notice.String(), c.machine(leader).Pool)
		c.awaitPromotion(tag, standby, leader)
		c.heal()
		if copied := c.copiedSince(before); c.now()-began > notice+replaceAfter {
			t.Errorf("unfinished: the replacement came before the promotions ended")
		} else if copied > 0 {
			t.Errorf("%d bytes were copied after a notice of %v", copied, notice)
		}
		if notice == 10*time.Second {
			c.served(began, steadyStall)
		}
		// Five spot pools are left, so the rows can move only once: to the replacement.
		time.Sleep(began + notice + replaceAfter - c.now())
		c.awaitStandbys(shards)
		for name, m := range c.holdings() {
			if old := slices.Contains(spots, name) || m.OnDemand; old && m.Received.Bytes > before[name].Received.Bytes {
				t.Errorf("%s was sent rows that belong on the replacement: %+v", name, m)
			}
		}
	}
	c.judge()
}

// A leader falls silent until its standby has replaced it. It returns as the standby, and the next round promotes it again.
func TestSilentVoterReturnsAsStandby(t *testing.T) {
	c := startSixCopies(t)
	c.startBallast(50_000).stop()
	tag := c.hot.anyTag()
	for round, fault := range [][2]string{{"pause", "resume"}, {"cut", "heal"}, {"crash", "restart"}, {"power-off", "restart"}, {"old disk", "restart"}, {"pause", "resume"}} {
		leader, _, standby := c.sixCopies(tag)
		before, began := c.holdings(), c.now()
		if fault[0] == "old disk" {
			image := c.image(leader)
			time.Sleep(2 * time.Second)
			c.do("power-off", leader)
			revertDir(t, c.machine(leader).Data, image)
		} else {
			c.do(fault[0], leader)
		}
		c.awaitPromotion(tag, standby, leader)
		c.do(fault[1], leader)
		away := c.now() - began
		c.heal()
		c.awaitStandbys(shards)
		copied := c.copiedSince(before)
		t.Logf("away for %v; %d bytes copied, of its %d", away, copied, before[leader].Bytes)
		if round < 2 && copied > before[leader].Bytes/2 {
			t.Errorf("after a %s of %v its rows were copied again", fault[0], away)
		}
	}
	c.judge()
}

// The standby is behind, or on an old disk, at the moment that it is needed.
func TestStandbyIsUnfit(t *testing.T) {
	c := startSixCopies(t)
	for _, spoil := range []func(standby string) (release func()){
		func(id string) func() { c.do("cut", id); return func() { c.do("heal", id) } },
		func(id string) func() {
			c.sim("slow", "--machine", id, "--delay", "400ms")
			return func() { time.Sleep(3 * time.Second); c.do("slow", id) }
		},
		func(id string) func() {
			image := c.image(id)
			time.Sleep(2 * time.Second)
			c.do("power-off", id)
			revertDir(t, c.machine(id).Data, image)
			return func() { c.do("restart", id) }
		},
	} {
		leader, followers, standby := c.sixCopies(c.hot.anyTag())
		release := spoil(standby)
		time.Sleep(500 * time.Millisecond)
		c.do("crash", leader)
		release()
		briefly()
		c.do("pause", followers[0]) // so that the shard depends on whichever took the leader's place
		briefly()
		c.do("resume", followers[0])
		c.do("restart", leader)
		c.heal()
	}
	c.judge()
}

// A leader, a follower and the standby are three copies in three pools, but no majority.
func TestStandbyCountsForNothing(t *testing.T) {
	c := startSixCopies(t)
	for tag, fault := range [][2]string{{"cut", "heal"}, {"crash", "restart"}} {
		_, followers, _ := c.sixCopies(tag)
		c.do(fault[0], followers[:3]...)
		for end := c.now() + 7*time.Second; c.now() < end; time.Sleep(100 * time.Millisecond) {
			if c.writes(tag) || c.reads(tag) {
				t.Fatalf("two voters and a standby serve a shard: %+v", c.locate(tag))
			}
		}
		c.do(fault[1], followers[:3]...)
		c.heal()
	}
	c.judge()
}

// While standbys are rebuilt under load, another pool vanishes and a voter crashes. Then the pool that they are built on does.
func TestPoolLostDuringRebuild(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--replace-after", "3s", "--link-mbit", "100")
	c.startBallast(100_000).rest.Store(int64(time.Second))
	for _, pools := range [][2]string{{"pool-1", "pool-2"}, {"pool-3", "pool-3"}} {
		c.awaitStandbys(shards)
		c.reclaim("5s", pools[0])
		time.Sleep(6 * time.Second)
		c.awaitRebuild(pools[0])
		c.reclaim("0s", pools[1])
		c.bounce(3*time.Second, c.ids("pool-6")[0])
		c.heal()
	}
	c.awaitStandbys(shards)
	c.judge(nil)
}

// The operator's setting fails no request, frees the sixth copies, and outlasts a restart of every node.
func TestStandbysOffAndOn(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.startBallast(50_000).rest.Store(int64(time.Second))
	awaitCopies := func(each int) {
		await(t, fmt.Sprint(each, " copies of each shard"), time.Minute, func() bool {
			replicas := 0
			for _, m := range c.holdings() {
				replicas += m.Replicas
			}
			return replicas == each*shards
		})
	}
	awaitCopies(6)
	began := c.now()
	c.setStandbys("off")
	awaitCopies(5)
	c.setStandbys("on")
	awaitCopies(6)
	c.setStandbys("off")
	ended := c.now()
	time.Sleep(5 * time.Second) // for the requests that were sent by then
	c.bounce(time.Second, c.ids("spot", "on-demand")...)
	c.heal()
	for end := c.now() + 10*time.Second; c.now() < end; time.Sleep(time.Second) {
		if n := c.status(); n.Standbys > 0 {
			t.Fatalf("a restart turned the standbys on: %+v", n)
		}
	}
	c.setStandbys("on")
	c.judge(nil)
	if _, longest, failed := c.between(began, ended); len(failed) > 0 || longest > steadyStall {
		t.Errorf("the longest request took %v, and %d failed: %v", longest, len(failed), failed[:min(5, len(failed))])
	}
}
