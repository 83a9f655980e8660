package conn

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
)

// The router counts the nodes that a request may have ended only if each try brings it the last one's holders.
func TestEachTryBringsTheHoldersOfTheLast(t *testing.T) {
	for _, command := range []string{"set k v", "mset k v a 1 b 1", "eval " + strayingScript + " 1 k 1 b", "get k", "mget k a b"} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1, Options{})
			shard := w.Map().ShardOf(cluster.Hash([]byte("k")))
			var mu sync.Mutex
			var last *router.Holders
			tries := 0
			w.Intercept = func(call router.Call, apply func() router.Result) router.Result {
				mu.Lock()
				defer mu.Unlock()
				if w.ShardOf(call) != shard || call.Patience == router.Exempt || strings.Contains(string(call.Body), "ping") {
					return apply()
				}
				if call.Holders != last {
					t.Errorf("%s: try %d lacks the holders of the one before", command, tries)
				}
				failure := &router.Error{Outcome: router.ErrNotApplied, Reason: "away", Blame: router.OnShard, Shard: shard, Holders: &router.Holders{}}
				if tries++; tries == 3 {
					failure.Blame = router.OnRequest
				}
				last = failure.Holders
				return router.Result{Err: failure}
			}
			s := w.dial()
			s.ask("client setname patient")
			if reply := s.ask(command); !strings.HasPrefix(reply, "-NOTAPPLIED") || tries != 3 {
				t.Errorf("%s: got %s after %d tries", command, reply, tries)
			}
			w.finish()
		})
	}
}

// A train that a shard refuses goes on with only its first commands, and gives the others no result.
func TestACommandThatGotNoResultBringsTheHoldersOfItsBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		harmed := &router.Error{Outcome: router.ErrNotApplied, Reason: "harmful", Blame: router.OnRequest, Holders: &router.Holders{}}
		var afresh atomic.Int64
		w.Intercept = func(call router.Call, apply func() router.Result) router.Result {
			if !strings.Contains(string(call.Body), "fatal") {
				return apply()
			}
			if call.Holders == nil {
				afresh.Add(1)
			}
			return router.Result{Err: harmed}
		}
		s := w.dial()
		s.ask("client setname patient")
		var commands []string
		for i := range 24 {
			commands = append(commands, fmt.Sprint("incr k", i%12))
		}
		if reply := s.ask(append(commands, "eval return('fatal') 1 k0")...); afresh.Load() != 1 {
			t.Errorf("it got %s, after %d calls that began afresh", reply, afresh.Load())
		}
		w.finish()
	})
}
