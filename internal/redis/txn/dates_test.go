package txn

import (
	"fmt"
	"strconv"
	"testing"
	"testing/synctest"
	"time"
)

// The running times of three cells are hours apart, and their dates agree. Nothing that a client sees tells of that.
func TestCommandsAcrossCellsGoByEachKeysOwnTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 3)
		keys := w.keysApart(3)
		w.cluster.Shard(w.shardOf(keys[1])).Lead, w.cluster.Shard(w.shardOf(keys[2])).Lead = 3*3600_000, -2*3600_000
		for i := range 6 {
			a, b := keys[i%3], keys[(i%3+1+i/3)%3]
			script := func(text string, args ...string) Request {
				return one(append([]string{"eval", text, "2", a, b}, args...)...)
			}
			at := strconv.FormatInt(time.Now().UnixMilli()+20_000, 10)
			w.want(script("redis.call('set', KEYS[1], 'a', 'px', 10000) redis.call('set', KEYS[2], 'b', 'pxat', ARGV[1]) return redis.call('time')[1]+0", at), fmt.Sprint(time.Now().Unix()))
			w.want(one("pttl", a), "10000")
			w.want(one("pexpiretime", b), at)
			w.want(script("return redis.call('pttl', KEYS[1]) + redis.call('pttl', KEYS[2]) + redis.call('exists', KEYS[1], KEYS[2])"), "30002")
			time.Sleep(10 * time.Second)
			w.want(script("return redis.call('exists', KEYS[1], KEYS[2])"), "1")
			w.want(one("rename", b, a), `+"OK"`)
			w.want(one("pexpiretime", a), at)

			w.want(one("hset", b, "f", "1", "g", "2"), "2")
			w.want(one("hpexpire", b, "5000", "fields", "1", "f"), "*[1]")
			w.want(one("pexpire", b, "7000"), "1")
			w.want(one("copy", b, a, "replace"), "1")
			w.want(one("hpttl", a, "fields", "2", "f", "g"), "*[5000 -1]")
			w.want(one("pttl", a), "7000")
			w.want(one("restore", a, "0", string(w.value(one("dump", b)).Text), "replace"), `+"OK"`)
			w.want(one("hpttl", a, "fields", "1", "f"), "*[5000]")

			// A date that is past is no "never", and the last one does not wrap round.
			w.want(one("set", a, "v", "pxat", "1"), `+"OK"`)
			w.want(one("set", b, "v", "pxat", "9223372036854775807"), `+"OK"`)
			w.want(one("del", a, b), "1")
		}
		w.settled()
	})
}

// One cell was founded by wrong clocks, so its running time differs and its lead does not.
func TestAScriptTakesNoOtherCellsTimeThoughTheirLeadsAgree(t *testing.T) {
	for wrong := range 2 {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 2)
			k := w.keysApart(2)
			w.cluster.Shard(w.shardOf(k[wrong])).Skew = time.Hour
			w.want(one("eval", "for _, k in ipairs(KEYS) do redis.call('set', k, 'x', 'px', 3000) end return 1", "2", k[0], k[1]), "1")
			w.want(one("pttl", k[0]), "3000")
			if w.want(one("pttl", k[1]), "3000"); !t.Failed() {
				w.want(one("eval", "return redis.call('exists', KEYS[1], KEYS[2])", "2", k[0], k[1]), "2")
			}
			w.settled()
		})
	}
}

// firstFall has scripts of several shards add their TIME to one list, and returns the place of the first that did not rise, or zero.
func firstFall(w *world, keys []string, list string) int64 {
	const push = "local t = redis.call('TIME') t = string.format('%d%06d', t[1], t[2]) redis.call('SET', KEYS[1], t) return redis.call('RPUSH', KEYS[2], t)"
	for i := range 24 {
		w.want(one("eval", push, "2", fmt.Sprintf("{%s}own", keys[i*i/3%len(keys)]), list), strconv.Itoa(i+1))
	}
	const fell = "local all = redis.call('LRANGE', KEYS[1], 0, -1) for i = 2, #all do if all[i] + 0 <= all[i-1] + 0 then return i end end return 0"
	return w.value(one("eval", fell, "1", list)).Int
}

func TestTimeRisesAmongScriptsOfCellsWhoseRunningTimesDiffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 8)
		k := w.keysApart(4)
		w.cluster.Shard(w.shardOf(k[1])).Lead, w.cluster.Shard(w.shardOf(k[2])).Lead = 3*3600_000, -2*3600_000
		for _, list := range k {
			if at := firstFall(w, k, list); at != 0 {
				t.Errorf("it did not rise at entry %d of %s", at, list)
			}
		}
		w.settled()
	})
}

func TestTermTimeFallsAmongScriptsOfCellsWhoseDatesDiffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 8)
		k := w.keysApart(2)
		w.cluster.Shard(w.shardOf(k[0])).Skew = time.Hour
		const seconds = "return tonumber(redis.call('TIME')[1])"
		first := w.value(one("eval", seconds, "1", k[0])).Int
		second := w.value(one("eval", seconds, "1", k[1])).Int
		if second >= first {
			t.Errorf("TIME went from %d to %d, so the scripts were not told the dates of their own cells", first, second)
		}
		w.settled()
	})
}
