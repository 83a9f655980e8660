package follow

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/ingest"
	"github.com/spotkv/spotkv/internal/redis/rdb/rdbtest"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// This file runs real servers for tests. Those wait for conditions, and never for a time.

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 2*time.Minute {
			t.Fatalf("want %s", what)
		}
	}
}

var hosts atomic.Int32

// newHost returns an address of the loopback that no other test has, so that a port stays free while its server is down.
func newHost(t *testing.T) string {
	n := int(hosts.Add(1))
	host := fmt.Sprintf("127.%d.%d.%d", 128+os.Getpid()%127, (os.Getpid()/127+n/250)%256, 1+n%250)
	listener, err := net.Listen("tcp", host+":0")
	if err != nil {
		t.Skip("this needs all of 127.0.0.0/8 on the loopback")
	}
	must(t, listener.Close())
	return host
}

const livePort = "6579"

// live is a real server.
type live struct {
	t               *testing.T
	host, addr, dir string
	args            []string
	process         *exec.Cmd
}

// startLive runs a program with some lines in its file of settings.
func startLive(t *testing.T, args []string, lines ...string) *live {
	if _, err := exec.LookPath(rdbtest.Valkey); err != nil {
		t.Skip("this needs valkey-server 9 on PATH")
	}
	host := newHost(t)
	s := &live{t: t, host: host, addr: host + ":" + livePort, dir: t.TempDir(), args: args}
	lines = append([]string{"bind " + host, "bind-source-addr " + host, "port " + livePort, "protected-mode no", "logfile log"}, lines...)
	must(t, os.WriteFile(filepath.Join(s.dir, "conf"), []byte(strings.Join(lines, "\n")+"\n"), 0o600))
	t.Cleanup(s.kill)
	s.start()
	return s
}

func startProgram(t *testing.T, program string, lines ...string) *live {
	return startLive(t, []string{program, "conf"}, append([]string{`save ""`, "enable-debug-command yes", "repl-diskless-sync-delay 0"}, lines...)...)
}

func startValkey(t *testing.T, lines ...string) *live {
	return startProgram(t, rdbtest.Valkey, lines...)
}

func (s *live) start() {
	s.process = exec.Command(s.args[0], s.args[1:]...)
	s.process.Dir = s.dir
	must(s.t, s.process.Start())
	s.awaitReply("ping", "PONG")
}

func (s *live) kill() {
	_ = s.process.Process.Kill()
	_ = s.process.Wait()
}

// try returns a command's reply or error, as text.
func (s *live) try(line string) (string, error) {
	c, err := new(Source).dial(s.t.Context(), s.addr)
	if err != nil {
		return err.Error(), err
	}
	defer c.close()
	c.patient = true
	var v resp.Value
	if err = c.send(resp.AppendCommand(nil, strings.Fields(line)...)); err == nil {
		v, _, err = readValue(c.in, 2*maxDepth)
	}
	if err = cmp.Or(err, v.Err()); err != nil {
		return err.Error(), err
	} else if v.Kind == resp.Bulk {
		return string(v.Text), nil
	}
	return v.String(), nil
}

func (s *live) do(lines ...string) (last string) {
	s.t.Helper()
	for _, line := range lines {
		var err error
		if last, err = s.try(line); err != nil {
			s.t.Fatalf("%.60s: %v", line, err)
		}
	}
	return last
}

func (s *live) want(line, text string) {
	s.t.Helper()
	if got, _ := s.try(line); !strings.Contains(got, text) {
		s.t.Fatalf("%s at %s: got %q, want %q", line, s.addr, got, text)
	}
}

func (s *live) awaitReply(line, text string) {
	s.t.Helper()
	await(s.t, fmt.Sprintf("%q from %s at %s", text, line, s.addr), func() bool { got, _ := s.try(line); return strings.Contains(got, text) })
}

func (s *live) replicate(master *live) *live {
	s.do("replicaof " + master.host + " " + livePort)
	s.awaitMaster(master)
	return s
}

func (s *live) awaitMaster(master *live) {
	s.awaitReply("info replication", "master_link_status:up")
	master.awaitReply("info replication", "ip="+s.host+",port="+livePort+",state=online")
}

// startCluster returns servers that know each other. The first two have half of the slots each, and "b" is a tag of the first.
// None takes another for failed, however slow the machine is.
func startCluster(t *testing.T, program string, size int) (servers []*live) {
	for i := range size {
		s := startProgram(t, program, "cluster-enabled yes", "cluster-node-timeout 120000", "cluster-allow-replica-migration no")
		if s.do("cluster set-config-epoch " + strconv.Itoa(i+1)); i < 2 {
			s.do(fmt.Sprint("cluster addslotsrange ", i*8192, i*8192+8191))
		}
		for _, other := range servers {
			s.do("cluster meet " + other.host + " " + livePort)
		}
		servers = append(servers, s)
	}
	for _, s := range servers {
		for _, other := range servers {
			s.awaitReply("cluster nodes", other.id())
		}
		s.awaitReply("cluster info", "cluster_state:ok")
	}
	return servers
}

func (s *live) id() string { return s.do("cluster myid") }

func named(servers ...*live) (s Source) {
	for _, each := range servers {
		s.Addrs = append(s.Addrs, each.addr)
	}
	return s
}

// run is a follower at work.
type run struct {
	*Follower
	b     *bench
	kill  func()
	ended chan struct{}
	err   error

	mu   sync.Mutex
	told string
}

func (b *bench) launch(f *Follower) *run {
	ctx, cancel := context.WithCancel(b.t.Context())
	r := &run{Follower: f, b: b, ended: make(chan struct{})}
	f.To = &Target{Cluster: b.Cluster, Parallel: b.Parallel, Patience: b.Patience, Tell: func(news string) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.told += news + "\n"
		b.t.Log(news)
	}}
	r.kill = func() { cancel(); <-r.ended }
	b.t.Cleanup(r.kill)
	go func() { r.err = f.Run(ctx); close(r.ended) }()
	return r
}

// follow returns a follower that has copied a source.
func (b *bench) follow(from Source) *run { return b.launch(&Follower{From: from}).copied() }

func (r *run) copied() *run {
	r.b.t.Helper()
	r.awaitPlan("a copy", func(p Part) bool { return p.Copied })
	return r
}

func (r *run) hasEnded() bool {
	select {
	case <-r.ended:
		return true
	default:
		return false
	}
}

func (r *run) await(what string, holds func() bool) {
	r.b.t.Helper()
	await(r.b.t, what, func() bool {
		if r.hasEnded() {
			r.b.t.Fatalf("the follower ended with %v, want %s", r.err, what)
		}
		return holds()
	})
}

func (r *run) awaitPlan(what string, holds func(Part) bool) {
	r.b.t.Helper()
	r.await(what, func() bool {
		_, p, err := r.b.planned(r.b.t.Context())
		for _, part := range p.Parts {
			if !holds(part) {
				return false
			}
		}
		return err == nil && len(p.Parts) > 0
	})
}

func (r *run) awaitNews(text string) {
	r.b.t.Helper()
	r.await("the news "+text, func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return strings.Contains(r.told, text)
	})
}

func (r *run) awaitKey(name string) {
	r.b.t.Helper()
	r.await("the key "+name, func() bool {
		v, _ := r.b.ask(r.b.t.Context(), cluster.Point(cluster.Hash([]byte(name))), false, ingest.Timeless(command.Words("exists", name)))
		return v.Int == 1
	})
}

func (r *run) wantEnd(text string) {
	r.b.t.Helper()
	await(r.b.t, "the follower to end", r.hasEnded)
	wantError(r.b.t, r.err, text)
}

func (b *bench) cutOver(from Source, writesStopped bool) error {
	_, err := CutOver(b.t.Context(), from, b.Target, writesStopped)
	return err
}
