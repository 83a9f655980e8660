package audit

import (
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// The limits of the promise Steady, and how long after a notice of 30 s they are watched.
const steadyP99, steadyStall, steadySpan = 50 * time.Millisecond, 2 * time.Second, 36 * time.Second

// steady gives a pool 30 s, and judges the recorded reads and writes, each by their worst 10 s.
// It returns the time of the notice.
func (c *cluster) steady(beforeJudging func()) (notice time.Duration) {
	const window = 10 * time.Second
	notice, unsent, doomed := c.now(), c.skipped.Load(), c.ids("pool-1")
	c.reclaim("30s", "pool-1")
	time.Sleep(steadySpan)
	for _, id := range doomed {
		if c.machine(id).State != "gone" {
			c.t.Errorf("unfinished: %s outlived the notice", id)
		}
	}
	beforeJudging()
	c.judge(nil)
	for _, kind := range []string{"reads", "writes"} {
		some := &traffic{t: c.t, history: slices.DeleteFunc(slices.Clone(c.history), func(o op) bool {
			return (o.wrote == "") != (kind == "reads")
		})}
		var worst, at time.Duration
		for from := notice; from+window <= notice+steadySpan; from += time.Second {
			if p99, _, _ := some.between(from, from+window); p99 > worst {
				worst, at = p99, from-notice
			}
		}
		before, _, _ := some.between(notice-window/2, notice)
		p99, longest, failed := some.between(notice, notice+steadySpan)
		c.t.Logf("%s: p99 %v before the notice, %v after it, and %v in the 10 s from %v; longest %v", kind, before, p99, worst, at, longest)
		if worst > steadyP99 || longest > steadyStall || len(failed) > 0 {
			c.t.Errorf("%s are not steady: p99 %v, longest %v, %d failed: %v", kind, worst, longest, len(failed), failed[:min(5, len(failed))])
		}
	}
	if unsent = c.skipped.Load() - unsent; unsent > 0 {
		c.t.Errorf("%d actions were not sent", unsent)
	}
	return notice
}

// The next four tests are not parallel, because they judge latency.
func TestSteadyBesideLoad(t *testing.T) {
	const rate, duration = 40_000, 50 * time.Second
	// A connection carries one request at a time. With fewer than this, the client could
	// fall behind while every reply is within the limit, and the wait would count as latency.
	const connections = int(rate * steadyP99 / time.Second)
	c := startCluster(t)
	var bench sync.WaitGroup
	defer bench.Wait()
	var out string
	var err error
	var ended time.Duration
	bench.Go(func() {
		out, err = run(binary, "bench", "--addr", c.addr, "--rate", fmt.Sprint(rate), "--connections", fmt.Sprint(connections),
			"--duration", duration.String(), "--json")
		ended = c.now()
	})
	time.Sleep(12 * time.Second)
	notice := c.steady(bench.Wait)
	t.Logf("%5.1fs bench: %s", ended.Seconds(), out)
	must(t, err) // a failed request or a wrong answer
	var got struct {
		PerSecond float64 `json:"per_second"`
		Reads     float64 `json:"worst_10s_read_p99_ms"`
		Writes    float64 `json:"worst_10s_write_p99_ms"`
		All       struct {
			Longest float64 `json:"max_ms"`
		}
	}
	must(t, json.Unmarshal([]byte(out), &got))
	if got.PerSecond < 0.95*rate || min(got.Reads, got.Writes) == 0 || ended-duration > notice || ended < notice+steadySpan {
		t.Error("unfinished: the load fell short, or did not span the wave")
	}
	if max(got.Reads, got.Writes) > float64(steadyP99.Milliseconds()) || got.All.Longest > float64(steadyStall.Milliseconds()) {
		t.Errorf("the load is not steady: %+v", got)
	}
}

func TestSteadyAfterBulkLoad(t *testing.T) {
	c := startCluster(t)
	c.startBallast(1_000_000).stop()
	c.steady(func() {})
}

// Every cell loses a machine, and its copies share thin links with the requests. Only without standbys have they a deadline.
func TestSteadyInCellsOnThinLinks(t *testing.T) {
	for _, setting := range []string{"on", "off"} {
		t.Run("standbys "+setting, func(t *testing.T) {
			c := startCells(t, "--link-mbit", "50")
			c.startBallast(150_000).stop()
			c.setStandbys(setting)
			time.Sleep(5 * time.Second)
			c.steady(func() {})
		})
	}
}

// The notice comes while the standbys that an earlier wave used up are rebuilt over thin links.
func TestSteadyDuringRebuild(t *testing.T) {
	c := startCluster(t, "--link-mbit", "50", "--replace-after", "1s")
	c.startBallast(80_000).stop()
	c.awaitStandbys(shards)
	c.reclaim("5s", "pool-2")
	time.Sleep(6 * time.Second)
	c.awaitRebuild("pool-2")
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

// Each node holds over six times its memory, and the writes never rest.
func TestStorageBehind(t *testing.T) {
	t.Parallel()
	const memoryMB = 128
	for name, faults := range map[string]func(*cluster){
		"crashes": func(c *cluster) {
			for tag := range 6 {
				c.bounce(below(3*time.Second), c.locate(tag).Voters[:1+tag%2]...)
				time.Sleep(4 * time.Second)
			}
			c.heal()
			c.checkMemory(memoryMB) // a restart forgets the peak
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

// Clients keep 128 MiB of large values in flight, which is more than the nodes can take at once.
func TestWritesOutrunStorage(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--nodes", "6", "--memory-mb", fmt.Sprint(nodeMB))
	b := c.startBallastOf(16_384, 64<<10)
	began := c.now()
	time.Sleep(20 * time.Second)
	b.stop()
	ended := c.now()
	c.judge(nil)
	p99, longest, failed := c.between(began, ended)
	t.Logf("other clients had a p99 of %v, waited up to %v and had %d failures", p99, longest, len(failed))
	if longest < 200*time.Millisecond {
		t.Error("unfinished: the writes did not queue")
	}
	c.checkMemory(nodeMB)
}

// A machine is killed around the start or the end of each burst.
func TestBurstsAndKills(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--replace-after", "3s")
	b := c.startBallast(50_000)
	for round := range 20 {
		victim := c.locate(round).Leader
		b.rest.Store(int64(time.Hour) * int64(1-round%2))
		time.Sleep(below(300 * time.Millisecond))
		if round == 9 {
			c.sim("reclaim", "--machine", victim, "--notice", "0s")
			c.heal()
			continue
		}
		c.bounce(below(time.Second), victim)
		time.Sleep(below(3 * time.Second))
	}
	c.judge(nil)
}

// A node's link needs over 3 s for its data, and the writes go on.
func TestShortNotices(t *testing.T) {
	t.Parallel()
	start := func(t *testing.T, standbys string) *cluster {
		t.Parallel()
		c := startCluster(t, "--replace-after", "3s", "--link-mbit", "100")
		c.setStandbys(standbys)
		c.startBallast(100_000).rest.Store(int64(time.Second))
		return c
	}
	t.Run("one pool", func(t *testing.T) {
		withAndWithoutStandbys(t, func(t *testing.T, setting string) {
			c := start(t, setting)
			for tag, seconds := range []time.Duration{1, 2, 5} {
				c.poolAndCrash(tag, seconds*time.Second)
			}
			c.judge(nil)
		})
	})
	t.Run("two pools", func(t *testing.T) {
		c := start(t, "on")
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
			c := start(t, "on")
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
	// A zone's loss is survived only by shards that have at most two voters in it.
	zone := func(name string) (ids []string) {
		for _, m := range c.machines() {
			if m.Zone == name && m.Role != "gateway" {
				ids = append(ids, m.ID)
			}
		}
		await(t, "two voters at most in "+name, time.Minute, func() bool {
			var crowded atomic.Bool
			each(tags, func(tag int) {
				var p placement
				if !c.ask(&p, "locate", "--key", key(tag, "")) || len(slices.DeleteFunc(p.Voters, func(id string) bool { return !slices.Contains(ids, id) })) > 2 {
					crowded.Store(true)
				}
			})
			return !crowded.Load()
		})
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
	c.do("cut", lost...) // so that all go at the same moment
	for _, id := range lost {
		c.sim("reclaim", "--machine", id, "--notice", "0s")
	}
	served("lost")
	c.judge(nil)
}

// startCells starts three cells, each with one machine of every pool.
func startCells(t *testing.T, flags ...string) *cluster {
	c := startCluster(t, append(flags, "--cells", "3", "--nodes", "18")...)
	var s struct{ Cells []struct{ Shards counts } }
	if !c.ask(&s, "status") || len(s.Cells) != 3 {
		t.Fatalf("the cells are %+v", s.Cells)
	}
	return c
}

func TestCells(t *testing.T) {
	t.Parallel()
	c := startCells(t, "--replace-after", "3s")
	c.startBallast(50_000)
	c.poolAndCrash(0, 0)
	c.poolAndCrash(1, 3*time.Second)
	c.bounce(3*time.Second, c.ids("on-demand", "gateway")...)
	c.heal()
	c.bounce(time.Second, c.ids("on-demand", "spot")...)
	c.judge(nil)
}
