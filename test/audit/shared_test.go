package audit

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

const allOfSmall = "spot-1,spot-2,spot-3,spot-4,spot-5,spot-6,on-demand-1,on-demand-2,on-demand-3,on-demand-4,on-demand-5"

// With six spot machines, each is a voter of most shards, so a fault meets most hot keys.
func startSmallSpread(t *testing.T, flags ...string) *spread {
	t.Parallel()
	return startSpread(t, append(flags, "--nodes", "6")...)
}

// briefly is long enough for an election, and often too short for a machine to be replaced.
func briefly() { time.Sleep(500*time.Millisecond + below(2500*time.Millisecond)) }

func TestSharedKeysPausesAndKills(t *testing.T) {
	c := startSmallSpread(t, "--zone-delay", "1ms")
	for _, fault := range [][2]string{{"pause", "resume"}, {"crash", "restart"}, {"power-off", "restart"}, {"cut", "heal"}, {"cut-in", "heal"}, {"cut-out", "heal"}} {
		for _, both := range []bool{false, true} {
			leader, followers := c.voters()
			victims := []string{leader}
			if both {
				victims = append(victims, followers[0])
			}
			c.do(fault[0], victims...)
			briefly()
			c.do(fault[1], victims...)
			time.Sleep(time.Second)
		}
	}
	// A gateway sleeps through a change of leader, and wakes with old answers in its sockets.
	for range 2 {
		g := c.anyGateway()
		leader, _ := c.voters()
		must(t, syscall.Kill(g.pid, syscall.SIGSTOP))
		c.do("pause", leader)
		briefly()
		c.do("resume", leader)
		must(t, syscall.Kill(g.pid, syscall.SIGCONT))
		time.Sleep(time.Second)
	}
	g := c.anyGateway()
	g.end(os.Kill)
	c.startGateway(g)
	time.Sleep(2 * time.Second)
	c.judge()
}

// Replicas that lag are the ones that could serve a stale value.
func TestSharedKeysSlowMachines(t *testing.T) {
	c := startSmallSpread(t, "--slow-disk", allOfSmall)
	for _, way := range []string{"--delay 40ms", "--delay 300ms", "--loss 0.1", "--cpu 0.05", "--disk-pause 400ms", "--disk-delay 30ms"} {
		leader, followers := c.voters()
		for _, victims := range [][]string{followers[:2], {leader}} {
			t.Logf("%5.1fs slow %s %v", c.now().Seconds(), way, victims)
			for _, id := range victims {
				c.sim(append(cmd("slow", "--machine", id), strings.Fields(way)...)...)
			}
			time.Sleep(3 * time.Second)
			c.do("slow", victims...)
		}
	}
	c.judge()
}

// A gateway is left with a minority of the voters, while the other gateways go on writing.
func TestSharedKeysOnIslands(t *testing.T) {
	c := startSmallSpread(t)
	for round := range 9 {
		leader, followers := c.voters()
		minority := [][]string{{leader, followers[0]}, followers[:2], {leader}}[round%3]
		mend := c.island(append(slices.Clone(minority), c.anyGateway().host)...)
		if briefly(); round == 8 {
			time.Sleep(20 * time.Second) // so that the others replace them, and it is left with removed replicas
		}
		mend()
		time.Sleep(2 * time.Second)
	}
	c.judge()
}

// No request may fail while its gateway reaches a voter that reaches a majority.
func TestPartialPartitions(t *testing.T) {
	c := startSmallSpread(t)
	for _, cuts := range []func(host, leader string, followers []string) [][2][]string{
		func(host, leader string, _ []string) [][2][]string { return [][2][]string{{{host}, {leader}}} },
		func(host, leader string, f []string) [][2][]string {
			return [][2][]string{{{host}, {leader, f[0], f[1]}}}
		},
		func(host, leader string, f []string) [][2][]string {
			return [][2][]string{{{host}, {leader, f[0], f[1], f[2]}}, {{leader}, {f[3]}}}
		},
		func(_, leader string, f []string) [][2][]string { return [][2][]string{{{leader}, f[:2]}} },
		func(_, leader string, f []string) [][2][]string { return [][2][]string{{{leader}, f[:3]}} },
	} {
		leader, followers := c.voters()
		var mends []func()
		began := c.now()
		for _, cut := range cuts(c.anyGateway().host, leader, followers) {
			mends = append(mends, c.sever(cut[0], cut[1]))
		}
		time.Sleep(6 * time.Second)
		for _, mend := range mends {
			mend()
		}
		c.heal()
		c.served(began, time.Minute)
	}
	c.judge()
}

// served fails if a request for a hot key that was sent since a time has failed, or taken too long.
func (c *spread) served(since, limit time.Duration) {
	c.t.Helper()
	longest, failed := c.hot.between(since, c.now())
	if c.t.Logf("%5.1fs the longest request took %v", c.now().Seconds(), longest); len(failed) > 0 || longest > limit {
		c.t.Errorf("since %v the longest request took %v, and %d failed: %v", since, longest, len(failed), failed[:min(5, len(failed))])
	}
}

// image copies a running machine's disk.
func (c *spread) image(id string) (dir string) {
	dir = filepath.Join(c.dir, "disks", fmt.Sprint("image-", time.Now().UnixNano()))
	data := c.machine(id).Data
	must(c.t, os.RemoveAll(filepath.Join(data, "replicas.aside")))
	c.do("pause", id)
	copyDir(data, dir)
	c.do("resume", id)
	return dir
}

// A voter that took part in recent writes returns on an old disk, to a gateway and to the two voters that missed them.
func TestSharedKeysOldDisks(t *testing.T) {
	c := startSmallSpread(t)
	for round, stop := range []string{"crash", "power-off", "crash", "power-off"} {
		leader, followers := c.voters()
		victim, behind := followers[0], followers[1:3]
		if round >= 2 {
			victim = leader
		}
		image, stranded := c.image(victim), append(slices.Clone(behind), c.anyGateway().host)
		mend := c.island(stranded...)
		time.Sleep(2 * time.Second)
		c.do(stop, victim)
		revertDir(t, c.machine(victim).Data, image)
		mendAgain := c.regroup(victim, stranded)
		c.do("restart", victim)
		time.Sleep(4 * time.Second)
		mendAgain()
		mend()
		c.heal()
	}
	c.judge()
}

// regroup moves a machine onto an island. Undoing it puts the machine back outside.
func (c *spread) regroup(id string, island []string) (undo func()) {
	island = slices.Compact(slices.Sorted(slices.Values(island)))
	mend := c.sever(cmd(id), c.allBut(append(slices.Clone(island), id)...))
	c.routes("del", cmd(id), island)
	return func() { c.routes("add", cmd(id), island); mend() }
}

// twin starts a second process as the machine, on an image of its disk and behind another machine's link.
func (c *spread) twin(id, image, host string) *guest {
	m, g := c.machine(id), &guest{host: host}
	c.t.Logf("%5.1fs twin of %s on %s", c.now().Seconds(), id, host)
	c.launch(g, nil, "node", "--dir", image, "--listen", c.ips[host]+":7000", "--name", m.ID, "--pool", m.Pool, "--zone", m.Zone)
	return g
}

// Each side of a partition has a gateway and three voters' disks, one of them twice.
func TestSharedKeysTwins(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]func(c *spread, leader string, followers []string, host string) (id, image string, twin *guest){
		"of a follower, beside the leader": func(c *spread, leader string, f []string, host string) (string, string, *guest) {
			image := c.image(f[0])
			defer c.island(host, leader, f[1])()
			defer time.Sleep(8 * time.Second)
			return f[0], image, c.twin(f[0], image, host)
		},
		"of the leader, beside two followers": func(c *spread, leader string, f []string, host string) (string, string, *guest) {
			image := c.image(leader)
			defer c.island(host, f[0], f[1])()
			defer time.Sleep(8 * time.Second)
			return leader, image, c.twin(leader, image, host)
		},
		"admitted while the leader sleeps": func(c *spread, leader string, f []string, host string) (string, string, *guest) {
			image := c.image(leader)
			c.do("pause", leader)
			mend := c.island(host, leader, f[0])
			twin := c.twin(leader, image, c.ids("gateway")[0])
			time.Sleep(4 * time.Second)
			undo := c.regroup(f[1], cmd(host, leader, f[0]))
			c.do("resume", leader)
			time.Sleep(5 * time.Second)
			undo()
			mend()
			return leader, image, twin
		},
		// Both disks hold the record of a graceful stop, which only one may use.
		"after a graceful stop": func(c *spread, leader string, f []string, host string) (string, string, *guest) {
			c.stopGracefully(leader)
			image := filepath.Join(c.dir, "disks", "image")
			copyDir(c.machine(leader).Data, image)
			defer c.island(host, f[0], f[1])()
			defer time.Sleep(8 * time.Second)
			defer c.do("restart", leader)
			return leader, image, c.twin(leader, image, host)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startSmallSpread(t)
			leader, followers := c.voters()
			id, image, twin := story(c, leader, followers, c.anyGateway().host)
			setAside := func() (n int) {
				for _, dir := range []string{image, c.machine(id).Data} {
					if _, err := os.Stat(filepath.Join(dir, "replicas.aside")); err == nil {
						n++
					}
				}
				return n
			}
			for deadline := time.Now().Add(time.Minute); setAside() == 0 && time.Now().Before(deadline); {
				time.Sleep(time.Second)
			}
			if c.heal(); setAside() != 1 {
				t.Errorf("%d of the twins joined afresh", setAside())
			}
			c.judge()
			twin.end(os.Kill)
		})
	}
}

// Shards change their voters under the hot keys: with notice, with a gateway that misses it all, and with none.
func TestSharedKeysInWaves(t *testing.T) {
	t.Parallel()
	c := startSpread(t, "--replace-after", "3s", "--zone-delay", "1ms")
	began := c.now()
	c.reclaim("30s", "pool-1")
	time.Sleep(33 * time.Second)
	c.served(began, steadyStall)

	g := c.anyGateway()
	c.reclaim("8s", "pool-2", "pool-4")
	must(t, syscall.Kill(g.pid, syscall.SIGSTOP))
	time.Sleep(6 * time.Second)
	must(t, syscall.Kill(g.pid, syscall.SIGCONT))
	time.Sleep(2 * time.Second)
	c.heal()
	var tag int
	await(t, "a leader whose pool has no gateway", time.Minute, func() bool {
		tag = c.hot.anyTag()
		return c.machine(c.locate(tag).Leader).Role == "spot"
	})
	c.poolAndCrash(tag, 0)
	c.reclaim("5s", "pool-3", "pool-5", "pool-6")
	time.Sleep(5 * time.Second)
	c.judge()
}

// Voters are paused, slowed and stranded with a gateway while their shards are in the middle of a move.
func TestSharedKeysFaultsInMidMove(t *testing.T) { withAndWithoutStandbys(t, faultsInMidMove) }

func faultsInMidMove(t *testing.T, standbys string) {
	const notice = 12 * time.Second
	c := startSmallSpread(t, "--replace-after", "1s")
	for range 4 {
		await(t, "six spot machines", time.Minute, func() bool { return len(c.ids("spot")) == 6 })
		c.setStandbys(standbys)
		c.survey()
		leader, followers := c.voters()
		voters := append(cmd(leader), followers...)
		doomed := voters[slices.IndexFunc(voters, func(id string) bool { return c.machine(id).Role == "spot" })]
		deadline := c.now() + notice
		c.reclaim(notice.String(), c.machine(doomed).Pool)
		for c.now() < deadline-3*time.Second {
			random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
			victims := voters[:1+random.IntN(2)]
			var undo func()
			switch random.IntN(3) {
			case 0:
				undo = c.island(append(slices.Clone(victims), c.anyGateway().host)...)
			case 1:
				c.do("pause", victims...)
				undo = func() { c.do("resume", victims...) }
			default:
				c.sim("slow", "--machine", victims[0], "--delay", "100ms")
				undo = func() { c.do("slow", victims[0]) }
			}
			time.Sleep(100*time.Millisecond + below(700*time.Millisecond))
			undo()
			time.Sleep(below(400 * time.Millisecond))
		}
		time.Sleep(deadline - c.now())
		c.heal()
	}
	c.judge()
}
