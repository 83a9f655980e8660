package gateway

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

// outage fails every call at once for some time, and counts those.
type outage struct {
	*commandtest.Cluster
	failed atomic.Int64
}

func newOutage(lasts time.Duration, blame router.Blame) *outage {
	o, ends := &outage{Cluster: commandtest.NewCluster(4)}, time.Now().Add(lasts)
	o.Intercept = func(call router.Call, apply applyFunc) router.Result {
		if time.Now().Before(ends) {
			o.failed.Add(1)
			return router.Result{Err: &router.Error{Outcome: router.ErrNotApplied, Reason: "away", Blame: blame, Shard: o.ShardOf(call)}}
		}
		return apply()
	}
	return o
}

func TestALoneReadOutlastsAnOutageOrOverload(t *testing.T) {
	const lasts = 30 * time.Second
	for _, blame := range []router.Blame{router.OnShard, router.OnLoad} {
		for _, read := range []string{
			"get k", "hscan k 0", "mget a b c d e", "scan 0", "keys *", "dbsize", "randomkey", "select 1;get k", "multi;get a;get b;get c;exec",
			"evalsha_ro " + strings.Repeat("a", 40) + " 0",
		} {
			inBubble(t, func(t *testing.T) {
				dial, stop := servePipesOver(t, newOutage(lasts, blame), Options{AllowFlush: true})
				defer stop()
				p, began, commands := dial(), time.Now(), strings.Split(read, ";")
				p.send(commands...)
				for range commands {
					if reply := p.read().String(); strings.Contains(reply, "NOTAPPLIED") {
						t.Errorf("%s got %s", read, reply)
					}
				}
				if took := time.Since(began); took < lasts || took > lasts+mostRest {
					t.Errorf("%s took %v", read, took)
				}
			})
		}
	}
}

func TestAReadThatIsNotToWaitFails(t *testing.T) {
	for name, tt := range map[string]struct {
		before func(*peer)
		// meanwhile comes after a second.
		meanwhile string
		hold      time.Duration
		blame     router.Blame
		after     time.Duration
	}{
		"a client that has asked":     {before: func(p *peer) { p.do("client", "setname", "shop:impatient:unordered") }, blame: router.OnShard},
		"a request that ends nodes":   {blame: router.OnRequest},
		"a hold that was given":       {hold: 10 * time.Second, blame: router.OnShard, after: 10 * time.Second},
		"another command":             {meanwhile: "ping", blame: router.OnShard, after: time.Second},
		"one that awaits the earlier": {meanwhile: "slowlog len", blame: router.OnLoad, after: time.Second},
	} {
		for _, read := range []string{"get k", "mget a b c d e", "scan 0"} {
			inBubble(t, func(t *testing.T) {
				dial, stop := servePipesOver(t, newOutage(time.Hour, tt.blame), Options{Hold: tt.hold})
				defer stop()
				p, began := dial(), time.Now()
				if tt.before != nil {
					tt.before(p)
				}
				if p.send(read); tt.meanwhile != "" {
					time.Sleep(time.Second)
					p.send(tt.meanwhile)
				}
				if p.expect("-NOTAPPLIED away"); (time.Since(began) - tt.after).Abs() > leastRest {
					t.Errorf("%s: %s failed after %v", name, read, time.Since(began))
				}
				p.Close()
			})
		}
	}
}

func TestNoReadWaitsInAPipelineOrForAClientThatHasLeft(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		backend := newOutage(time.Hour, router.OnShard)
		dial, stop := servePipesOver(t, backend, Options{})
		defer stop()
		p := dial()
		p.send("get a", "get b", "incr c", "get d", "scan 0")
		p.expect("-NOTAPPLIED", "-NOTAPPLIED", "-NOTAPPLIED", "-NOTAPPLIED", "-NOTAPPLIED")
		for _, read := range []string{"get k", "mget a b c d e", "scan 0"} {
			left := dial()
			left.send(read)
			time.Sleep(time.Second)
			left.Close()
		}
		synctest.Wait()
		before := backend.failed.Load()
		if time.Sleep(time.Minute); backend.failed.Load() > before || p.infoField("connected_clients") != 1 {
			t.Errorf("%d tries were made for nobody", backend.failed.Load()-before)
		}
	})
}

func TestWaitingCostsAShardTheSameHoweverManyWait(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const clients, lasts = 500, 30 * time.Second
		backend := newOutage(lasts, router.OnShard)
		dial, stop := servePipesOver(t, backend, Options{})
		defer stop()
		var peers []*peer
		for i := range clients {
			peers = append(peers, dial())
			peers[i].send(fmt.Sprint("get {t}", i))
		}
		began := time.Now()
		for _, p := range peers {
			p.expect("nil")
		}
		if tries, took := backend.failed.Load()-clients, time.Since(began); tries > 100 || took > lasts+mostRest {
			t.Errorf("%d more tries failed, and the last read took %v", tries, took)
		}
	})
}

func TestAStoppingGatewayClosesOnlyBetweenTransactions(t *testing.T) {
	for _, opening := range []string{"watch k", "multi"} {
		inBubble(t, func(t *testing.T) {
			dial, stop := servePipesOver(t, commandtest.NewCluster(1), Options{})
			p, idle := dial(), dial()
			for _, c := range []*peer{p, idle} {
				c.send(opening)
				c.expect("+OK")
			}
			began := time.Now()
			go stop()
			if time.Sleep(time.Second); opening != "multi" {
				p.do("multi")
			}
			p.send("incr k", "exec")
			p.expect("+QUEUED", "*[1]")
			if p.expectClosed(); time.Since(began) > time.Second {
				t.Errorf("it was closed after %v", time.Since(began))
			}
			if _, err := idle.Read(make([]byte, 1)); !errors.Is(err, io.EOF) || time.Since(began) > drainLimit {
				t.Errorf("a transaction that never ends got %v after %v", err, time.Since(began))
			}
		})
	}
}

func TestACommandThatEndsAReadsWaitHasItsOwnHoldAndOutcome(t *testing.T) {
	inBothOrders(t, func(t *testing.T, o Options) {
		for _, read := range []string{"get {t}away", "mget away1 away2 away3"} {
			inBubble(t, func(t *testing.T) {
				dial, stop := servePipesOver(t, timed(func(call router.Call, timeLeft leftFunc, apply applyFunc) router.Result {
					if time.Sleep(300 * time.Millisecond); mentions(call, "away") {
						return failed(router.ErrNotApplied)
					} else if mentions(call, "lost") || timeLeft(time.Hour) < time.Second {
						return failed(router.ErrUnknown)
					}
					return apply()
				}), o)
				defer time.Sleep(time.Minute) // for the calls that release keys
				defer stop()
				for wait := time.Second; wait < 2*time.Second; wait += 50 * time.Millisecond {
					p := dial()
					p.send(read)
					time.Sleep(wait)
					p.send("set {t}k 1", "ping")
					p.expect("-NOTAPPLIED injected", "+OK", "+PONG")
					p.send(read)
					time.Sleep(wait)
					p.send("set lost 1")
					p.expect("-NOTAPPLIED injected", "-UNKNOWN")
				}
			})
		}
	})
}

func TestAReadDoesNotWaitBehindThoseThatFailForAnotherReason(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		backend, back := commandtest.NewCluster(1), time.Now().Add(10*time.Second)
		backend.Intercept = func(call router.Call, apply applyFunc) router.Result {
			if time.Now().Before(back) {
				return router.Result{Err: &router.Error{Outcome: router.ErrNotApplied, Blame: router.OnShard}}
			} else if mentions(call, "elsewhere") {
				time.Sleep(router.DefaultHold)
				return router.Result{Err: &router.Error{Outcome: router.ErrNotApplied, Blame: router.OnShard, Shard: backend.ShardOf(call)}}
			}
			return apply()
		}
		dial, stop := servePipesOver(t, backend, Options{})
		defer stop()
		for range 200 {
			dial().send("get elsewhere")
		}
		time.Sleep(9 * time.Second)
		p := dial()
		p.send("get k")
		if p.expect("nil"); time.Since(back) > 2*mostRest {
			t.Errorf("it was served %v after its shard had returned", time.Since(back))
		}
	})
}

func TestLargeReadsThatWaitLeaveRoomForOthers(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const memory = 4 << 20
		dial, stop := servePipesOver(t, troubled(), Options{Memory: budget.Gateway{Heap: 32 * memory, Connections: 32 * memory, Commands: memory}})
		defer stop()
		for range 300 {
			dial().send("hmget down" + strings.Repeat(" field", 1500))
			synctest.Wait()
		}
		if err := dial().do("set", "k", strings.Repeat("v", 2*lightBytes)).Err(); err != nil {
			t.Error(err)
		}
	})
}
