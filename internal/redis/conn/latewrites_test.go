package conn

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
)

func TestAWriteBehindAChangeOfSubscriptionsHasOneHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		s := w.dial()
		s.ask("subscribe news")
		w.stall(20 * time.Second)
		if got := s.ask("unsubscribe news", "set k old", "set other old"); !strings.HasPrefix(got, "-NOTAPPLIED") || s.ask("exists k other") != "0" {
			t.Errorf("it got %s", got)
		}
		if got := s.ask("set k new"); got != "+OK" {
			t.Errorf("its retry got %s", got)
		}
		w.finish()
	})
}

func TestAWriteBehindABlockedPopEndsWithItsClient(t *testing.T) {
	for cutOff, want := range map[bool]string{true: "0", false: "1"} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1, Options{})
			s := w.dial()
			if s.send("blpop jobs 20", "set k old"); cutOff {
				s.cutOffAt = w.Mono() + time.Second
			}
			if w.run(30 * time.Second); w.dial().ask("exists k") != want {
				t.Errorf("cut off: %t, but the key's count is not %s", cutOff, want)
			}
			w.finish()
		})
	}
}

func TestAWriteBehindAWaitForEventsHasOneHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		s := w.dial()
		s.ask("psubscribe *")
		w.stall(20 * time.Second)
		if got := s.ask("punsubscribe *", "set k old", "set other old"); !strings.HasPrefix(got, "-NOTAPPLIED") || s.ask("exists k other") != "0" {
			t.Errorf("it got %s", got)
		}
		s.ask("psubscribe *")
		w.stall(20 * time.Second)
		s.ask("punsubscribe")
		if got := s.ask("set k new"); got != "+OK" {
			t.Errorf("a write after the confirmation got %s", got)
		}
		w.finish()
	})
}

func TestAReadOfAllKeysWaitsForWritesThatWereGivenUp(t *testing.T) {
	for _, read := range []string{"scan 0", "keys *", "dbsize", "randomkey", "info keyspace"} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1, Options{AllowFlush: true})
			w.Intercept = func(call router.Call, apply func() router.Result) router.Result {
				if call.Fencing != router.AllTags {
					t.Errorf("%q passes the router's fences", read)
				}
				return apply()
			}
			s, f := w.dial(), new(fence)
			w.shared.fences.raise(f, []uint64{cluster.Hash([]byte("k"))})
			s.send(read)
			if w.run(time.Second); len(s.replies) > 0 {
				t.Errorf("%q passes a connection's fence", read)
			}
			w.shared.fences.lift(f)
			if w.run(time.Second); len(s.replies) != 1 || s.replies[0].Err() != nil {
				t.Errorf("%q got %s", read, s.replies)
			}
			w.finish()
		})
	}
}
