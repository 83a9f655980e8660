package audit

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"
)

var threePools = []string{"pool-1", "pool-2", "pool-3"}

func (c *cluster) reclaim(notice string, pools ...string) {
	c.t.Logf("%5.1fs reclaim %v with notice %s", c.now().Seconds(), pools, notice)
	for _, pool := range pools {
		c.sim("reclaim", "--pool", pool, "--notice", notice)
	}
}

// This test is not parallel, because it judges latency. A second cluster
// gets no notice, and shows what the box alone does in the same seconds.
func TestSteadyUnderNotice(t *testing.T) {
	const span = 40 * time.Second
	c, control := startCluster(t), startCluster(t)
	notice, sameTime := c.now(), control.now()
	c.reclaim("30s", "pool-1")
	time.Sleep(span)
	control.stop()
	c.judge(nil)
	calm, calmLongest, _ := control.between(sameTime, sameTime+span)
	p99, longest, failed := c.between(notice, notice+span)
	t.Logf("p99 %v and longest %v; without a notice, %v and %v", p99, longest, calm, calmLongest)
	if len(failed) > 0 || longest > 2*time.Second || c.skipped.Load() > 0 {
		t.Errorf("longest %v, %d not sent, %d failed: %v", longest, c.skipped.Load(), len(failed), failed[:min(5, len(failed))])
	}
	switch limit := 50 * time.Millisecond; {
	case p99 <= limit:
	case calm > limit:
		t.Error("unfinished: this box is too busy to judge latency")
	default:
		t.Errorf("p99 is over %v", limit)
	}
}

func TestPoolAndCrash(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--replace-after", "5s")
	for tag := range 2 {
		p := c.locate(tag)
		other := slices.DeleteFunc(p.Voters, func(id string) bool { return id == p.Leader })[0]
		c.reclaim("0s", c.machine(p.Leader).Pool)
		c.do("crash", other)
		await(t, "writes on every shard", 30*time.Second, func() bool {
			time.Sleep(2 * time.Second)
			n := c.status()
			return n.Healthy+n.Degraded == shards
		})
		time.Sleep(6 * time.Second)
		c.do("restart", other)
		c.heal()
	}
	c.judge(nil)
}

func TestPausesAndCuts(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	for tag, fault := range [][2]string{{"pause", "resume"}, {"cut", "heal"}, {"cut-in", "heal"}, {"cut-out", "heal"}} {
		leader := c.locate(tag).Leader
		c.do(fault[0], leader)
		time.Sleep(6 * time.Second)
		if !c.writes(tag) {
			t.Errorf("no writes 6 s after the leader's %s", fault[0])
		}
		time.Sleep(4 * time.Second)
		c.do(fault[1], leader)
		c.heal()
	}
	c.do("pause", c.ids("gateway")...)
	time.Sleep(10 * time.Second)
	c.do("resume", c.ids("gateway")...)
	c.judge(nil)
}

// copyDir copies what it can, since a running node's files come and go.
// It also keeps the manifest's file alive, for revertDir.
func copyDir(from, to string) {
	_, _ = run("cp", "-a", from, to)
	_, _ = run("ln", filepath.Join(from, "replicas/MANIFEST"), filepath.Join(to, "pinned"))
}

// replaceDir puts a copy in a directory's place, which its node can tell.
func replaceDir(t *testing.T, dir, image string) {
	must(t, os.RemoveAll(dir))
	must(t, os.Rename(image, dir))
}

// revertDir puts an image back as a volume that is reverted in place would, so that its node cannot tell.
func revertDir(t *testing.T, dir, image string) {
	const script = `set -e; cd "$2"; cat replicas/MANIFEST >pinned; mv pinned replicas/MANIFEST
		find "$1/replicas" -mindepth 1 ! -type l -delete; rm replicas/SEAL.link; mv replicas/* "$1/replicas"; rm -r "$2"`
	_, err := run("sh", "-c", script, "sh", dir, image)
	must(t, err)
}

// flipBits flips a few bits in each file, ahead of its trailing zeros.
func flipBits(dir string) error {
	return filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if err != nil || d.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		used := len(data)
		for used > 0 && data[used-1] == 0 {
			used--
		}
		if err != nil || used < 100 {
			return err
		}
		for range 3 {
			data[random.IntN(used)] ^= 1 << random.IntN(8)
		}
		return os.WriteFile(path, data, 0o600)
	})
}

// One of the three voters that saved a write returns on a doubtful disk, and then
// hears only the two that missed the write. Together they are a majority.
func TestSafeReturn(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	disks := []string{"same", "empty", "old", "copied running", "flipped"}
	for round := 0; round < len(disks); round++ {
		tag, disk := round, disks[round]
		t.Logf("disk: %s", disk)
		victim := c.machine(c.locate(tag).Voters[1])
		image := filepath.Join(t.TempDir(), "image")
		switch disk {
		case "old":
			c.do("crash", victim.ID)
			copyDir(victim.Data, image)
			c.do("restart", victim.ID)
			c.heal()
		case "copied running":
			copyDir(victim.Data, image)
		}
		var p placement
		var rest []string
		for ; len(rest) != 4 && tag < tags; tag++ {
			p = c.locate(tag)
			rest = without(p.Voters, victim.ID)
		}
		if tag--; len(rest) != 4 {
			t.Fatalf("%s votes on no tag", victim.ID)
		}
		informed, behind := rest[:2], rest[2:]
		c.do("cut", behind...)
		await(t, "a write on three voters", 20*time.Second, func() bool { return c.writes(tag) })
		// After 1.5 s the standby replaces a voter that is cut off. The round then proves little, and is played again.
		if promoted := without(c.locate(tag).Voters, p.Voters...); len(promoted) > 0 {
			if disks = append(disks, disk); len(disks) > 10 {
				t.Fatal("unfinished: the shards keep replacing their voters too soon")
			}
		}
		c.do("crash", victim.ID)
		c.do("cut", informed...)
		switch disk {
		case "empty":
			must(t, os.RemoveAll(victim.Data))
			must(t, os.Mkdir(victim.Data, 0o700))
		case "old":
			revertDir(t, victim.Data, image)
		case "copied running":
			replaceDir(t, victim.Data, image)
		case "flipped":
			must(t, flipBits(victim.Data))
		}
		c.do("restart", victim.ID)
		c.do("heal", behind...)
		var readers sync.WaitGroup
		for range 20 {
			readers.Go(func() { c.reads(tag) })
			time.Sleep(250 * time.Millisecond)
		}
		c.do("heal", informed...)
		readers.Wait()
		c.heal()
	}
	c.judge(nil)
}

func TestEverythingKilled(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	for _, roles := range [][]string{{"gateway"}, {"on-demand"}, {"gateway", "on-demand"}, {"gateway", "on-demand", "spot"}} {
		ids := c.ids(roles...)
		c.do("crash", ids...)
		time.Sleep(3 * time.Second)
		if len(roles) == 1 && roles[0] == "on-demand" && !c.writes(0) {
			t.Error("no writes without the on-demand machines")
		}
		c.do("restart", ids...)
		c.heal()
		time.Sleep(2 * time.Second)
	}
	for _, signal := range []os.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		c.end(signal)
		time.Sleep(2 * time.Second)
		c.up()
		time.Sleep(3 * time.Second)
	}
	c.judge(nil)
}

// Planned work must fail no request. Kills may, but the two gateways must still agree.
func TestRestartsAndDrain(t *testing.T) {
	t.Parallel()
	c := startOpenCluster(t)
	roll := func(by os.Signal) {
		for i := range c.nodes {
			c.restart(fmt.Sprint("node", i), by)
			c.operate("wait", "--machine", fmt.Sprint("node", i), "--steady", "1s")
		}
	}
	roll(syscall.SIGUSR1)
	c.operate("drain", "node5")
	c.operate("drain", "node5", "--cancel")
	c.restart("node4", syscall.SIGTERM)
	c.operate("wait", "--machine", "node4")
	planned := c.now()
	roll(os.Kill)
	c.restart("gateway2", syscall.SIGTERM)
	time.Sleep(2 * time.Second)
	c.judge()
	p99, longest, failed := c.between(0, planned)
	if t.Logf("planned work: p99 %v, longest %v", p99, longest); len(failed) > 0 || longest > 2*time.Second {
		t.Errorf("%d failed: %v", len(failed), failed[:min(5, len(failed))])
	}
}

func TestThreePoolsDownAndBack(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	tagOf := map[int]int{}
	for tag, shard := range c.shardOfTag() {
		tagOf[shard] = tag
	}
	down := c.ids(threePools...)
	c.do("crash", down...)
	time.Sleep(2 * time.Second)
	if n := c.status(); n.Unavailable == 0 {
		t.Errorf("status 2 s after the crash: %+v", n)
	}
	time.Sleep(8 * time.Second)

	// The counts must match what clients get. A few shards hold no tag.
	var mu sync.Mutex
	var seen counts
	each(shards, func(shard int) {
		tag, probed := tagOf[shard]
		if !probed {
			return
		}
		var p placement
		c.ask(&p, "locate", "--key", key(tag, ""))
		alive := len(slices.DeleteFunc(p.Voters, func(id string) bool { return slices.Contains(down, id) }))
		writes, reads := c.writes(tag), c.reads(tag)
		if writes && alive < 3 {
			t.Errorf("shard %d saved a write on %d voters", shard, alive)
		}
		mu.Lock()
		defer mu.Unlock()
		switch {
		case writes:
			seen.Degraded++
		case reads:
			seen.Parked++
		default:
			seen.Unavailable++
		}
	})
	n := c.status()
	t.Logf("status %+v; clients found %+v on %d shards", n, seen, len(tagOf))
	if seen.Unavailable == 0 || seen.Degraded > n.Healthy+n.Degraded || seen.Parked > n.Parked || seen.Unavailable > n.Unavailable {
		t.Error("status differs from what clients get")
	}
	c.do("restart", down...)
	c.judge(nil)
}

func TestManyPoolsReclaimed(t *testing.T) {
	t.Parallel()
	for name, pools := range map[string][]string{"three": threePools, "four": {"pool-1", "pool-2", "pool-4", "pool-5"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, "--replace-after", "8s")
			c.reclaim("30s", pools...)
			time.Sleep(20 * time.Second)
			t.Logf("under notice: %+v", c.status())
			time.Sleep(20 * time.Second)
			c.judge(nil)
		})
	}
}

// With two pools left, shards must serve reads and refuse writes until more come.
func TestTwoPoolsLeft(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--replace-after", "20s")
	c.reclaim("30s", "pool-1", "pool-2", "pool-3", "pool-4", "pool-5", "zone-b-on-demand", "zone-c-on-demand")
	time.Sleep(34 * time.Second)
	if n := c.status(); n.Parked != shards {
		t.Errorf("status with two pools: %+v", n)
	}
	each(tags, func(tag int) {
		if writes, reads := c.writes(tag), c.reads(tag); writes || !reads {
			t.Errorf("tag %d with two pools: writes %v, reads %v", tag, writes, reads)
		}
	})
	c.judge(nil)
}

// All processes share one clock, so a key's deadline is at least its time to live after it was sent.
func TestDeadlinesAreNotEarly(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	var mu sync.Mutex
	var early []time.Duration
	each(20000, func(i int) {
		c.with(func(conn *conn) {
			k, due := strconv.Itoa(i), time.Now().Add(time.Minute)
			r := conn.pipeline(cmd("SET", k, "v", "PX", "60000"), cmd("PEXPIRETIME", k))
			mu.Lock()
			defer mu.Unlock()
			if r[0].ok() && r[1].ok() {
				early = append(early, due.Sub(time.UnixMilli(int64(r[1].number()))))
			}
		})
	})
	if len(early) < 10000 {
		t.Fatalf("unfinished: only %d keys were set", len(early))
	}
	if worst := slices.Max(early); worst > earlySlack {
		t.Errorf("of %d deadlines, one is %v early", len(early), worst)
	}
	time.Sleep(5 * time.Second)
	c.judge(nil)
}

func TestRecover(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--replace-after", "5s")
	shardOf := c.shardOfTag()
	lost := c.ids(threePools...)
	if out, err := c.operate("recover", lost[0], "--lost-are-off", "--accept-data-loss"); err == nil {
		t.Errorf("recover gave up a machine that answers: %s", out)
	}
	c.reclaim("0s", threePools...)
	time.Sleep(12 * time.Second)
	stuck := c.status().Unavailable
	if out, err := c.operate(append(cmd("recover", "--dry-run", "--accept-data-loss"), lost...)...); err != nil {
		t.Errorf("dry run: %v: %s", err, out)
	}
	if out, err := c.operate(append(cmd("recover", "--lost-are-off"), lost...)...); err == nil {
		t.Errorf("recover went on without --accept-data-loss: %s", out)
	}
	if n := c.status(); stuck == 0 || n.Unavailable != stuck {
		t.Errorf("%d shards were unavailable, and before any recovery: %+v", stuck, n)
	}
	out, err := c.operate(append(cmd("recover", "--lost-are-off", "--accept-data-loss"), lost...)...)
	if err != nil {
		t.Fatalf("recover: %v: %s", err, out)
	}
	warned := map[int]bool{}
	for _, m := range regexp.MustCompile(`(?i)shard (\d+).*(could be missing|is lost)`).FindAllStringSubmatch(out, -1) {
		shard, _ := strconv.Atoi(m[1])
		warned[shard] = true
	}
	t.Logf("%d shards were unavailable, and recover warned of %d", stuck, len(warned))
	if len(warned) == 0 || len(warned) > stuck {
		t.Errorf("recover warned of the wrong shards: %s", out)
	}
	mayLose := map[int]bool{}
	for tag, shard := range shardOf {
		mayLose[tag] = warned[shard]
	}
	c.judge(mayLose)
}
