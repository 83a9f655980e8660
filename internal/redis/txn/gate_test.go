package txn

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// These tests run on a simulated clock, with a gateway's hold for writes.
const gatewayHold = 2500 * time.Millisecond

func newTimedWorld(t *testing.T, shards int) *world {
	w := newWorld(t, shards)
	w.options.Hold, w.options.WriteHold = gatewayHold, gatewayHold
	return w
}

// offer sends requests at a rate for ten seconds. It returns how many a second were served in the last five, and the longest that any took.
func (w *world) offer(perSecond int, request func(n int) Request) (served int, longest time.Duration) {
	var (
		group sync.WaitGroup
		mu    sync.Mutex
	)
	began := time.Now()
	for n := range 10 * perSecond {
		group.Go(func() {
			sent, err := time.Now(), w.pipeline(request(n))[0].Err
			mu.Lock()
			defer mu.Unlock()
			if at := time.Since(began); err == nil && at >= 5*time.Second && at < 10*time.Second {
				served++
			} else if err != nil && !errors.Is(err, router.ErrNotApplied) {
				w.Error(err)
			}
			longest = max(longest, time.Since(sent))
		})
		time.Sleep(time.Second / time.Duration(perSecond))
	}
	group.Wait()
	w.atRest()
	return served / 5, longest
}

// atRest checks that the shards and the gate are left with nothing.
func (w *world) atRest() {
	time.Sleep(time.Minute)
	w.settled()
	for id, l := range w.gate.lines {
		if l.used != 0 || !l.empty() || id.scarcity == ofKey {
			w.Errorf("a line is left as %+v", *l)
		}
	}
}

func TestAnOverloadOfWideTransactionsIsServedNearCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The cell takes a call a millisecond. As in a router, those that are not exempt queue, and are refused in the end.
		const shards, capacity = 16, 1000 / (2*16 + 1)
		w := newTimedWorld(t, shards)
		var mu sync.Mutex
		free := time.Now()
		w.cluster.Intercept = func(call router.Call, apply func() router.Result) router.Result {
			mu.Lock()
			held := max(time.Until(free), 0)
			if call.Patience != router.Exempt && held > gatewayHold*3/4 {
				mu.Unlock()
				time.Sleep(gatewayHold * 3 / 4)
				return router.Result{Err: errRefused, Held: gatewayHold * 3 / 4}
			}
			free = time.Now().Add(held + time.Millisecond)
			mu.Unlock()
			if call.Patience == router.Exempt {
				held = 0
			}
			time.Sleep(held + time.Millisecond)
			r := apply()
			r.Held = held
			return r
		}
		tags := w.keysApart(shards)
		served, _ := w.offer(5*capacity, func(n int) Request {
			words := []string{"mset"}
			for _, tag := range tags {
				words = append(words, fmt.Sprintf("{%s}%d", tag, n), "v")
			}
			return one(words...)
		})
		if served < capacity*3/4 {
			t.Errorf("served %d a second, of a capacity of %d", served, capacity)
		}
	})
}

func TestAnOverloadOfTwoHotKeysIsServedNearCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// A transaction that has waited holds its first key for three calls.
		const callTime, capacity = 5 * time.Millisecond, 66
		w := newTimedWorld(t, 8)
		w.cluster.Intercept = func(_ router.Call, apply func() router.Result) router.Result {
			time.Sleep(callTime)
			return apply()
		}
		k := w.keysApart(3)
		served, longest := w.offer(3*capacity, func(n int) Request {
			return multi(fmt.Sprintf("incr {%s}%d", k[0], n), "decr "+k[1], "decr "+k[2])
		})
		if served < capacity/2 || longest > gatewayHold*3/4 {
			t.Errorf("served %d a second, of a capacity of %d, and one took %v", served, capacity, longest)
		}
	})
}

func TestImagesTogetherStayWithinTheirMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTimedWorld(t, 8)
		w.gate.memory = command.MaxComputedBytes
		k := w.keysApart(2)
		for _, key := range k {
			words := []string{"sadd", key}
			for i := range 1000 {
				words = append(words, fmt.Sprintf("%0500d", i))
			}
			w.value(one(words...))
		}
		var flying atomic.Int64
		var over atomic.Bool
		w.cluster.Intercept = func(call router.Call, apply func() router.Result) router.Result {
			if flying.Add(int64(len(call.Body))) > command.MaxComputedBytes {
				over.Store(true)
			}
			time.Sleep(time.Millisecond)
			flying.Add(-int64(len(call.Body)))
			return apply()
		}
		var group sync.WaitGroup
		for range 40 {
			group.Go(func() { w.want(one("sintercard", "2", k[0], k[1]), "1000") })
		}
		if group.Wait(); over.Load() {
			t.Error("the images took more than their memory")
		}
		w.atRest()
	})
}

func TestTransactionsThatWaitForADeadShardHoldUpNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTimedWorld(t, 8)
		k := w.keysApart(3)
		w.cluster.Intercept = func(call router.Call, apply func() router.Result) router.Result {
			if call.Shard != w.shardOf(k[0]) || wire.DecodeStep(call.Body).Kind != wire.Prepare {
				return apply()
			}
			if time.Sleep(router.SlowAfter); call.Slow != nil {
				call.Slow()
			}
			time.Sleep(gatewayHold - router.SlowAfter)
			return router.Result{Err: errRefused}
		}
		var group sync.WaitGroup
		for n := range firstWindow / 2 {
			group.Go(func() { w.pipeline(one(strings.Fields(fmt.Sprintf("mset {%s}%d v {%s}%d v", k[0], n, k[1], n))...)) })
		}
		synctest.Wait()
		began := time.Now()
		if w.want(one("mset", k[1], "v", k[2], "v"), `+"OK"`); time.Since(began) > router.SlowAfter {
			t.Errorf("it took %v", time.Since(began))
		}
		group.Wait()
		w.atRest()
	})
}
