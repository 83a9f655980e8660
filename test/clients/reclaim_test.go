// Package clients checks other people's Redis libraries, with their default
// settings, against a real cluster. Start it with the script "run".
package clients

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

const (
	notice = 30 * time.Second
	// patience bounds each wait for the cluster.
	patience = 3 * time.Minute
)

// A workload calls ready after its first round, and goes on until stop is closed.
type workload func(t *testing.T, addr string, ready func(), stop <-chan struct{})

func TestLibrariesRideOutAReclaimedPool(t *testing.T) {
	if *onValkey {
		t.Skip("-valkey was given")
	}
	sim := start(t, "sim", "up", "--allow-flush")
	runLibraries(t, sim.addr, sim.clusterAddr, sim.reclaimPool)

	t.Run("the manual's loop for redis-py applies once", func(t *testing.T) {
		t.Log(output(t, "python", "python/lost_exec.py", sim.addr))
	})
	t.Run("a lost connection loses no WATCH in Go", func(t *testing.T) { lostWatch(t, sim.addr) })
	t.Run("a lost connection loses no WATCH in Node", func(t *testing.T) {
		t.Log(output(t, "node", "node/lost_watch.js", sim.addr))
	})
	t.Run("replies match Valkey's", func(t *testing.T) {
		t.Log(output(t, "go", "-C", "../..", "test", "./internal/driver/gateway", "-count=1", "-run=^TestRepliesMatchValkey(OnStreams)?$", "-seeds=2", "-gateway="+sim.addr))
	})
}

func TestLibrariesWorkAgainstOneProcess(t *testing.T) {
	if *onValkey {
		t.Skip("-valkey was given")
	}
	dev := start(t, "dev")
	runLibraries(t, dev.addr, dev.clusterAddr, func() {})
}

const inClusterMode = " in cluster mode"

// runLibraries has every workload running from before meanwhile until after it.
func runLibraries(t *testing.T, usual, clustered string, meanwhile func()) {
	workloads := map[string]workload{
		"go-redis": rounds(goRedis), "valkey-go": rounds(valkeyGo), "redislock": rounds(locks), "redis_rate": rounds(rateLimits),
		"session index": rounds(sessionIndex), "recent orders": rounds(recentOrders), "cli-scan": rounds(scan), "benchmark": rounds(benchmark),
		"a lock on two resources": rounds(lockOnTwo), "a guest's cart": rounds(guestCart), "asynq": rounds(asynqJobs),
		"go-redis" + inClusterMode: rounds(goRedisCluster), "valkey-go" + inClusterMode: rounds(valkeyGo),
		"celery": program("python", "python/celery_jobs.py"), "rq": program("python", "python/rq_jobs.py"),
		"channels":           program("python", "python/channels_site.py", "core.RedisChannelLayer"),
		"channels by pubsub": program("python", "python/channels_site.py", "pubsub.RedisPubSubChannelLayer"),
		"sidekiq 8":          program("ruby/current", "ruby/sidekiq_jobs.rb"),
		"sidekiq 6":          program("ruby/ruby", "ruby/sidekiq_jobs.rb"), "actioncable": program("ruby/ruby", "ruby/cable.rb"),
	}
	for _, name := range []string{
		"node-redis", "ioredis", "express-session", "rolling-rate-limiter", "bullmq", "socket.io", "socket.io sharded", "socket.io streams",
		"node-redis" + inClusterMode, "ioredis" + inClusterMode, "bullmq" + inClusterMode,
	} {
		workloads[name] = program("node", "node/workloads.js", name)
	}
	for _, name := range []string{"redis-py", "redis-py with the defaults of version 8", "redis-py" + inClusterMode, "django", "limits"} {
		workloads[name] = program("python", "python/workloads.py", name)
	}

	var starting, running sync.WaitGroup
	stop := make(chan struct{})
	defer func() { close(stop); running.Wait() }()
	for name, work := range workloads {
		addr := usual
		if strings.HasSuffix(name, inClusterMode) {
			addr = clustered
		}
		starting.Add(1)
		ready := sync.OnceFunc(starting.Done)
		running.Go(func() {
			defer ready()
			t.Run(name, func(t *testing.T) { work(t, addr, ready, stop) })
		})
	}
	starting.Wait()
	meanwhile()
}

// rounds makes a workload of a function that prepares to play round 1, 2 and so on.
func rounds(prepare func(t *testing.T, addr string) func(round int64)) workload {
	return func(t *testing.T, addr string, ready func(), stop <-chan struct{}) {
		play := prepare(t, addr)
		for round := int64(1); ; round++ {
			play(round)
			ready()
			select {
			case <-stop:
				t.Log(round, "rounds")
				return
			case <-time.After(20 * time.Millisecond):
			}
		}
	}
}

// program makes a workload of one that prints a line when ready, and runs until its input ends.
func program(name string, args ...string) workload {
	return func(t *testing.T, addr string, ready func(), stop <-chan struct{}) {
		cmd := exec.CommandContext(t.Context(), name, append(args, addr)...)
		cmd.Stderr = t.Output()
		stdin, inErr := cmd.StdinPipe()
		stdout, outErr := cmd.StdoutPipe()
		check(t, errors.Join(inErr, outErr, cmd.Start()))
		go func() { <-stop; stdin.Close() }()
		for lines := bufio.NewScanner(stdout); lines.Scan(); ready() {
			t.Log(lines.Text())
		}
		check(t, cmd.Wait())
	}
}

type sim struct {
	t                              *testing.T
	binary, dir, addr, clusterAddr string
}

func build(t *testing.T) (binary string) {
	binary = filepath.Join(t.TempDir(), "spotkv")
	output(t, "go", "-C", "../..", "build", "-o", binary, "./cmd/spotkv")
	return binary
}

func start(t *testing.T, command ...string) *sim {
	s := &sim{t: t, binary: build(t), dir: t.TempDir()}
	up := exec.CommandContext(t.Context(), s.binary, append(command, "--dir", s.dir, "--port", "0", "--cluster-port", "0")...)
	up.Cancel = func() error { return up.Process.Signal(syscall.SIGTERM) }
	up.Stderr = os.Stderr
	stdout, err := up.StdoutPipe()
	check(t, errors.Join(err, up.Start()))
	t.Cleanup(func() { _ = up.Wait() })
	for lines := bufio.NewScanner(stdout); lines.Scan(); {
		if words := strings.Fields(lines.Text()); strings.Contains(lines.Text(), inClusterMode) {
			s.clusterAddr = words[len(words)-1]
		} else if strings.HasPrefix(lines.Text(), "ready") {
			s.addr = words[len(words)-1]
			go func() { _, _ = io.Copy(os.Stdout, stdout) }()
			return s
		}
	}
	t.Fatal("the cluster did not start")
	return nil
}

func (s *sim) query(verb string, answer any) {
	check(s.t, json.Unmarshal([]byte(output(s.t, s.binary, "sim", verb, "--dir", s.dir, "--json")), answer))
}

// reclaimPool returns once a pool's machines are gone and every shard is healthy.
func (s *sim) reclaimPool() {
	type machine struct{ Role, Pool, State string }
	var machines []machine
	s.query("machines", &machines)
	pool := machines[slices.IndexFunc(machines, func(m machine) bool { return m.Role == "spot" })].Pool
	output(s.t, s.binary, "sim", "reclaim", "--dir", s.dir, "--pool", pool, "--notice", notice.String())
	for began, good := time.Now(), 0; good < 3; time.Sleep(time.Second) { // a status may be 2 s old
		var status struct{ Shards struct{ Total, Healthy int } }
		s.query("machines", &machines)
		s.query("status", &status)
		left := slices.ContainsFunc(machines, func(m machine) bool { return m.Pool == pool && m.State != "gone" })
		if good++; left || status.Shards.Healthy < status.Shards.Total {
			good = 0
		}
		if time.Since(began) > patience {
			s.t.Fatalf("the cluster did not heal: %+v, %+v", status, machines)
		}
	}
}

func output(t *testing.T, name string, args ...string) string {
	t.Helper()
	var stderr bytes.Buffer
	cmd := exec.CommandContext(t.Context(), name, args...)
	cmd.Stderr = &stderr
	stdout, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s%s", cmd, err, stdout, &stderr)
	}
	return string(stdout)
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// expect returns a function that takes a call's results.
func expect[T any](t *testing.T, want T) func(got T, err error) {
	return func(got T, err error) {
		t.Helper()
		if check(t, err); fmt.Sprint(got) != fmt.Sprint(want) {
			t.Fatalf("got %.300v, want %.300v", fmt.Sprint(got), fmt.Sprint(want))
		}
	}
}
