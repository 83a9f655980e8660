package conn

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
)

func (w *world) stall(d time.Duration) {
	w.awayUntil = [shards]time.Duration(slices.Repeat([]time.Duration{w.Mono() + d}, shards))
}

func (w *world) dialAs(library string) *socket {
	s := w.dial()
	s.ask("client setinfo lib-name " + library)
	return s
}

func TestAWorkersWritesOutlastAStallAndApplyOnce(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, seed, Options{})
			s := w.dialAs("redis-py")
			s.ask("rpush rq:queue one two")
			w.losesSteps = true
			for _, step := range [][]string{
				{"*[$rq:queue $one]", "blpop rq:queue 0"},
				{"*[1 1 1]", "multi", "incr a", "incr b", "incr c", "exec"},
				{"+OK", "watch absent"},
				{"*[2]", "multi", "incr a", "exec"},
				{"3", "incr a"},
				{"*[$two]", "lrange rq:queue 0 -1"},
			} {
				if w.stall(10 * time.Second); s.ask(step[1:]...) != step[0] {
					t.Fatalf("seed %d: %q got %s", seed, step[1:], s.replies)
				}
			}
			w.finish()
		})
	}
}

func TestOtherClientsWritesKeepTheirHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		for _, c := range [][3]string{{"redis-py", "web", "cart"}, {"go-redis", "worker", "rq:n"}, {"redis-py", "impatient", "rq:n"}} {
			s := w.dialAs(c[0])
			s.ask("client setname " + c[1])
			if w.stall(10 * time.Second); s.ask("incr " + c[2])[0] != '-' {
				t.Errorf("%q has waited", c)
			}
		}
		w.finish()
	})
}

// Its first try lands unseen, and all later ones are refused.
func TestAWorkersWriteThatMayHaveAppliedEndsAsUnknownWhileItsTokenHolds(t *testing.T) {
	for _, followed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w, tries := newWorld(t, 1, Options{}), 0
			w.Intercept = func(call router.Call, apply func() router.Result) router.Result {
				if !call.Write {
					return apply()
				} else if tries++; tries > 1 {
					return router.Result{Err: &router.Error{Outcome: router.ErrNotApplied}}
				}
				apply()
				return router.Result{Err: &router.Error{Outcome: router.ErrUnknown}}
			}
			s := w.dialAs("redis-py")
			if s.replies = nil; followed {
				w.after(time.Second, func() { s.send("get other") })
			}
			s.send("incr rq:n")
			if w.run(workerTokenLife * 2 / 3); tries < 2 || !strings.HasPrefix(fmt.Sprint(s.replies), `[-"UNKNOWN`) {
				t.Errorf("after %d tries it got %s", tries, s.replies)
			}
			w.finish()
		})
	}
}

func TestABlockedClientThatHasClosedGetsNoError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		s := w.dial()
		w.stall(5 * time.Second)
		s.send("bzpopmin marker 0.2")
		w.run(1200 * ms)
		s.turn(s.conn.EndInput)
		if w.run(5 * time.Second); len(s.replies) > 0 || !s.done {
			t.Errorf("it got %s, and was closed: %t", s.replies, s.done)
		}
		w.finish()
	})
}
