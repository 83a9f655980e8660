package txn

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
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

// atRest checks that the shards and the coordinator are left with nothing.
func (w *world) atRest() {
	time.Sleep(time.Minute)
	w.settled()
	for _, mu := range []*sync.Mutex{&w.mu, &w.yard.mu, &w.room.mu} {
		mu.Lock()
		defer mu.Unlock()
	}
	if y := &w.yard; len(y.last)+len(y.forming)+len(y.ready)+y.visits+y.waiting+len(w.ends.byShard) != 0 {
		w.Errorf("the yard is left as %+v, and the ends as %+v", y, &w.ends)
	}
	if w.room.used != 0 || len(w.room.waiting) != 0 {
		w.Errorf("the room is left as %+v", &w.room)
	}
}

func TestAnOverloadOfWideTransactionsIsServedNearCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The cell takes a call a millisecond. As in a router, a batch waits once, and is refused whole if that would take too long.
		const shards, capacity = 16, 1000 / (2*16 + 1)
		w := newTimedWorld(t, shards)
		var mu sync.Mutex
		free, turns := time.Now(), map[*router.Batch]time.Time{}
		w.cluster.HasWindow = true
		w.cluster.Intercept = func(call router.Call, apply func() router.Result) router.Result {
			mu.Lock()
			wait := max(time.Until(free), 0)
			turn, known := turns[call.Batch]
			if !known && call.Batch != nil && wait <= gatewayHold/2 {
				turn = time.Now().Add(wait)
			}
			turns[call.Batch] = turn
			if call.Batch != nil && turn.IsZero() {
				mu.Unlock()
				time.Sleep(gatewayHold / 2)
				return router.Result{Err: router.ErrOverloaded}
			}
			free = time.Now().Add(wait + time.Millisecond)
			mu.Unlock()
			time.Sleep(time.Until(turn))
			commandtest.Admit(call)
			time.Sleep(time.Millisecond)
			return apply()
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
		w.room.size = command.MaxComputedBytes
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
			if w.cluster.ShardOf(call) != w.shardOf(k[0]) || call.Patience == router.Exempt {
				return apply()
			}
			if time.Sleep(router.SlowAfter); call.Slow != nil {
				call.Slow()
			}
			time.Sleep(gatewayHold - router.SlowAfter)
			return router.Result{Err: errRefused}
		}
		var group sync.WaitGroup
		for n := range 1024 {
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

// The images of the steady load fit the room together, so nothing keeps the line once the room is free again.
func TestTheLineForMemoryEmptiesOnceItsCauseHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clients, valueBytes = 20, 20_000
		w := newTimedWorld(t, 8)
		w.room.size = clients * valueBytes * 5 / 4
		k := w.keysApart(2)
		w.value(one("set", k[0], strings.Repeat("x", valueBytes)))
		w.cluster.Intercept = func(_ router.Call, apply func() router.Result) router.Result {
			time.Sleep(5 * time.Millisecond)
			return apply()
		}
		var (
			group  sync.WaitGroup
			served atomic.Int64
			stop   atomic.Bool
		)
		for i := range clients {
			group.Go(func() {
				time.Sleep(time.Duration(i) * time.Millisecond)
				for !stop.Load() {
					if w.pipeline(one("eval_ro", "return #redis.call('get', KEYS[1]) + redis.call('exists', KEYS[2])", "2", k[0], k[1]))[0].Err == nil {
						served.Add(1)
					}
				}
			})
		}
		rate := func() int64 {
			time.Sleep(200 * time.Millisecond)
			served.Store(0)
			time.Sleep(200 * time.Millisecond)
			return served.Load()
		}
		before := rate()
		large := &roomShare{bytes: w.room.size}
		w.room.mu.Lock()
		w.room.give(large)
		w.room.mu.Unlock()
		time.Sleep(50 * time.Millisecond)
		if w.room.waiters.Load() == 0 {
			t.Error("none waits for a full room")
		}
		w.room.leave(large)
		w.admitWaiting()
		if after := rate(); after < before*9/10 || w.room.waiters.Load() > 0 {
			t.Errorf("%d were served before and %d after, and %d still wait", before, after, w.room.waiters.Load())
		}
		stop.Store(true)
		group.Wait()
		w.atRest()
	})
}

func TestAnImageWithRoomGrowsAheadOfThoseThatWait(t *testing.T) {
	g := &imageRoom{size: 100}
	begun, waiting := &roomShare{}, &job{memory: &roomShare{bytes: 100}}
	if !g.grow(begun, 10) || g.enter(waiting, time.Second) {
		t.Fatal("the room is not the first's alone")
	}
	if g.grow(&roomShare{}, 10) {
		t.Error("a newcomer passed the line")
	}
	if !g.grow(begun, 20) {
		t.Error("one that had begun must start over, though there is room")
	}
}

// A call costs the cell the same whatever it carries, so its capacity is in how many commands share one.
func TestABacklogOfPipelinesSharesItsCallsAndIsServedInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clients, rounds, depth, keys = 400, 3, 16, 100_000
		w := newTimedWorld(t, 256)
		var mu sync.Mutex
		free, calls := time.Now(), 0
		w.cluster.Intercept = func(_ router.Call, apply func() router.Result) router.Result {
			mu.Lock()
			calls++
			wait := max(time.Until(free), 0) + 100*time.Microsecond
			free = time.Now().Add(wait)
			mu.Unlock()
			time.Sleep(wait)
			return apply()
		}
		var group sync.WaitGroup
		for client := range clients {
			group.Go(func() {
				random := rand.New(rand.NewPCG(1, uint64(client)))
				for range rounds {
					var requests []Request
					for range depth {
						requests = append(requests, one("set", fmt.Sprint("k", random.IntN(keys)), "v"))
					}
					if err := w.pipeline(requests...)[0].Err; err != nil {
						t.Error(err)
					}
				}
			})
		}
		group.Wait()
		w.atRest()
		if commands := clients * rounds * depth; calls > commands/2 {
			t.Errorf("%d commands took %d calls", commands, calls)
		}
		t.Log(calls)
	})
}
