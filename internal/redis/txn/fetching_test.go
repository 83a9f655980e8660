package txn

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

// load adds n members of some bytes to a collection, each behind its number if the command takes pairs.
func (w *world) load(name, key string, n, size int) {
	for first := 0; first < n; first += 500 {
		words := []string{name, key}
		for i := first; i < min(first+500, n); i++ {
			if name == "zadd" || name == "hset" {
				words = append(words, strconv.Itoa(i))
			}
			words = append(words, fmt.Sprintf("%0*d", size, i))
		}
		w.value(one(words...))
	}
}

// within runs a script, and checks its reply, its calls and the bytes that they move.
func (w *world) within(calls, moved int64, want, script string, keys ...string) {
	w.Helper()
	w.settled()
	w.calls.Store(0)
	w.moved.Store(0)
	w.want(one(append([]string{"eval", script, strconv.Itoa(len(keys))}, keys...)...), want)
	if w.calls.Load() > calls || w.moved.Load() > moved {
		w.Errorf("%s: %d calls have moved %d bytes", script, w.calls.Load(), w.moved.Load())
	}
}

func TestAScanPassesTheRowsThatWereLookedUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 4)
		keys := w.keysApart(2)
		w.load("hset", keys[0], 6000, 10)
		w.within(30, 4<<20, "12000", "for i = 1, 140 do redis.call('hexists', KEYS[1], i) end return #redis.call('hgetall', KEYS[1])", keys...)
	})
}

func TestRowsThatAreFetchedTwiceCountOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 4)
		keys := w.keysApart(2)
		w.load("hset", keys[0], 100, 100_000)
		w.within(100, 1<<30, "100", "for i = 1, 70 do redis.call('hexists', KEYS[1], i) end return #redis.call('hvals', KEYS[1])", keys...)
	})
}

func TestManyPopsAndDrawsOfALargeCollectionTakeFewRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 4)
		keys := w.keysApart(3)
		w.load("rpush", keys[0], 15_000, 1000)
		w.load("zadd", keys[1], 15_000, 400)
		const sum = "local n = 0 for i = 1, %d do n = n + %s end return n"
		w.within(60, 16<<20, "11175", fmt.Sprintf(sum, 150, "redis.call('lmove', KEYS[1], KEYS[3], 'left', 'right')"), keys...)
		w.within(80, 64<<20, "14499500", fmt.Sprintf(sum, 1000, "redis.call('rpop', KEYS[1])"), keys...)
		w.within(100, 32<<20, "11175", fmt.Sprintf(sum, 150, "redis.call('zpopmin', KEYS[2])[1]"), keys...)
		w.within(60, 32<<20, "200", "local n, seen = 0, {} for _, m in ipairs(redis.call('zrandmember', KEYS[2], 200)) do "+
			"if not seen[m] and #m == 400 and m + 0 >= 150 then seen[m], n = true, n + 1 end end return n", keys...)
		w.checkTotals()
	})
}

func TestADrawFromALargeSetOrHashTakesFewRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 4)
		keys := w.keysApart(2)
		w.load("sadd", keys[0], 40_000, 400)
		w.load("hset", keys[1], 40_000, 400)
		const distinct = "local n, seen = 0, {} for _, m in ipairs(redis.call(%s)) do " +
			"if not seen[m] and m + 0 < 40000 then seen[m], n = true, n + 1 end end return n"
		for _, draw := range []string{"'srandmember', KEYS[1], 300", "'hrandfield', KEYS[2], 300", "'spop', KEYS[1], 300"} {
			w.within(30, 8<<20, "300", fmt.Sprintf(distinct, draw), keys...)
		}
		w.within(100, 128<<20, "39500", "for i = 1, 200 do redis.call('spop', KEYS[1]) end return redis.call('scard', KEYS[1])", keys...)
		w.checkTotals()
	})
}

func TestAStepOnEachOfManyCollectionsTakesFewRounds(t *testing.T) {
	for _, c := range []struct {
		fill          string
		keys, members int
		step, want    string
	}{
		{"zadd", 40, 5000, "redis.call('zpopmin', k)[2] + 1", "40"},
		{"zadd", 200, 800, "redis.call('zadd', k, 9999, 'new') + redis.call('zremrangebyrank', k, 0, 0)", "400"},
		{"rpush", 200, 1000, "redis.call('lpush', k, 'new') + #redis.call('ltrim', k, 0, 999).ok", "200600"},
	} {
		play := func(t *testing.T) {
			w, keys := newWorld(t, 4), make([]string, c.keys)
			for i := range keys {
				keys[i] = fmt.Sprint("queue:", i)
				w.load(c.fill, keys[i], c.members, 36)
			}
			w.within(100, 32<<20, c.want, "local n = 0 for _, k in ipairs(KEYS) do n = n + "+c.step+" end return n", keys...)
			w.checkTotals()
		}
		t.Run(fmt.Sprint(c.fill, c.keys), func(t *testing.T) { synctest.Test(t, play) })
	}
}

func TestSeveralPassesOverManyCollectionsTakeFewRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, keys := newWorld(t, 4), make([]string, 100)
		for i := range keys {
			keys[i] = fmt.Sprint("board:", i)
			w.load("zadd", keys[i], 500, 26)
		}
		w.within(100, 64<<20, "202500", "local n = 0 for i = 1, 9 do for _, k in ipairs(KEYS) do n = n + redis.call('zrange', k, 45 * i, 45 * i)[1] end end return n", keys...)
	})
}

func TestALoopThatEndsEarlyHasRoomBesideTheGuess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, keys := newWorld(t, 4), make([]string, 100)
		for i := range keys {
			keys[i] = fmt.Sprint("queue:", i)
			w.load("rpush", keys[i], 3, 200_000)
		}
		w.within(100, 128<<20, "1600000", "local n = 0 for i = 1, 8 do n = n + #redis.call('lindex', KEYS[i], 0) end return n", keys...)
	})
}

func TestOnlyUndeclaredKeysCountTowardTheLimitOfFetches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 4)
		keys := w.keysApart(2)
		w.load("hset", keys[0], 13_000, 1000)
		w.within(400, 32<<20, "150", "local at = 0 for i = 1, 150 do at = redis.call('hget', KEYS[1], at) + 1 end return at", keys...)
	})
}

func TestScatteredStepsFetchACollectionWholeIfItJustFits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 4)
		keys := w.keysApart(2)
		w.load("rpush", keys[0], 11_500, 1000)
		w.within(140, 128<<20, "1", "for i = 1, 300 do redis.call('lindex', KEYS[1], i * 7919 % 11500) end return 1", keys...)
	})
}

func TestOnePopFetchesLittleOfADeepOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 4)
		keys := w.keysApart(2)
		w.load("zadd", keys[0], 8000, 308)
		for i := range 20 {
			w.within(50, 256<<10, strconv.Itoa(i+1), "return redis.call('lpush', KEYS[2], redis.call('zpopmin', KEYS[1])[1])", keys...)
		}
		w.value(one("del", keys[1]))
		w.load("sadd", keys[1], 20_000, 100)
		w.within(50, 256<<10, "1", "return redis.call('sadd', KEYS[2], redis.call('zpopmin', KEYS[1])[1])", keys...)
	})
}

func TestALargeImageIsNotSentAgainForEachRowOfASmallerGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 4)
		keys := w.keysApart(2)
		w.load("zadd", keys[0], 7000, 300)
		w.within(40, 32<<20, "24496500", "local n = 0 for _, m in ipairs(redis.call('zrange', KEYS[1], 0, -1)) do n = n + redis.call('zscore', KEYS[1], m) end return n", keys...)
	})
}

func TestDeepOrdersAnswerAcrossShardsAsInOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		many, single, random := newWorld(t, 4), newWorld(t, 1), rand.New(rand.NewPCG(1, 2))
		keys := many.keysApart(3)
		for _, w := range []*world{many, single} {
			w.load("rpush", keys[0], 5000, 700)
			w.load("zadd", keys[1], 5000, 300)
			w.load("hset", keys[2], 5000, 20)
		}
		steps := []string{
			"'lpop', KEYS[1]", "'lmove', KEYS[1], KEYS[1], 'right', 'left'", "'lindex', KEYS[1], at", "'lrange', KEYS[1], at, at + 3",
			"'zpopmin', KEYS[2]", "'zpopmax', KEYS[2]", "'zadd', KEYS[2], at, string.rep('x', 300) .. at", "'zremrangebyrank', KEYS[2], at, at + 1",
			"'hdel', KEYS[3], at", "'hset', KEYS[3], at, i",
		}
		for range 40 {
			script := "local out = {} "
			for range 2 {
				script += fmt.Sprintf("for i = 1, %d do local at = (i * %d) %% 4000 out[#out + 1] = redis.call(%s) end ",
					1+random.IntN(60), 1+random.IntN(2)*random.IntN(4000), steps[random.IntN(len(steps))])
			}
			r := one(append([]string{"eval", script + "return {out, #redis.call('hkeys', KEYS[3])}", "3"}, keys...)...)
			many.want(r, single.value(r).String())
		}
		r := multi("lrange "+keys[0]+" 0 -1", "zrange "+keys[1]+" 0 -1 withscores")
		many.want(r, single.value(r).String())
		many.checkTotals()
	})
}

func TestScatteredStepsInLargeCollectionsTakeFewRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 4)
		keys := w.keysApart(2)
		w.load("zadd", keys[0], 15_000, 400)
		const loop = "for i = 1, 200 do local at = i * 7919 %% 15000 %s end return 1"
		w.within(6, 64<<10, "1", fmt.Sprintf(loop, "redis.call('zrange', KEYS[1], at, at)"), keys...)
		w.load("zadd", keys[1], 15_000, 400)
		w.within(30, 16<<20, "1", fmt.Sprintf(loop, "redis.call('zadd', KEYS[1], at, i) redis.call('zadd', KEYS[2], at, i)"), keys...)
		w.checkTotals()
	})
}

func TestAChainThroughTwoCollectionsTakesFewRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 4)
		keys := w.keysApart(2)
		w.load("hset", keys[0], 5000, 100)
		w.load("hset", keys[1], 5000, 100)
		w.within(30, 4<<20, "2000", "local at = 0 for i = 1, 2000 do at = redis.call('hget', KEYS[1 + i % 2], at) + 1 end return at", keys...)
	})
}

// homeless holds a transaction's prepare at the home, and lets the others pass once that has been called slow.
type homeless struct {
	Backend
	slow chan struct{}
	held chan router.Call
}

func (b *homeless) Submit(calls ...router.Call) {
	commandtest.Admit(calls...)
	for _, call := range calls {
		if step := wire.DecodeStep(call.Body); step != nil && step.Kind == wire.Try && step.Home == b.Map().ShardOf(call.To.First) {
			b.held <- call
		} else {
			go func() { <-b.slow; b.Backend.Submit(call) }()
		}
	}
}

func TestALockThatIsGrantedAfterTheHomeHasStalledIsReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 4)
		b := &homeless{w.cluster, make(chan struct{}), make(chan router.Call, 1)}
		var err error
		New(b, w.options).NewStream().Run([]Request{one(strings.Fields("mset " + strings.Join(w.keysApart(2), " x ") + " x")...)}, func(r []Result) { err = r[0].Err })
		home := <-b.held
		time.Sleep(router.SlowAfter)
		close(b.slow)
		if time.Sleep(leastPatience * 3 / 4); w.cluster.Open() > 0 {
			t.Error("the other shard is still locked")
		}
		home.Done(router.Result{Err: router.ErrNotApplied})
		if synctest.Wait(); err == nil {
			t.Error("the request has not failed")
		}
	})
}

func TestReadsOfManySmallCollectionsTakeFewRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 4)
		var sets, hashes []string
		for i := range 100 {
			sets = append(sets, fmt.Sprint("s", i))
			w.load("sadd", sets[i], 1000, 20)
		}
		for i := range 30 {
			hashes = append(hashes, fmt.Sprint("h", i))
			w.load("hset", hashes[i], 1500, 40)
		}
		w.within(70, 24<<20, "1000", "return #redis.call('sinter', unpack(KEYS))", sets...)
		w.within(70, 24<<20, "90000", "local n = 0 for _, k in ipairs(KEYS) do n = n + #redis.call('hgetall', k) end return n", hashes...)
	})
}

func TestNoGuessTakesAScriptPastItsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 4)
		var queues []string
		for i := range 35 {
			if queues = append(queues, fmt.Sprint("q", i)); i >= 5 {
				w.load("rpush", queues[i], 1, 500_000)
			}
			w.load("rpush", queues[i], 4000, 100)
		}
		w.want(one(append([]string{"eval", "local n = 0 for i = 1, 5 do n = n + #redis.call('lindex', KEYS[i], 0) end return n", "35"}, queues...)...), "500")
	})
}

func TestNoGuessInOneShardTakesAScriptPastItsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 4)
		var queues []string
		for i := range 35 {
			if queues = append(queues, fmt.Sprint("q", i)); i >= 5 {
				queues[i] += "{shop}"
				w.load("rpush", queues[i], 1, 500_000)
			}
			w.load("rpush", queues[i], 4000, 100)
		}
		w.want(one(append([]string{"eval", "local n = 0 for i = 1, 5 do n = n + #redis.call('lindex', KEYS[i], 0) end return n", "35"}, queues...)...), "500")
	})
}

func TestSmallCollectionsThatComeWithTheirKeysTakeNoScriptPastItsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 128)
		var carts []string
		for i := range 1200 {
			carts = append(carts, fmt.Sprint("cart", i))
			w.load("hset", carts[i], 13, 1000)
		}
		w.want(one(append([]string{"eval", "local n = 0 for _, k in ipairs(KEYS) do n = n + redis.call('hstrlen', k, 7) end return n", "1200"}, carts...)...), "1200000")
		// One that reads them all is still refused for good, and does not time out.
		var sent atomic.Int64
		w.settled()
		time.Sleep(time.Second) // for the last one's calls that are still on their way
		w.fault = func(call router.Call, _ *wire.Step) (lands bool, err error) {
			sent.Add(int64(len(call.Body)))
			return false, nil
		}
		all := one(append([]string{"eval", "for _, k in ipairs(KEYS) do assert(#redis.call('hgetall', k) > 0) end", "1200"}, carts...)...)
		if err := w.value(all).Err(); !errors.Is(err, command.ErrComputedSize) || sent.Load() > 17*command.MaxComputedBytes {
			t.Errorf("after sending %d bytes it got %v", sent.Load(), err)
		}
	})
}

func TestLookupsInOneSetDoNotStarveTheScanOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 4)
		keys := w.keysApart(2)
		w.load("sadd", keys[0], 200_000, 36)
		w.load("sadd", keys[1], 20_000, 36)
		w.within(30, 64<<20, "20000", "return redis.call('sintercard', 2, KEYS[1], KEYS[2])", keys...)
		// Nor does the scan run so far ahead that its lookups overflow the image.
		w.load("sadd", keys[1], 100_000, 36)
		for _, limit := range []string{"10000", "25000"} {
			w.want(one("sintercard", "2", keys[0], keys[1], "limit", limit), limit)
		}
	})
}

func TestLookupsOfLongMembersTakeNoScriptPastItsLimit(t *testing.T) {
	const lookUp = "for _, m in ipairs(page[2]) do n = n + redis.call('sismember', KEYS[2], m) end"
	for count, script := range map[int]string{
		4000: "local n, page = 0, {0, redis.call('smembers', KEYS[1])} " + lookUp + " return n",
		5000: "local n, page = 0, {'0'} repeat page = redis.call('sscan', KEYS[1], page[1], 'count', 1000) " + lookUp + " until page[1] == '0' return n",
	} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 4)
			keys := w.keysApart(2)
			w.load("sadd", keys[0], count, 1000)
			w.load("sadd", keys[1], count, 1000)
			w.want(one("eval", script, "2", keys[0], keys[1]), strconv.Itoa(count))
		})
	}
}

func TestAnIntersectionThatFitsIsNotRefusedForItsLookups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 4)
		keys := w.keysApart(2)
		w.load("sadd", keys[0], 2000, 2000)
		w.load("sadd", keys[1], 3500, 2000)
		w.want(one("sintercard", "2", keys[0], keys[1]), "2000")
	})
}

func TestLookupsOfAbsentMembersFetchNoLargerSetWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 4)
		keys := w.keysApart(3)
		w.load("sadd", keys[0], 1000, 1999)
		w.load("sadd", keys[1], 2800, 2000)
		w.load("sadd", keys[2], 2600, 2000)
		const script = "for _, m in ipairs(redis.call('smembers', KEYS[1])) do redis.call('sismember', KEYS[2], m) end return #redis.call('smembers', KEYS[3])"
		w.want(one("eval", script, "3", keys[0], keys[1], keys[2]), "2600")
	})
}
