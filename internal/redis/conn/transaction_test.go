package conn

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/ingest"
)

func TestAGetBehindASetThatAShutShardRefusesReadsItsKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		pact := ingest.Pact{Job: 1, Runner: 1, Stage: ingest.Following}
		w.Cluster.Submit(router.Call{Tag: cluster.Hash([]byte("k")), Write: true, Operator: true, Body: command.Body(pact.Enter()), Done: func(router.Result) {}})
		s := w.dial()
		s.ask("readonly", "set k v", "get k", "incr k", "exists k")
		if got := fmt.Sprintf("%.10s", s.replies[1:]); got != `[-"READONLY nil -"READONLY 0]` {
			t.Errorf("got %s", got)
		}
		w.finish()
	})
}

func TestATransactionIsChargedOnceForAScriptsSource(t *testing.T) {
	for _, c := range []struct {
		calls, tags int
		first, call string
	}{
		{3000, 1, "ping", "evalsha"},
		{3000, 10, "ping", "evalsha"},
		{700, 10, "once t", "evalsha"},
		{700, 1, "ping", "once # evalsha"},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1, Options{})
			w.Intercept = func(call router.Call, apply func() router.Result) router.Result {
				if len(call.Body) > wire.MaxRequestBytes {
					t.Errorf("%v: a node could not take a call of %d bytes", c, len(call.Body))
				}
				return apply()
			}
			s := w.dial()
			sha := s.ask("script load return(redis.call('incr',KEYS[1]))--" + strings.Repeat("x", 26000))[1:]
			calls := make([]string, c.calls)
			for i := range calls {
				calls[i] = fmt.Sprint(strings.ReplaceAll(c.call, "#", fmt.Sprint(i)), " ", sha, " 1 n", i%c.tags)
			}
			if reply := s.ask(slices.Concat([]string{"multi", c.first}, calls, []string{"exec"})...); s.ask("get n0") != fmt.Sprint("$", c.calls/c.tags) {
				t.Errorf("%v: got %.100s", c, reply)
			}
			w.finish()
		})
	}
}
