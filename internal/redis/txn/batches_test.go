package txn

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/script"
)

// placeOrder makes an order, whose key it has not declared, and announces it.
const placeOrder = "redis.call('hset', 'order' .. ARGV[1], 'state', 'paid') return redis.call('rpush', KEYS[1], ARGV[1] .. string.rep(' ', 100))"

// asGatewayAndClient runs a test with an evaluator in the coordinator, and without. Every call takes a millisecond.
func asGatewayAndClient(t *testing.T, test func(*world)) {
	for _, evaluates := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 8)
			if evaluates {
				w.local.evaluator = command.NewEvaluator(script.New)
			}
			w.fault = func(router.Call, *wire.Step) (bool, error) {
				time.Sleep(time.Millisecond)
				return false, nil
			}
			w.fixOrder(0)
			test(w)
			time.Sleep(time.Second)
			w.checkTotals()
		})
	}
}

func TestAPipelineOfScriptsGoesTogetherInOrderAndEachFailsAlone(t *testing.T) {
	asGatewayAndClient(t, func(w *world) {
		var requests []Request
		for i := range 300 {
			requests = append(requests, one("eval", placeOrder, "1", "outbox", fmt.Sprint(i)), one("del", fmt.Sprint("order", i)),
				one("eval", "redis.call('del', KEYS[1]) error('undone')", "2", "outbox", "other"))
		}
		requests[800] = one("eval", "for i = 1, 30 do redis.call('set', KEYS[2] .. i, string.rep('x', 2^20)) end", "2", "outbox", "{other}")
		began := time.Now()
		for i, r := range w.pipeline(requests...) {
			if want := []string{fmt.Sprint(":", i/3+1, "\r"), ":1\r", "-ERR"}[i%3]; !strings.HasPrefix(string(r.Reply), want) {
				w.Fatalf("request %d got %q, %v", i, r.Reply, r.Err)
			}
		}
		if took := time.Since(began); took > 300*time.Millisecond {
			w.Errorf("they took %v", took)
		}
	})
}

func TestScriptsOfManyConnectionsOnOneKeyGoTogether(t *testing.T) {
	asGatewayAndClient(t, func(w *world) {
		const callers, each = 40, 10
		lengths, began := make([]int64, callers*each), time.Now()
		var group sync.WaitGroup
		for caller := range callers {
			group.Go(func() {
				for i := caller * each; i < (caller+1)*each; i++ {
					lengths[i] = w.value(one("eval", placeOrder, "1", "outbox", fmt.Sprint(i))).Int
				}
			})
		}
		group.Wait()
		if slices.Sort(lengths); lengths[0] != 1 || len(slices.Compact(lengths)) != callers*each || time.Since(began) > 300*time.Millisecond {
			w.Errorf("after %v they had got %v", time.Since(began), lengths)
		}
		w.want(one("llen", "outbox"), fmt.Sprint(callers*each))
	})
}

func TestAScriptWhoseCallerLeavesUsesNoUndeclaredKey(t *testing.T) {
	asGatewayAndClient(t, func(w *world) {
		for _, c := range []struct {
			key   string
			after time.Duration
			want  error
		}{{"order1", 0, router.ErrNotApplied}, {"order1", 1500 * time.Microsecond, router.ErrNotApplied}, {"order2", 0, nil}} {
			s, done := w.NewStream(), make(chan []Result)
			s.Run([]Request{one("eval", placeOrder, "3", "outbox", "other", c.key, "2")}, func(r []Result) { done <- r })
			time.Sleep(c.after)
			if s.Leave(); !errors.Is((<-done)[0].Err, c.want) {
				w.Errorf("%+v has ended otherwise", c)
			}
		}
		w.want(one("llen", "outbox"), "1")
	})
}

func TestOnlyTheScriptThatComesToARefusingShardFails(t *testing.T) {
	asGatewayAndClient(t, func(w *world) {
		k, calls := w.keysApart(4), new(atomic.Int64)
		w.fault = func(call router.Call, _ *wire.Step) (bool, error) {
			if w.cluster.ShardOf(call) == w.shardOf(k[3]) && calls.Add(1) < 100 {
				return false, errRefused
			}
			return false, nil
		}
		count := func(undeclared string) Request {
			return one("eval", "redis.call('incr', ARGV[1]) return redis.call('incr', KEYS[1])", "2", k[0], k[1], undeclared)
		}
		got := w.pipeline(count(k[2]), count(k[3]), count(k[3]), count(k[2]))
		if string(got[0].Reply) != ":1\r\n" || got[1].Err == nil || got[2].Err == nil || string(got[3].Reply) != ":2\r\n" {
			w.Errorf("after %d calls to that shard: %q", calls.Load(), got)
		}
	})
}

func TestALoopOverUndeclaredKeysOfManyTagsTakesFewRounds(t *testing.T) {
	asGatewayAndClient(t, func(w *world) {
		const fill = "for i = 1, 3000 do redis.call('sadd', 'ids', i) redis.call('set', 'order' .. i, cjson.encode{total = i}) end"
		const sum = "local n = 0 for _, i in ipairs(redis.call('smembers', KEYS[1])) do n = n + cjson.decode(redis.call('get', 'order' .. i)).total end return n"
		w.value(one("eval", fill, "0"))
		began := time.Now()
		if w.want(one("eval", sum, "1", "ids"), "4501500"); time.Since(began) > 30*time.Millisecond {
			w.Errorf("it took %v", time.Since(began))
		}
	})
}

func TestAScriptWhoseTagsShareAShardSpoilsNoTrain(t *testing.T) {
	asGatewayAndClient(t, func(w *world) {
		var group sync.WaitGroup
		for caller := range 10 {
			group.Go(func() {
				for i := range 20 {
					id := fmt.Sprint(caller, "-", i)
					w.value(one("eval", placeOrder, "2", "outbox", "order"+id, id))
				}
			})
		}
		if group.Wait(); w.Counts().Conflicts > 2 { // one may be on its way before there is a train
			w.Errorf("%+v", w.Counts())
		}
	})
}
