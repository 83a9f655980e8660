// Package audit checks spotkv's promises from outside, knowing only its manual.
package audit

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

const shards = 64

var (
	binary    string
	usedPorts atomic.Int32
)

func TestMain(m *testing.M) {
	if os.Getenv("SPOTKV_AUDIT") != "1" {
		m.Run()
		return
	}
	fmt.Printf("SPOTKV_AUDIT_SEED=%d\n", seed)
	dir, err := os.MkdirTemp("", "audit")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	binary = filepath.Join(dir, "spotkv")
	if out, err := exec.Command("go", "build", "-o", binary, "../../cmd/spotkv").CombinedOutput(); err != nil {
		panic(string(out))
	}
	m.Run()
}

func needAudit(t *testing.T) {
	if binary == "" {
		t.Skip("set SPOTKV_AUDIT=1 to start real clusters")
	}
}

// nextAddr hands out the free loopback ports from 17000 to 17999 in turn, starting where another run is unlikely to.
func nextAddr() string {
	// A child that another test forks during the trial would keep the port bound until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	for range 1000 {
		addr := fmt.Sprintf("127.0.0.1:%d", 17000+(os.Getpid()*97+int(usedPorts.Add(1)))%1000)
		if l, err := net.Listen("tcp", addr); err == nil {
			l.Close()
			return addr
		}
	}
	panic("no free port")
}

func run(program string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 90*time.Second)
	defer cancel()
	out, err := exec.CommandContext(ctx, program, args...).CombinedOutput()
	return string(out), err
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// stopIfFailed ends a test whose set-up has failed, since its findings would be false.
func stopIfFailed(t *testing.T) {
	if t.Failed() {
		t.FailNow()
	}
}

// spawn starts spotkv with its output in a file, and returns a way to end it.
func spawn(t *testing.T, log string, args ...string) (pid int, end func(os.Signal)) {
	return spawnCommand(t, log, exec.Command(binary, args...))
}

func spawnCommand(t *testing.T, log string, p *exec.Cmd) (pid int, end func(os.Signal)) {
	out, err := os.Create(log)
	must(t, err)
	defer out.Close()
	p.Stdout, p.Stderr = out, out
	must(t, p.Start())
	return p.Process.Pid, func(s os.Signal) { _ = p.Process.Signal(s); _ = p.Wait() }
}

// workDir makes a directory whose logs are searched for crashes at the end. A failed test keeps them.
func workDir(t *testing.T) string {
	dir, err := os.MkdirTemp("", "audit")
	must(t, err)
	t.Cleanup(func() {
		logs, _ := filepath.Glob(filepath.Join(dir, "*.log"))
		simLogs, _ := filepath.Glob(filepath.Join(dir, "cluster", "logs", "*"))
		for _, log := range append(logs, simLogs...) {
			text, _ := os.ReadFile(log)
			if crash := regexp.MustCompile(`(?m)^(panic|fatal error):.*`).Find(text); crash != nil {
				t.Errorf("%s: %s", log, crash)
			}
		}
		if t.Failed() {
			t.Logf("logs are in %s", dir)
			dir = filepath.Join(dir, "cluster", "disks")
		}
		_ = os.RemoveAll(dir)
	})
	return dir
}

func within(patience time.Duration, holds func() bool) bool {
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(250 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func await(t *testing.T, what string, patience time.Duration, holds func() bool) {
	t.Helper()
	if !within(patience, holds) {
		t.Fatalf("waited %v for %s", patience, what)
	}
}

type machine struct {
	ID, Role, Pool, Zone, State, Data, Log, Addr string
	PID                                          int
}

type placement struct {
	Shard  int
	Leader string
	Voters []string
}

type counts struct{ Total, Healthy, Degraded, Parked, Unavailable, Standbys int }

// cluster is a running `spotkv sim up` under recorded traffic.
type cluster struct {
	*traffic
	t         *testing.T
	dir, addr string
	flags     []string
	end       func(os.Signal)
}

// newCluster leaves the traffic to its caller.
func newCluster(t *testing.T, flags ...string) *cluster {
	needAudit(t)
	c := &cluster{t: t, dir: filepath.Join(workDir(t), "cluster"), addr: nextAddr(), flags: flags}
	c.up()
	await(t, "a standby for every shard", time.Minute, func() bool {
		n := c.status()
		return n.Total > 0 && n.Standbys == n.Total
	})
	return c
}

func startCluster(t *testing.T, flags ...string) *cluster {
	c := newCluster(t, flags...)
	c.traffic = startTraffic(t, filepath.Dir(c.dir), c.addr)
	time.Sleep(3 * time.Second)
	return c
}

func (c *cluster) up() {
	log := fmt.Sprintf("%s-%d.log", c.dir, time.Now().UnixNano())
	_, port, _ := strings.Cut(c.addr, ":")
	_, end := spawn(c.t, log, append(cmd("sim", "up", "--dir", c.dir, "--port", port, "--shards", strconv.Itoa(shards)), c.flags...)...)
	c.end = end
	c.t.Cleanup(func() { end(syscall.SIGTERM) })
	await(c.t, "sim up to be ready", 2*time.Minute, func() bool {
		text, _ := os.ReadFile(log)
		if strings.Contains(string(text), "spotkv: error") {
			c.t.Fatalf("sim up: %s", text)
		}
		return regexp.MustCompile(`(?m)^ready`).Match(text)
	})
}

func (c *cluster) sim(args ...string) {
	c.t.Helper()
	if out, err := run(binary, append(cmd("sim", args[0], "--dir", c.dir), args[1:]...)...); err != nil {
		c.t.Fatalf("sim %v: %v: %s", args, err, out)
	}
}

func (c *cluster) ask(into any, args ...string) bool {
	out, err := run(binary, append(cmd("sim", args[0], "--dir", c.dir, "--json"), args[1:]...)...)
	return err == nil && json.Unmarshal([]byte(out), into) == nil
}

// do applies a sim command to the machines, all at once.
func (c *cluster) do(verb string, ids ...string) {
	c.t.Logf("%5.1fs %s %v", c.now().Seconds(), verb, ids)
	each(len(ids), func(i int) {
		if out, err := run(binary, "sim", verb, "--dir", c.dir, "--machine", ids[i]); err != nil {
			c.t.Errorf("sim %s %s: %v: %s", verb, ids[i], err, out)
		}
	})
}

func (c *cluster) machines() (all []machine) {
	if !c.ask(&all, "machines") {
		c.t.Fatal("sim machines failed")
	}
	return all
}

func (c *cluster) machine(id string) machine {
	all := c.machines()
	return all[slices.IndexFunc(all, func(m machine) bool { return m.ID == id })]
}

// ids lists the remaining machines that have one of the roles or pools.
func (c *cluster) ids(groups ...string) (ids []string) {
	for _, m := range c.machines() {
		if m.State != "gone" && (slices.Contains(groups, m.Role) || slices.Contains(groups, m.Pool)) {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

func (c *cluster) locate(tag int) (p placement) {
	await(c.t, "a leader", time.Minute, func() bool { return c.ask(&p, "locate", "--key", key(tag, "")) && p.Leader != "" })
	return p
}

// shardOfTag asks where each tag lives.
func (c *cluster) shardOfTag() []int {
	shard := make([]int, tags)
	each(tags, func(tag int) {
		var p placement
		if !within(time.Minute, func() bool { return c.ask(&p, "locate", "--key", key(tag, "")) }) {
			c.t.Errorf("cannot locate tag %d", tag)
		}
		shard[tag] = p.Shard
	})
	return shard
}

func (c *cluster) status() counts {
	var s struct{ Shards counts }
	if !c.ask(&s, "status") {
		return counts{}
	}
	n, splitting := s.Shards, slices.Contains(c.flags, "--split-mb")
	if n.Total != shards && !splitting || n.Healthy+n.Degraded+n.Parked+n.Unavailable != n.Total {
		c.t.Errorf("status does not count each shard once: %+v", n)
	}
	return s.Shards
}

// heal waits for every shard to be healthy, by a status that is newer than the call.
func (c *cluster) heal() {
	c.t.Helper()
	time.Sleep(2 * time.Second)
	var last counts
	defer func() { c.t.Logf("%5.1fs %+v", c.now().Seconds(), last) }()
	await(c.t, "healthy shards", 2*time.Minute, func() bool { last = c.status(); return last.Total > 0 && last.Healthy == last.Total })
}

// judge expects the cluster to heal by itself, and then checks the record.
func (c *cluster) judge(mayLose map[int]bool) {
	c.t.Helper()
	c.heal()
	c.finish(mayLose)
	for _, m := range c.machines() {
		if m.State == "down" {
			c.t.Errorf("%s ended by itself", m.ID)
		}
	}
}

// operate runs an operator's command inside the simulated network.
func (c *cluster) operate(args ...string) (string, error) {
	seed := c.machine(c.ids("on-demand")[0])
	args = append(args, "--seed", seed.Addr, "--secret-file", filepath.Join(c.dir, "cluster.secret"))
	if strings.HasPrefix(seed.Addr, "127.") {
		return run(binary, args...)
	}
	enter := cmd("--target", strconv.Itoa(seed.PID), "--net")
	if os.Getuid() != 0 {
		enter = append(enter, "--user", "--preserve-credentials")
	}
	return run("nsenter", slices.Concat(enter, cmd(binary), args)...)
}
