package traffic

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/lab/check"
	"github.com/spotkv/spotkv/internal/lab/loadgen/fakeredis"
)

type applyFunc = func(...string) []byte

const (
	notApplied = "-NOTAPPLIED try again\r\n"
	unknown    = "-UNKNOWN no leader answered\r\n"
)

func testConfig(server *fakeredis.Server) Config {
	return Config{
		Workload: Workload{Rate: 10_000, Keys: 100, ValueBytes: 64, SessionTTL: 20 * time.Millisecond, ClockTolerance: 5 * time.Millisecond, Connections: 32},
		Gateways: []string{server.Addr}, Spec: cluster.Spec{Shards: 16}, DataBytes: 200_000, Seed: 1,
	}
}

func preloaded(t *testing.T, cfg Config) *Generator {
	t.Helper()
	g, err := New(cfg)
	if err == nil {
		g.dialTimeout = g.patience // these stores take every connection, however busy the machine is
		err = g.Preload(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	return g
}

// finish runs traffic until some requests have ended, however long a busy machine takes.
func finish(t *testing.T, g *Generator, requests uint64) *Result {
	t.Helper()
	ctx, stop := context.WithCancel(t.Context())
	go func() {
		defer stop()
		for ended := uint64(0); ended < requests; time.Sleep(time.Millisecond) {
			g.mu.Lock()
			ended = g.result.Lag.Total
			g.mu.Unlock()
		}
	}()
	if err := g.Run(ctx, time.Now()); err != nil {
		t.Fatal(err)
	}
	result, err := g.Finish(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func wantClean(t *testing.T, r *Result) {
	t.Helper()
	if r.Violations+r.Lost+r.Inconclusive+r.Unread > 0 || r.Checked == 0 {
		t.Errorf("%d operations checked; findings: %v", r.Checked, r.Findings)
	}
}

func TestGeneratorsShareACorrectStore(t *testing.T) {
	var probed sync.Map
	spec := cluster.Spec{Shards: 17}
	server := fakeredis.Start(t, "secret", func(command []string, apply applyFunc) []byte {
		if command[0] == "SET" && strings.HasPrefix(command[1], "probe") {
			probed.Store(spec.FoundingMap().ShardOf(cluster.Hash([]byte(command[1]))), true)
		}
		return apply(command...)
	})
	var (
		generators [2]*Generator
		total      Result
	)
	for i := range generators {
		cfg := testConfig(server)
		cfg.Password, cfg.Spec, cfg.Index, cfg.Count = "secret", spec, i, len(generators)
		generators[i] = preloaded(t, cfg)
	}
	for _, g := range generators {
		total.Merge(finish(t, g, 1500))
	}
	wantClean(t, &total)
	for shard := range cluster.ShardID(spec.Shards) {
		if _, ok := probed.Load(shard); !ok {
			t.Errorf("no probe wrote to shard %d", shard)
		}
	}
	sum := Sum(total.Seconds)
	if share := float64(sum.Reads.Total) / float64(sum.Reads.Total+sum.Writes.Total); share < 0.65 || share > 0.75 {
		t.Errorf("%.2f of the requests were reads", share)
	}
	if total.ErrorCount() > 0 || total.ReadBack != 100+17+22 {
		t.Errorf("errors %v, %d keys read back", total.Errors, total.ReadBack)
	}
}

func TestHonestFailuresAreNoViolation(t *testing.T) {
	server := fakeredis.Start(t, "", func(command []string, apply applyFunc) []byte {
		switch rand.IntN(100) {
		case 0:
			return []byte(notApplied)
		case 1:
			return []byte(unknown)
		case 2:
			time.AfterFunc(3*time.Millisecond, func() { apply(command...) })
			return []byte(unknown)
		case 3:
			apply(command...)
			return nil
		}
		return apply(command...)
	})
	cfg := testConfig(server)
	cfg.SessionTTL = time.Hour
	r := finish(t, preloaded(t, cfg), 4000)
	wantClean(t, r)
	if r.Errors[NotApplied] == 0 || r.Errors[Unknown] == 0 || r.Errors[Broken] == 0 {
		t.Errorf("errors %v", r.Errors)
	}
}

func TestFaultyStoresAreCaught(t *testing.T) {
	var (
		mu    sync.Mutex
		cache = map[string][]byte{}
	)
	for _, c := range []struct {
		name, command, prefix string
		fault                 fakeredis.Hook
		want                  string
		lost                  bool
	}{
		{"lost write", "HSET", "cart", func([]string, applyFunc) []byte { return []byte(":0\r\n") }, "older state", true},
		{"lost preload", "GET", "archive", func([]string, applyFunc) []byte { return []byte("$-1\r\n") }, "read back as nil", true},
		{"stale read", "GET", "order", func(command []string, apply applyFunc) []byte {
			mu.Lock()
			defer mu.Unlock()
			if cache[command[1]] == nil {
				cache[command[1]] = apply(command...)
			}
			return cache[command[1]]
		}, "older state", false},
		{"doubled increment", "INCR", "counter", func(command []string, apply applyFunc) []byte {
			apply(command...)
			return apply(command...)
		}, "rose by more", false},
		{"applied NOTAPPLIED", "HSET", "cart", func(command []string, apply applyFunc) []byte {
			apply(command...)
			return []byte(notApplied)
		}, "reported as not applied", false},
		{"torn cart", "HSET", "cart", func(command []string, apply applyFunc) []byte { return apply(command[:4]...) }, "nobody wrote", false},
		{"early expiry", "GET", "session", func([]string, applyFunc) []byte { return []byte("$-1\r\n") }, "before its time", false},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			var faulty atomic.Bool
			server := fakeredis.Start(t, "", func(command []string, apply applyFunc) []byte {
				if faulty.Load() && command[0] == c.command && strings.HasPrefix(command[1], c.prefix) && (c.lost || rand.IntN(2) == 0) {
					return c.fault(command, apply)
				}
				return apply(command...)
			})
			cfg := testConfig(server)
			cfg.SessionTTL = time.Hour
			g := preloaded(t, cfg)
			faulty.Store(true)
			r := finish(t, g, 3000)
			if r.Violations == 0 || (c.lost && r.Lost == 0) {
				t.Fatalf("%d violations, %d lost", r.Violations, r.Lost)
			}
			for _, f := range r.Findings {
				if !strings.HasPrefix(f.Key, c.prefix) || !strings.Contains(f.Detail, c.want) {
					t.Errorf("unexpected finding: %v", f)
				}
			}
		})
	}
}

func TestHeldRequestDelaysNoOther(t *testing.T) {
	var (
		running, holding atomic.Bool
		others           atomic.Int64
		heldKey          atomic.Value
		release          = make(chan struct{})
	)
	server := fakeredis.Start(t, "", func(command []string, apply applyFunc) []byte {
		if running.Load() && !holding.Swap(true) {
			heldKey.Store(command[1])
			<-release // only once many others have passed it
		} else if holding.Load() && others.Add(1) == 3000 {
			close(release)
		}
		return apply(command...)
	})
	g := preloaded(t, testConfig(server))
	running.Store(true)
	r := finish(t, g, 3500)
	wantClean(t, r)
	if r.ErrorCount() > 0 || r.Stall.Length < 200*time.Millisecond {
		t.Errorf("errors %v; stall %+v after holding %v", r.Errors, r.Stall, heldKey.Load())
	}
}

func TestGatewayRestart(t *testing.T) {
	var (
		server   *fakeredis.Server
		requests atomic.Int64
		started  = make(chan struct{})
	)
	server = fakeredis.Start(t, "", func(command []string, apply applyFunc) []byte {
		if <-started; requests.Add(1) == 1000 {
			server.HangUp()
		}
		return apply(command...)
	})
	close(started)
	cfg := testConfig(server)
	r := finish(t, preloaded(t, cfg), 3000)
	wantClean(t, r)
	if n := r.ErrorCount(); n == 0 || n > cfg.Connections || n != r.Errors[Broken] {
		t.Errorf("errors %v", r.Errors)
	}
}

func TestUnreadKeysAreReported(t *testing.T) {
	server := fakeredis.Start(t, "", func(command []string, apply applyFunc) []byte {
		if command[0] == "GET" && strings.HasPrefix(command[1], "archive") {
			return []byte(notApplied)
		}
		return apply(command...)
	})
	g := preloaded(t, testConfig(server))
	g.patience = time.Millisecond
	if r := finish(t, g, 1); r.Unread != int(g.keys.all-g.keys.recorded) || r.Unread == 0 {
		t.Errorf("%d keys unread", r.Unread)
	}
}

func TestLoadingGoesOnUntilItsDeadline(t *testing.T) {
	var writes atomic.Int64
	server := fakeredis.Start(t, "", func(command []string, apply applyFunc) []byte {
		if command[0] == "SET" && writes.Add(1) <= 400 {
			return []byte(notApplied)
		}
		return apply(command...)
	})
	g, err := New(testConfig(server))
	if err != nil {
		t.Fatal(err)
	}
	g.dialTimeout, g.patience = time.Hour, 0
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	if err := g.Preload(ctx); err != nil {
		t.Error(err)
	}
}

func TestWrongPassword(t *testing.T) {
	cfg := testConfig(fakeredis.Start(t, "secret", nil))
	cfg.Password = "other"
	g, err := New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	g.patience = time.Millisecond
	if err := g.Preload(t.Context()); err == nil || !strings.Contains(err.Error(), "WRONGPASS") {
		t.Errorf("got %v", err)
	}
}

func TestRunOfFailuresIsOneStall(t *testing.T) {
	s, writes, reads := stalls{}, lane{shard: 3}, lane{shard: 3, reads: true}
	for i, step := range []struct {
		lane       lane
		due, ended time.Duration
		failed     bool
		want       time.Duration
	}{
		{writes, 10, 11, true, 1},
		{reads, 20, 22, false, 2},
		{writes, 50, 51, true, 41},
		{writes, 60, 63, false, 3},
		{writes, 70, 71, true, 1},
	} {
		failure := map[bool]string{true: "NOTAPPLIED"}[step.failed]
		if got, _ := s.observe(step.lane, step.due, step.ended, failure); got.Length != step.want {
			t.Errorf("step %d: %+v", i, got)
		}
	}
}

func TestFailuresFarApartAreNoUnbrokenStall(t *testing.T) {
	s := stalls{}
	for i, step := range []struct{ due, ended, all, unbroken time.Duration }{
		{10, 13, 3, 3},
		{12, 15, 5, 5},
		{16, 19, 9, 9},
		{47, 50, 40, 3},
	} {
		all, unbroken := s.observe(lane{shard: 3}, step.due*time.Second, step.ended*time.Second, "UNKNOWN")
		if all.Length != step.all*time.Second || all.Failures != i+1 || unbroken.Length != step.unbroken*time.Second {
			t.Errorf("step %d: %+v, of which %+v is unbroken", i, all, unbroken)
		}
	}
}

func TestHotKeyIsCountedApart(t *testing.T) {
	cfg := testConfig(fakeredis.Start(t, "", func(command []string, apply applyFunc) []byte { return apply(command...) }))
	cfg.HotReads, cfg.Uniform, cfg.JSONValues, cfg.ValueBytes = 0.5, true, true, 1024
	r := finish(t, preloaded(t, cfg), 4000)
	wantClean(t, r)
	sum := Sum(r.Seconds)
	if share := float64(sum.Hot.Total) / float64(sum.Hot.Total+sum.Reads.Total); share < 0.45 || share > 0.56 {
		t.Errorf("the hot key took %.2f of the reads", share)
	}
}

func TestEachGatewayGetsItsShare(t *testing.T) {
	var counts [3]atomic.Int64
	var cfg Config
	var addrs []string
	for i := range counts {
		cfg = testConfig(fakeredis.Start(t, "", func(command []string, apply applyFunc) []byte {
			counts[i].Add(1)
			return apply(command...)
		}))
		addrs = append(addrs, cfg.Gateways...)
	}
	// At this rate one connection could carry it all. The stores are separate, so the answers mean nothing.
	cfg.Gateways, cfg.Rate, cfg.DataBytes, cfg.Keys = addrs, 1000, 0, 10
	finish(t, preloaded(t, cfg), 900)
	for i := range counts {
		if n := counts[i].Load(); n < 220 {
			t.Errorf("gateway %d got %d of 900 requests", i, n)
		}
	}
}

func TestReadWaitLeavesOutReadsBehindAWrite(t *testing.T) {
	g, err := New(Config{Workload: Workload{Rate: 1}, Gateways: []string{"unused"}, Spec: cluster.Spec{Shards: 1}})
	if err != nil {
		t.Fatal(err)
	}
	g.writes[1].pending.Add(1)
	g.measureLocked(job{key: 1, kind: check.Read, due: 10}, answer{}, 0, 90)
	g.measureLocked(job{key: 1, kind: check.Write, due: 0}, answer{}, 0, 100)
	g.measureLocked(job{key: 1, kind: check.Read, due: 50}, answer{}, 0, 110)
	g.measureLocked(job{key: 1, kind: check.Read, due: 105}, answer{}, 0, 112)
	if s := g.result.Seconds[0]; s.ReadWait != 7 || s.WriteWait != 100 {
		t.Errorf("a read waited %d, and a write %d", s.ReadWait, s.WriteWait)
	}
}
