package conn

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// sweep makes a pass over every shard.
func (w *world) sweep() {
	synctest.Wait()
	for id := range cluster.ShardID(shards) {
		w.Shard(id).Sweep(w.Now().Wall, nil, 1<<20)
	}
}

func (w *world) sweepFor(d time.Duration) {
	for range d / (5 * time.Second) {
		w.sweep()
		w.run(5 * time.Second)
	}
}

// doubts are writes that add one to rq:n, each with the reply to its first run.
var doubts = map[string]string{
	"incr rq:n": "1",
	"multi;incr rq:n;incr a;incr b;incr c;exec":            "*[1 1 1 1]",
	"watch rq:n;multi;incr rq:n;incr a;incr b;incr c;exec": "*[1 1 1 1]",
	"eval return(redis.call('incr',KEYS[1])) 4 rq:n a b c": "1",
}

// inDoubt sends a write whose gateway hears nothing from the moment at which it applies, or at which it would have.
// The gateway is back in touch when away returns. It returns the write's reply, and then what rq:n holds.
func inDoubt(t *testing.T, write string, applies bool, away func(*world)) (reply, count string) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		s := w.dial()
		s.ask("set rq:n 0", "incr {rq:n}older", "incr rq:other")
		w.sweepFor(3 * time.Minute)
		commands := strings.Split(write, ";")
		s.ask(append([]string{"ping"}, commands[:len(commands)-1]...)...)
		var cut, healed atomic.Bool
		w.Intercept = func(call router.Call, apply func() router.Result) router.Result {
			switch {
			case healed.Load():
				return apply()
			case call.Write && applies && strings.Contains(string(call.Body), command.HiddenPrefix) && !cut.Load():
				apply()
			case !call.Write && !cut.Load(), call.Write && applies && !cut.Load():
				return apply()
			}
			time.Sleep(100 * ms) // for the steps that were sent together
			cut.Store(true)
			return router.Result{Err: &router.Error{Outcome: router.ErrUnknown, Reason: "away"}}
		}
		s.replies = nil
		s.send(commands[len(commands)-1])
		w.run(3 * time.Second)
		away(w)
		healed.Store(true)
		if !w.runUntil(time.Minute, func() bool { return len(s.replies) > 0 }) {
			t.Fatalf("%s was not answered", write)
		}
		reply, count = strings.ReplaceAll(s.replies[0].String(), `"`, ""), w.dial().ask("get rq:n")
		w.finish()
	})
	return reply, count
}

func TestAWriteInDoubtOutlastsALongStall(t *testing.T) {
	for write, want := range doubts {
		for _, applies := range []bool{false, true} {
			for _, served := range []time.Duration{0, 30 * time.Second} { // before the gateway knows
				reply, count := inDoubt(t, write, applies, func(w *world) {
					w.run(20 * time.Minute)
					for id := range cluster.ShardID(shards) {
						w.Shard(id).Skew += 2 * command.LongestDoubt // in which the shards do not serve
					}
					w.sweepFor(served)
				})
				if reply != want || count != "$1" {
					t.Errorf("%s got %s, and the count is %s. Its first try applied: %t", write, reply, count, applies)
				}
			}
		}
	}
}

// sweepAhead has the shards serve and sweep for some time, in which none passes for the gateway.
func (w *world) sweepAhead(d, step time.Duration) {
	for range d / step {
		w.sweep()
		for id := range cluster.ShardID(shards) {
			w.Shard(id).Skew += step
		}
	}
}

func (w *world) splitOften(key string) {
	for range 4 {
		w.Split(cluster.Hash([]byte(key)))
	}
}

// The shards go on meanwhile. For a gateway that is suspended, no time passes.
func TestAWriteInDoubtOutlastsItsGatewaysAbsence(t *testing.T) {
	for write, want := range doubts {
		for name, away := range map[string]func(*world){
			"cut off":               func(w *world) { w.sweepFor(10 * time.Minute) },
			"cut off before splits": func(w *world) { w.sweepFor(10 * time.Minute); w.splitOften("rq:n") },
			"suspended":             func(w *world) { w.sweepAhead(command.LongestDoubt-time.Hour, time.Minute) },
		} {
			for _, applies := range []bool{false, true} {
				if reply, count := inDoubt(t, write, applies, away); reply != want || count != "$1" {
					t.Errorf("%s of a gateway that was %s got %s, and the count is %s. Its first try applied: %t", write, name, reply, count, applies)
				}
			}
		}
	}
}

func TestAWriteWhoseTokenWasSweptIsNotRepeated(t *testing.T) {
	for write := range doubts {
		for name, away := range map[string]func(*world){
			"away":               func(w *world) { w.sweepAhead(2*command.LongestDoubt, time.Hour) },
			"away before splits": func(w *world) { w.sweepAhead(2*command.LongestDoubt, time.Hour); w.splitOften("rq:n") },
		} {
			if reply, count := inDoubt(t, write, true, away); !strings.HasPrefix(reply, "-UNKNOWN") || count != "$1" {
				t.Errorf("%s of a gateway that was %s got %s, and the count is %s", write, name, reply, count)
			}
		}
	}
}

func TestATokenInDoubtOutlastsItsGatewaysReportsAndKeepsNoOther(t *testing.T) {
	for _, stuck := range []int{1, mostOpen + 10} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1, Options{})
			var healed, applied atomic.Bool
			w.Intercept = func(call router.Call, apply func() router.Result) router.Result {
				if healed.Load() || !strings.Contains(string(call.Body), "stuck") {
					return apply()
				}
				if !applied.Swap(true) {
					apply()
				}
				return router.Result{Err: &router.Error{Outcome: router.ErrUnknown, Reason: "away"}}
			}
			s, other := w.dial(), w.dial()
			s.send(slices.Repeat([]string{"incr rq:{t}stuck"}, stuck)...)
			w.run(time.Second)
			shard := w.Shard(w.Map().ShardOf(cluster.Hash([]byte("{t}"))))
			before := shard.Bytes
			for range 100 {
				other.ask("incr rq:{t}other")
			}
			added := shard.Bytes - before
			w.sweepFor(10 * time.Minute)
			if left := shard.Bytes - before; stuck == 1 && left > added/20 {
				t.Errorf("%d of the other tokens' %d bytes are left", left, added)
			}
			healed.Store(true)
			w.run(time.Minute)
			if count := other.ask("get rq:{t}stuck"); len(s.replies) != stuck || s.replies[0].Int != 1 || count != fmt.Sprint("$", stuck) {
				t.Errorf("%d writes got %.100s, and the count is %s", stuck, fmt.Sprint(s.replies), count)
			}
			w.finish()
		})
	}
}

func TestHiddenTokensAreSwept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		s := w.dial()
		for range 50 {
			s.ask("incr rq:n")
		}
		shard := w.Shard(w.Map().ShardOf(cluster.Hash([]byte("rq:n"))))
		before := shard.Bytes
		if w.sweepFor(5 * time.Minute); shard.Bytes > before/20 {
			t.Errorf("%d of %d bytes are left", shard.Bytes, before)
		}
		w.finish()
	})
}

func TestASettledPopsJobLeavesItsShardSoon(t *testing.T) {
	for size, soon := range map[int]time.Duration{mostKeptReply / 2: 25 * time.Second, 10 * mostKeptReply: 0} {
		for _, pop := range [][]string{{"brpop jobs 0"}, {"multi", "rpop jobs", "del a b c", "exec"}} {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 1, Options{})
				s := w.dial()
				s.ask("select 1")
				for range 20 {
					s.ask(append([]string{"rpush jobs " + strings.Repeat("v", size)}, pop...)...)
				}
				w.run(time.Second)
				w.sweepFor(soon)
				if held := w.Shard(w.Map().ShardOf(cluster.Hash([]byte("jobs")))).Bytes; int(held) > 2*size {
					t.Errorf("%v after %q of 20 jobs of %d bytes, the shard holds %d", soon, pop, size, held)
				}
				w.finish()
			})
		}
	}
}
