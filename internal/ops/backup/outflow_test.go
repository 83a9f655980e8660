package backup_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/ops/follow"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/rdb/rdbtest"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// exit is a real server behind a port that passes only so many bytes of each connection.
type exit struct {
	*rdbtest.Server
	origin *origin
	addr   string
	passes atomic.Int64
}

func newExit(t *testing.T, o *origin) *exit {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	e := &exit{Server: rdbtest.Start(t, rdbtest.Valkey, ""), origin: o, addr: listener.Addr().String()}
	e.passes.Store(math.MaxInt64)
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("unix", filepath.Join(filepath.Dir(e.File), "s"))
			if err != nil {
				near.Close()
				continue
			}
			go func() { _, _ = io.Copy(near, far); near.Close() }()
			go func() { _, _ = io.CopyN(far, near, e.passes.Load()); far.Close() }()
		}
	}()
	return e
}

func (e *exit) connect(t *testing.T) (*follow.Outflow, error) {
	out := &follow.Outflow{From: e.origin.place, To: follow.Source{Addrs: []string{e.addr}}, Options: backup.Options{Patience: time.Hour, Tell: func(string) {}}}
	err := out.Connect(t.Context())
	if errors.Is(err, follow.ErrNoExport) {
		err = nil
	}
	return out, err
}

// originCluster is an origin as a comparison reads it.
type originCluster struct {
	origin *origin
	mu     sync.Mutex
}

func (*originCluster) Spec() cluster.Spec {
	return cluster.Spec{ID: originSpec.ID, Shards: 1, Cells: 1}
}

func (c *originCluster) Map() cluster.Map { return c.Spec().FoundingMap() }

func (*originCluster) Format() cluster.Format { return cluster.BuildFormats.Newest }

func (c *originCluster) Submit(calls ...router.Call) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, call := range calls {
		call.Done(router.Result{Body: c.origin.shard.Evaluate(originTime, call.Write, call.Body)})
	}
}

func (e *exit) prove(t *testing.T, out *follow.Outflow) (*follow.Proof, error) {
	return out.Prove(t.Context(), &follow.Target{Cluster: &originCluster{origin: e.origin}, Parallel: 1, Tell: func(string) {}})
}

func (e *exit) finish(t *testing.T, out *follow.Outflow) error {
	proof, err := e.prove(t, out)
	if err != nil {
		return err
	}
	return out.Finish(t.Context(), proof)
}

func (o *origin) ask(db command.DB, words ...string) resp.Value {
	v, _ := command.Reply(o.shard.Evaluate(originTime, true, command.Body(db.In(command.Words(words...)))))
	return v
}

func eachOriginKey(visit func(db command.DB, key string)) {
	for _, db := range []command.DB{0, 3} {
		for _, prefix := range []string{"n", "t", "l", "{h}", "z", "x", "big", "page"} {
			for i := range 4 {
				visit(db, fmt.Sprint(prefix, i))
			}
		}
	}
}

func describeKey(s *rdbtest.Server, key string) string {
	fields, _ := s.Try("hpexpiretime", key, "fields", 4, 0, 1, 2, 3)
	return fmt.Sprint(s.Do("debug", "digest-value", key), s.Do("pexpiretime", key), fields)
}

// The origin's clock is decades behind the server's, so each lifetime has ended there before its renewal comes.
func TestAnExportHasEachChangeOnceThroughKillsAndLateRenewals(t *testing.T) {
	o := newOrigin(t, 7)
	e := newExit(t, o)
	o.ask(0, "set", "page0", strings.Repeat(".", command.LeastPatchedBytes), "px", "1000")
	o.base()
	o.ask(0, "append", "page0", "more")
	o.run(5)
	eachOriginKey(func(db command.DB, key string) {
		o.ask(db, "hpexpireat", key, "3996000000002", "fields", "4", "0", "1", "2", "3")
		o.ask(db, "pexpireat", key, "3996000000001")
	})
	o.ask(0, "persist", "l1")
	o.ship(feed.Header{End: true})

	for err, passes := errKilled, int64(50); err != nil; passes += 3000 + passes/8 {
		e.passes.Store(passes)
		var out *follow.Outflow
		out, err = e.connect(t)
		if err == nil {
			err = out.Run(t.Context())
		}
		if err != nil && !strings.Contains(err.Error(), "no link to the server") {
			t.Fatal(err)
		}
	}
	e.passes.Store(math.MaxInt64)
	last, err := e.connect(t)
	check(t, errors.Join(err, last.Run(t.Context()), e.finish(t, last)))

	judge := rdbtest.Start(t, rdbtest.Valkey, "")
	eachOriginKey(func(db command.DB, key string) {
		judge.Do("select", int(db))
		e.Do("select", int(db))
		if dump := o.ask(db, "dump", key); dump.Kind == resp.Bulk {
			judge.Do("restore", key, max(o.ask(db, "pexpiretime", key).Int, 0), dump.Text, "absttl")
		}
		if got, want := describeKey(e.Server, key), describeKey(judge, key); got != want {
			t.Errorf("%s in database %d is %s, want %s", key, db, got, want)
		}
	})
	if e.Keys() != judge.Keys() || judge.Keys() < 15 {
		t.Errorf("the server has %d keys, want %d", e.Keys(), judge.Keys())
	}
}

func TestAnExportLoadsANewBaseAfterAGapAndNeedsAnEmptyServer(t *testing.T) {
	o := newOrigin(t, 8)
	e := newExit(t, o)
	o.do("set stale 1")
	o.base()
	o.run(1)
	e.Do("set", "other", 1)
	out, err := e.connect(t)
	if err = errors.Join(err, out.Run(t.Context())); err == nil || !strings.Contains(err.Error(), "needs an empty server") {
		t.Fatalf("a server with a key gives %v", err)
	}
	e.Do("del", "other")

	ended, through := make(chan error), originTime+2
	go func() { ended <- out.Run(t.Context()) }()
	for out.Through() < through {
		time.Sleep(time.Millisecond)
	}
	o.do("del stale")
	o.do("set fresh 1")
	o.lose()
	o.base()
	o.ship(feed.Header{End: true})
	check(t, errors.Join(<-ended, e.finish(t, out)))
	if got := fmt.Sprint(e.Do("exists", "stale"), e.Do("exists", "fresh")); got != "0 1" {
		t.Errorf("the keys from before and after the gap count %s", got)
	}
}

// catchUp runs an export until the server has the last segment.
func (e *exit) catchUp(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	out := &follow.Outflow{From: e.origin.place, To: follow.Source{Addrs: []string{e.addr}}, Options: backup.Options{Tell: func(string) {}}}
	if err := out.Connect(ctx); !errors.Is(err, follow.ErrNoExport) {
		check(t, err)
	}
	ended := make(chan error, 1)
	go func() { ended <- out.Run(ctx) }()
	for out.Through() < originTime+cluster.Millis(e.origin.serial) && len(ended) == 0 {
		time.Sleep(time.Millisecond)
	}
	stop()
	if err := <-ended; out.Through() < originTime+cluster.Millis(e.origin.serial) {
		t.Fatal(err)
	}
}

func TestAMoveOutComparesTheKeys(t *testing.T) {
	for name, c := range map[string]struct {
		// The server runs before ahead of the comparison, and after behind it. A late write at the cluster follows that.
		before, after []any
		late, want    string
	}{
		"nothing differs":                 {late: "rpush jobs 3"},
		"a key was evicted":               {before: []any{"del", "cart"}, want: `"cart"`},
		"a write was refused":             {before: []any{"lpop", "jobs"}, want: `"jobs"`},
		"a stranger has written":          {before: []any{"set", "stray", 1}, want: `"stray"`},
		"a lifetime differs":              {before: []any{"persist", "jobs"}, want: `"jobs"`},
		"a late write meets a stranger's": {after: []any{"lpop", "jobs"}, late: "rpush jobs 3", want: `"jobs"`},
		"a key is evicted too late":       {after: []any{"config", "set", "maxmemory-policy", "allkeys-random", "maxmemory", 1}, want: "has evicted"},
		"scripts are refused":             {before: []any{"acl", "setuser", "default", "-pexpireat"}, want: "could not set the lifetimes"},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOrigin(t, 17)
			e := newExit(t, o)
			o.base()
			for _, line := range []string{"set cart 1", "rpush jobs 1 " + strings.Repeat("2", 2000), "pexpireat jobs 3996000000001",
				"set long " + strings.Repeat("x", command.LeastPatchedBytes) + " pxat 3996000000001", "hset seen owner ann",
			} {
				o.do(line)
			}
			o.run(1)
			e.catchUp(t)
			e.Do("hsetex", "seen", "pxat", 1<<45+1, "fields", 1, "swept", 1) // as the export leaves a field that the cluster has removed since
			if c.before != nil {
				e.Do(c.before...)
			}
			out, err := e.connect(t)
			check(t, err)
			proof, err := e.prove(t, out)
			if (err != nil) != (c.before != nil) {
				t.Fatalf("while the writes go on, it gives %v", err)
			}
			if c.after != nil {
				e.Do(c.after...)
				e.Do("config", "set", "maxmemory", 0)
			}
			if c.want == "has evicted" { // which has taken the position too
				err = out.Finish(t.Context(), proof)
			} else if err == nil {
				o.do(c.late)
				o.ship(feed.Header{End: true})
				check(t, out.Run(t.Context()))
				err = out.Finish(t.Context(), proof)
			}
			if (err == nil) != (c.want == "") || !strings.Contains(fmt.Sprint(err), c.want) {
				t.Errorf("got %v, want %s", err, c.want)
			}
		})
	}
}
