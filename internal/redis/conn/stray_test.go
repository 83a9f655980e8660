package conn

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
)

// ask sends commands at once, and returns the reply to the last.
func (s *socket) ask(commands ...string) string {
	s.w.t.Helper()
	s.replies = nil
	if s.send(commands...); !s.w.runUntil(time.Minute, func() bool { return len(s.replies) == len(commands) }) {
		s.w.t.Fatalf("%.80q got only %d replies", commands, len(s.replies))
	}
	return strings.ReplaceAll(s.replies[len(commands)-1].String(), `"`, "")
}

func TestAStrayedScriptWhoseOutcomeIsUnknownDoesNotRunAgain(t *testing.T) {
	script := "eval " + strayingScript + " 1 a 1 b"
	for _, name := range []string{"ordered", "unordered"} {
		for _, commands := range [][]string{{script}, {"watch a", "multi", script, "exec"}} {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 1, Options{})
				// The tries land and no recall does, and the gateway hears of neither.
				w.Intercept = func(call router.Call, apply func() router.Result) router.Result {
					step := wire.DecodeStep(call.Body)
					if step == nil || step.ID.Number != 1 {
						return apply()
					} else if step.Kind == wire.Try {
						apply()
					}
					return router.Result{Err: &router.Error{Outcome: router.ErrUnknown, Reason: "away"}}
				}
				s := w.dial()
				s.ask("client setname " + name)
				reply := s.ask(commands...)
				w.run(5 * time.Second)
				if a, b := s.ask("llen a"), s.ask("llen b"); !strings.HasPrefix(reply, "-UNKNOWN") || a != "1" || b != "1" {
					t.Errorf("%s, %d commands: got %s, and the lists have %s and %s", name, len(commands), reply, a, b)
				}
				w.finish()
			})
		}
	}
}

func TestAClosedConnectionsWriteDoesNotLandAfterAScriptThatStraysToItsKey(t *testing.T) {
	for _, name := range []string{"ordered", "unordered"} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1, Options{})
			w.Intercept = func(call router.Call, apply func() router.Result) router.Result {
				if strings.Contains(string(call.Body), "slow") {
					time.Sleep(batchGrace / 2)
				}
				return apply()
			}
			w.prompt = true
			ahead, closing, later := w.dial(), w.dial(), w.dial()
			later.ask("client setname " + name)
			ahead.send("mset orders slow a 1 b 1 c 1")
			w.run(ms)
			closing.send("mset k old orders 1 a 2 b 2 c 2")
			w.run(ms)
			closing.close()
			w.run(ms)
			reply := later.ask("eval return(redis.call('set',ARGV[1],'new')) 0 k")
			w.run(time.Second)
			if value := later.ask("get k"); reply != "+OK" || value != "$new" {
				t.Errorf("%s: the script got %s, and the key has %s", name, reply, value)
			}
			w.finish()
		})
	}
}

func TestAStrayedScriptHasOneHoldInAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		w.Intercept = func(call router.Call, apply func() router.Result) router.Result {
			if wire.IsStep(call.Body) {
				time.Sleep(w.TimeLeft(call, writeHold))
				return router.Result{Err: &router.Error{Outcome: router.ErrNotApplied}}
			}
			time.Sleep(2 * time.Second)
			return apply()
		}
		s := w.dial()
		s.ask("incr earlier") // so that the next slow call is no exception
		began := w.Mono()
		if reply := s.ask("eval " + strayingScript + " 1 a 1 b"); w.Mono()-began > writeHold+firstGrace {
			t.Errorf("got %s after %v", reply, w.Mono()-began)
		}
		w.finish()
	})
}

func TestAScriptWhoseCloseIsHiddenDoesNotStrayOverALaterWrite(t *testing.T) {
	script := "eval return(redis.call('set',ARGV[1],'old')) 1 orders k " + strings.Repeat("v", 2000)
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, seed, Options{Unordered: seed%2 == 1})
			closing, later := w.dial(), w.dial()
			closing.send(slices.Repeat([]string{script}, 6000)...)
			if !w.runUntil(time.Minute, func() bool { return len(closing.replies) > 20 }) || fmt.Sprint(closing.replies[20]) != `+"OK"` {
				t.Fatalf("seed %d: the scripts got %s", seed, closing.replies)
			}
			w.runUntil(time.Second, func() bool { return w.sent("_fetch") > 0 })
			w.awayUntil[w.Map().ShardOf(cluster.Hash([]byte("orders")))] = w.Mono() + 50*ms
			closing.close()
			reply := later.ask("set k new")
			if w.run(time.Second); reply != "+OK" || later.ask("get k") != "$new" {
				t.Errorf("seed %d: a write that got %s is lost", seed, reply)
			}
			w.finish()
		})
	}
}

// The key is in the script's image already, since another command of its batch reads it.
func TestAClosedScriptDoesNotOverwriteAKeyThatItsBatchReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		w.Intercept = func(call router.Call, apply func() router.Result) router.Result {
			if strings.Contains(string(call.Body), "_fetch") {
				time.Sleep(batchGrace / 4)
			}
			return apply()
		}
		w.prompt = true
		closing, later := w.dial(), w.dial()
		closing.send("mget k cart", "eval return(redis.call('set',ARGV[1],'old')) 2 count stock k")
		w.run(ms)
		closing.close()
		w.run(ms)
		reply := later.ask("set k new")
		w.run(time.Second)
		if value := later.ask("get k"); reply != "+OK" || value != "$new" {
			t.Errorf("the later write got %s, and the key has %s", reply, value)
		}
		w.finish()
	})
}
