package txn

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
)

func TestRowsThatTakeSeveralLapsAreAllSeen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 4)
		k := w.keysApart(3)
		w.load("sadd", k[0], 3000, 100)
		w.load("sadd", k[1], 3000, 101)
		w.want(one("zunionstore", k[2], "2", k[0], k[1]), "6000")
		const script = "local n = 0 for i = 1, 50 do n = n + redis.call('srem', KEYS[1], redis.call('zrange', KEYS[2], -9 * i, -9 * i)[1]) end return n"
		w.want(one("eval", script, "2", k[0], k[2]), "50")
		w.checkTotals()
	})
}

func TestALoopOverManyUndeclaredKeysTakesFewRounds(t *testing.T) {
	const script = `local ids = redis.call('zrange', KEYS[1], 0, -1)
		for _, id in ipairs(ids) do
			if redis.call('exists', id .. ':lock') == 0 and (redis.call('hget', id, 'ended') or '0') < '9' then
				redis.call('zrem', KEYS[1], id)
				redis.call('del', id)
				redis.call('del', id .. ':logs')
			end
		end
		return #ids`
	for _, jobs := range []int{1000, 5000} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 64)
			for i := range jobs {
				w.want(one("hset", fmt.Sprint(i), "ended", "1"), "1")
				w.want(one("zadd", "done", fmt.Sprint(i), fmt.Sprint(i)), "1")
			}
			w.fault = func(router.Call, *wire.Step) (bool, error) { time.Sleep(time.Millisecond); return false, nil }
			began := time.Now()
			w.want(one("eval", script, "1", "done"), fmt.Sprint(jobs))
			if rounds := time.Since(began).Milliseconds(); rounds > 25 {
				t.Errorf("%d jobs took %d rounds", jobs, rounds)
			}
			if keys := w.checkTotals(); keys != 0 {
				t.Errorf("%d keys are left", keys)
			}
		})
	}
}

// So BullMQ promotes the jobs that are due. Together they are larger than an image, but it reads little of each.
func TestALoopReadsAFieldOfManyLargeHashes(t *testing.T) {
	const script = `local ids = redis.call('zrange', KEYS[1], 0, -1)
		redis.call('zrem', KEYS[1], unpack(ids))
		for _, id in ipairs(ids) do
			if not redis.call('hget', id, 'priority') then redis.call('lpush', KEYS[2], id) end
			redis.call('hset', id, 'delay', 0)
		end
		return redis.call('llen', KEYS[2])`
	for _, c := range []struct{ shards, bytes int }{{64, 14_000}, {256, 40_000}} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, c.shards)
			for i := range 1000 {
				w.want(one("hset", fmt.Sprint("bull:receipts:", i), "data", strings.Repeat("x", c.bytes), "delay", "500"), "2")
				w.want(one("zadd", "delayed", fmt.Sprint(i), fmt.Sprint("bull:receipts:", i)), "1")
			}
			w.want(one("hset", "bull:receipts:700", "priority", "1"), "1")
			w.fault = func(router.Call, *wire.Step) (bool, error) { time.Sleep(time.Millisecond); return false, nil }
			began := time.Now()
			w.want(one("eval", script, "2", "delayed", "wait"), "999")
			if rounds := time.Since(began).Milliseconds(); rounds > 25 {
				t.Errorf("it took %d rounds on %d shards", rounds, c.shards)
			}
			w.want(one("hincrby", "bull:receipts:999", "delay", "1"), "1")
			w.checkTotals()
		})
	}
}
