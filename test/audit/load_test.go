package audit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// steady gives a pool 30 s, and judges the recorded traffic by its worst 10 s.
func (c *cluster) steady(beforeJudging func()) {
	const window, span = 10 * time.Second, 36 * time.Second
	notice, unsent := c.now(), c.skipped.Load()
	c.reclaim("30s", "pool-1")
	time.Sleep(span)
	beforeJudging()
	c.judge(nil)
	var worst, at time.Duration
	for from := notice; from+window <= notice+span; from += time.Second {
		if p99, _, _ := c.between(from, from+window); p99 > worst {
			worst, at = p99, from-notice
		}
	}
	before, _, _ := c.between(notice-window/2, notice)
	p99, longest, failed := c.between(notice, notice+span)
	c.t.Logf("p99 %v before the notice, %v after it, and %v in the 10 s from %v; longest %v", before, p99, worst, at, longest)
	if unsent = c.skipped.Load() - unsent; len(failed) > 0 || longest > 2*time.Second || unsent > 0 {
		c.t.Errorf("longest %v, %d not sent, %d failed: %v", longest, unsent, len(failed), failed[:min(5, len(failed))])
	}
	if limit := 50 * time.Millisecond; worst > limit {
		c.t.Errorf("p99 is over %v", limit)
	}
}

// The next two tests are not parallel, because they judge latency.
func TestSteadyBesideLoad(t *testing.T) {
	c := startCluster(t)
	var bench sync.WaitGroup
	defer bench.Wait()
	bench.Go(func() {
		out, err := run(binary, "bench", "--addr", c.addr, "--rate", "40000", "--duration", "46s")
		if t.Logf("%5.1fs bench: %s", c.now().Seconds(), out); err != nil {
			t.Errorf("bench: %v", err)
		}
	})
	time.Sleep(12 * time.Second)
	c.steady(bench.Wait)
}

func TestSteadyAfterBulkLoad(t *testing.T) {
	c := startCluster(t)
	c.startBallast(1_000_000).stop()
	c.steady(func() {})
}

// poolAndCrash takes the pool of a tag's leader, and crashes another of its voters as the pool goes.
func (c *cluster) poolAndCrash(tag int, notice time.Duration) {
	p := c.locate(tag)
	other := slices.DeleteFunc(p.Voters, func(id string) bool { return id == p.Leader })[0]
	c.reclaim(notice.String(), c.machine(p.Leader).Pool)
	time.Sleep(notice)
	c.bounce(3*time.Second, other)
	c.heal()
}

func (c *cluster) bounce(away time.Duration, ids ...string) {
	c.do("crash", ids...)
	time.Sleep(away)
	c.do("restart", ids...)
}

// Each node holds six times its memory, and the writes never rest.
func TestStorageBehind(t *testing.T) {
	t.Parallel()
	const memoryMB = 128
	for name, faults := range map[string]func(*cluster){
		"crashes": func(c *cluster) {
			for tag := range 6 {
				c.bounce(rand.N(3*time.Second), c.locate(tag).Voters[:1+tag%2]...)
				time.Sleep(4 * time.Second)
			}
			c.heal()
			c.bounce(time.Second, c.ids("spot", "on-demand")...)
		},
		"reclamations": func(c *cluster) {
			c.poolAndCrash(0, 5*time.Second)
			c.poolAndCrash(1, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, "--nodes", "6", "--memory-mb", fmt.Sprint(memoryMB), "--replace-after", "3s")
			c.startBallast(1_000_000)
			c.checkMemory(memoryMB)
			faults(c)
			c.judge(nil)
			c.checkMemory(memoryMB)
		})
	}
}

// A machine is killed around the start or the end of each burst.
func TestBurstsAndKills(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--replace-after", "3s")
	b := c.startBallast(50_000)
	for round := range 20 {
		victim := c.locate(round).Leader
		b.rest.Store(int64(time.Hour) * int64(1-round%2))
		time.Sleep(rand.N(300 * time.Millisecond))
		if round == 9 {
			c.sim("reclaim", "--machine", victim, "--notice", "0s")
			c.heal()
			continue
		}
		c.bounce(rand.N(time.Second), victim)
		time.Sleep(rand.N(3 * time.Second))
	}
	c.judge(nil)
}

// The links are too thin to copy a node's data within these notices.
func TestShortNotices(t *testing.T) {
	t.Parallel()
	start := func(t *testing.T) *cluster {
		t.Parallel()
		c := startCluster(t, "--replace-after", "3s", "--link-mbit", "100")
		c.startBallast(100_000).rest.Store(int64(time.Second))
		return c
	}
	t.Run("one pool", func(t *testing.T) {
		c := start(t)
		for tag, seconds := range []time.Duration{1, 2, 5} {
			c.poolAndCrash(tag, seconds*time.Second)
		}
		c.judge(nil)
	})
	t.Run("two pools", func(t *testing.T) {
		c := start(t)
		for i, seconds := range []time.Duration{1, 3, 5} {
			c.reclaim(fmt.Sprint(seconds*time.Second), fmt.Sprint("pool-", 2*i+1), fmt.Sprint("pool-", 2*i+2))
			time.Sleep(seconds * time.Second)
			c.heal()
		}
		c.judge(nil)
	})
	// Three pools are a majority of many shards, which only the notice can save.
	for _, notice := range []time.Duration{time.Second, 5 * time.Second} {
		t.Run(fmt.Sprint("three pools in ", notice), func(t *testing.T) {
			c := start(t)
			c.reclaim(notice.String(), threePools...)
			time.Sleep(notice)
			c.judge(nil)
		})
	}
}

func TestZoneLost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--replace-after", "15s")
	c.startBallast(50_000)
	zone := func(name string) (ids []string) {
		for _, m := range c.machines() {
			if m.Zone == name && m.Role != "gateway" {
				ids = append(ids, m.ID)
			}
		}
		return ids
	}
	served := func(fault string) {
		time.Sleep(3 * time.Second)
		each(tags, func(tag int) {
			if !c.writes(tag) || !c.reads(tag) {
				t.Errorf("tag %d is not served after a zone is %s", tag, fault)
			}
		})
	}
	cut := zone("zone-b")
	c.do("cut", cut...)
	served("cut off")
	c.do("heal", cut...)
	c.heal()
	lost := zone("zone-a")
	await(t, "two voters at most in the zone", time.Minute, func() bool {
		var crowded atomic.Bool
		each(tags, func(tag int) {
			var p placement
			if !c.ask(&p, "locate", "--key", key(tag, "")) || len(slices.DeleteFunc(p.Voters, func(id string) bool { return !slices.Contains(lost, id) })) > 2 {
				crowded.Store(true)
			}
		})
		return !crowded.Load()
	})
	c.do("cut", lost...) // so that all go at the same moment
	for _, id := range lost {
		c.sim("reclaim", "--machine", id, "--notice", "0s")
	}
	served("lost")
	c.judge(nil)
}

func TestCells(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--cells", "3", "--nodes", "18", "--replace-after", "3s")
	c.startBallast(50_000)
	c.poolAndCrash(0, 0)
	c.poolAndCrash(1, 3*time.Second)
	c.bounce(3*time.Second, c.ids("on-demand", "gateway")...)
	c.heal()
	c.bounce(time.Second, c.ids("on-demand", "spot")...)
	c.judge(nil)
}
