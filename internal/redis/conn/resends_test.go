package conn

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
)

// abandon sends a pipeline that is served for longer than the 3 s after which its client closes.
func (w *world) abandon(pipeline []string) {
	s := w.dial()
	s.send(pipeline...)
	if w.run(3 * time.Second); len(s.replies) == 0 || len(s.replies) == len(pipeline) {
		w.t.Fatalf("it got %d replies", len(s.replies))
	}
	s.close()
	w.run(10 * ms)
}

func slowly(command string, times int) []string {
	return slices.Repeat(append(slices.Repeat([]string{command}, times), "blpop none 0.1"), 40)
}

func TestAPipelineThatOutlastsItsClientDoesNotRunAgain(t *testing.T) {
	for _, times := range []int{1, 200} {
		synctest.Test(t, func(t *testing.T) {
			w, pipeline := newWorld(t, 1, Options{}), slowly("incr n", times)
			w.abandon(pipeline)
			other := w.dial()
			applied, _ := strconv.Atoi(other.ask("incr n"))
			again := w.dial()
			again.ask(pipeline...)
			for i, reply := range again.replies {
				if pipeline[i] == "incr n" && !strings.HasPrefix(string(reply.Text), unknown) {
					t.Fatalf("command %d got %s", i, reply)
				}
			}
			again.ask(pipeline...) // as its application may decide
			if got, want := other.ask("incrby n 0"), strconv.Itoa(applied+40*times); got != want {
				t.Errorf("the count is %s, not %s", got, want)
			}
			w.finish()
		})
	}
}

func TestAnAbandonedPipelineRunsAgainWithTokensOrAfterAWhile(t *testing.T) {
	for command, pause := range map[string]time.Duration{"once t incr n": 0, "incr n": 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			w, pipeline := newWorld(t, 1, Options{}), slowly(command, 1)
			w.abandon(pipeline)
			if w.run(pause); w.dial().ask(pipeline...) != "nil" {
				t.Errorf("%q was refused", command)
			}
			w.finish()
		})
	}
}

func TestAClientThatLeavesALongWaitMayBeginItAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, pipeline := newWorld(t, 1, Options{}), []string{"ping", "blpop none 4"}
		if w.abandon(pipeline); w.dial().ask(pipeline...) != "nil" {
			t.Error("it was refused")
		}
		w.finish()
	})
}

func TestAPipelineThatWasLeftInAWaitThatItAskedForRunsAgain(t *testing.T) {
	for _, pipeline := range [][]string{{"set alive 1", "blpop none 4"}, {"set alive 1", "blpop none 2.8", "blpop none 0.5", "set idle 1"}} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1, Options{})
			w.abandon(pipeline)
			again := w.dial()
			if again.ask(pipeline...); again.replies[0].Err() != nil {
				t.Errorf("%q got %s", pipeline, again.replies)
			}
			w.finish()
		})
	}
}

func TestAResendIsKnownAfterABlockingCommandAndAfterOthers(t *testing.T) {
	for _, resends := range []int{1, 3} {
		synctest.Test(t, func(t *testing.T) {
			w, pipeline := newWorld(t, 1, Options{}), slowly("incr n", 10)
			first := w.dial()
			if resends == 1 {
				first.ask("blpop none 0.3")
			}
			first.send(pipeline...)
			w.run(3 * time.Second)
			for last := first; resends > 0; resends-- {
				last.close()
				w.run(10 * ms)
				last = w.dial()
				last.send(pipeline...)
				if resends == 1 {
					if w.run(10 * time.Second); !strings.HasPrefix(string(last.replies[0].Text), unknown) {
						t.Errorf("it got %s", last.replies[0])
					}
				}
			}
			w.finish()
		})
	}
}

// Its library times out, and sends it again on a new connection. Other callers may have shared the first.
func TestAResendOfAWaitingWriteDoesNotApplyAgain(t *testing.T) {
	for _, c := range []struct {
		timeout, pause time.Duration
		before, sent   []string
	}{
		{timeout: 5 * time.Second, sent: []string{"incr rq:n"}},
		{timeout: time.Second, sent: []string{"incr rq:n"}},
		{timeout: 5 * time.Second, pause: 8 * time.Second, sent: []string{"incr rq:n"}},
		{timeout: 5 * time.Second, before: []string{"get cart"}, sent: []string{"incr rq:n", "incr rq:n"}},
		{timeout: 5 * time.Second, sent: []string{"multi", "incr rq:n", "exec"}},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1, Options{})
			ends := w.Mono() + 6*time.Second
			w.Intercept = func(call router.Call, apply func() router.Result) router.Result {
				if result := apply(); !call.Write || w.Mono() >= ends {
					return result
				}
				time.Sleep(writeHold)
				return router.Result{Err: &router.Error{Outcome: router.ErrUnknown}}
			}
			first := w.dial()
			first.send(slices.Concat(c.before, c.sent)...)
			w.run(c.timeout)
			first.close()
			w.run(c.pause)
			got := w.dial().ask(c.sent...)
			w.run(10 * time.Second)
			applied := strings.Count(strings.Join(c.sent, " "), "incr")
			if count := w.dial().ask("get rq:n"); !strings.HasPrefix(got, "-UNKNOWN") || count != "$"+strconv.Itoa(applied) {
				t.Errorf("%+v: the resend got %s, and the count is %s", c, got, count)
			}
			if got := w.dial().ask("incr rq:n"); got != strconv.Itoa(applied+1) {
				t.Errorf("%+v: the next write got %s", c, got)
			}
			w.finish()
		})
	}
}

// As on a parked shard.
func TestAResendOfAWriteThatWasOnlyRefusedWaitsInItsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, pipeline := newWorld(t, 1, Options{}), []string{"incr rq:a", "incr rq:b"}
		w.refusals = 1
		w.after(10*time.Second, func() { w.refusals = 0 })
		first := w.dial()
		first.send(pipeline...)
		w.run(3 * time.Second)
		first.close()
		if got := w.dial().ask(pipeline...); got != "1" {
			t.Errorf("it got %s", got)
		}
		w.finish()
	})
}

func TestAResendIsKnownThoughAnOrdinaryWriteStoodBeforeThePatientOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, pipeline := newWorld(t, 1, Options{}), []string{"set {a}last 1", "incr rq:{a}n"}
		ends := w.Mono() + 2*time.Second
		w.Intercept = func(_ router.Call, apply func() router.Result) router.Result {
			result := apply()
			time.Sleep(ends - w.Mono())
			return result
		}
		first := w.dial()
		first.send(pipeline...)
		w.run(1500 * ms)
		first.close()
		w.run(200 * ms)
		got := w.dial().ask(pipeline...)
		w.run(10 * time.Second)
		if count := w.dial().ask("get rq:{a}n"); count != "$1" {
			t.Errorf("the resend got %s, and the count is %s", got, count)
		}
		w.finish()
	})
}

// A library gives a push 3 s, sends it again, and drops the job at an error.
func TestAResendRunsExactlyIfTheWriteThatWasLeftHasNotApplied(t *testing.T) {
	for _, sent := range [][]string{
		{"lpush rq:a job"},
		{"sadd rq:queues a", "lpush rq:a job"},
		{"multi", "ping", "sadd rq:queues a", "publish news job", "lpush rq:a job", "exec"},
		{"multi", "publish news job", "lpush rq:a job", "exec"},
		{"eval return(redis.call('lpush',ARGV[1],'job')) 0 rq:a"},
	} {
		ran := 0
		for seed := range uint64(20) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, seed, Options{})
				w.losesSteps = true
				resends := 1 + seed%2
				w.stall(time.Duration(3*resends+1) * time.Second)
				if seed%4 >= 2 {
					w.awayUntil[w.Map().ShardOf(cluster.Hash([]byte("rq:queues")))] = 0
				}
				for range resends {
					first := w.dial()
					first.send(sent...)
					w.run(3 * time.Second)
					first.close()
				}
				got := w.dial().ask(sent...)
				if got[0] != '-' {
					ran++
				}
				w.run(10 * time.Second)
				if jobs := w.dial().ask("llen rq:a"); jobs != "1" {
					t.Errorf("%q, seed %d: the last resend got %s, and the queue has %s jobs", sent, seed, got, jobs)
				}
				w.finish()
			})
		}
		if ran == 0 {
			t.Errorf("%q never ran", sent)
		}
	}
}

// Each resend is left while it asks about its first write, for longer in all than a write is remembered.
func TestAPipelineThatIsSentManyTimesAppliesOnce(t *testing.T) {
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			w, pipeline := newWorld(t, seed, Options{}), []string{"incr rq:{t}a", "incr rq:{t}b", "incr rq:{t}c"}
			w.stall(20 * time.Second)
			for answered := false; !answered; {
				s := w.dial()
				s.send(pipeline...)
				answered = w.runUntil(3*time.Second, func() bool { return len(s.replies) == len(pipeline) })
				s.close()
				if answered && strings.Contains(fmt.Sprint(s.replies), notApplied) {
					t.Errorf("seed %d: it got %s", seed, s.replies)
				}
			}
			if counts := w.dial().ask("mget rq:{t}a rq:{t}b rq:{t}c"); strings.Contains(counts, "2") {
				t.Errorf("seed %d: the counts are %s", seed, counts)
			}
			w.finish()
		})
	}
}
