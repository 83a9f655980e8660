package txn

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
)

// inFewCalls runs a test on two keys of different shards, each its own tag. Every call takes a millisecond, and a request may make 300.
func inFewCalls(t *testing.T, test func(w *world, a, b string)) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 4)
		w.options.Hold, w.options.WriteHold = 300*time.Millisecond, 300*time.Millisecond
		w.fault = func(router.Call, *wire.Step) (bool, error) {
			time.Sleep(time.Millisecond)
			return false, nil
		}
		keys := w.keysApart(2)
		test(w, "{"+keys[0]+"}", "{"+keys[1]+"}")
		time.Sleep(time.Second)
		w.checkTotals()
	})
}

func TestAScriptMayNameKeysByTimeOrChance(t *testing.T) {
	for _, name := range []string{"table.concat(redis.call('TIME'))", "math.random(2^30)"} {
		inFewCalls(t, func(w *world, a, b string) {
			place := "local order = KEYS[1] .. " + name + " redis.call('SET', order, 'placed') return redis.call('SADD', KEYS[2], order)"
			for range 3 {
				w.want(one("eval", place, "2", a, b), "1")
				w.want(one("eval", place, "2", "untagged", b), "1")
			}
		})
	}
}

func TestAScriptMayReadManyKeysThatItHasNotDeclared(t *testing.T) {
	const sum = "local n = 0 for i = ARGV[1], ARGV[2], ARGV[3] do n = n + redis.call('GET', KEYS[1] .. ARGV[4] .. i) end return n"
	inFewCalls(t, func(w *world, a, b string) {
		for i := range 2000 {
			w.want(one("mset", fmt.Sprint(a, "small", i), "1", fmt.Sprint(a, "large", i), "1."+strings.Repeat("0", 2000)), `+"OK"`)
		}
		w.want(one("eval", sum, "2", a, b, "0", "1999", "1", "small"), "2000")
		w.value(one("set", b, "which makes its shard the host"))
		w.want(one("eval_ro", sum, "2", a, b, "1999", "0", "-1", "small"), "2000")
		w.want(one("eval_ro", sum, "2", a, b, "0", "1999", "7", "large"), "286")
		w.options.Hold = time.Hour
		for i := range 300 {
			w.value(one("set", fmt.Sprint("link", i), strconv.Itoa(i+1)))
		}
		const chain = "local at = 0 for i = 1, ARGV[1] do at = redis.call('GET', 'link' .. at) end return at + 0"
		w.want(one("eval_ro", chain, "0", "128"), "128")
		if got := w.value(one("eval_ro", chain, "0", "300")).String(); !strings.Contains(got, "declare") {
			t.Errorf("with more keys in turn than the limit: %s", got)
		}
	})
}

func TestAScriptMayReadUndeclaredKeysOfTwoTagsOfAShardInTurn(t *testing.T) {
	const sum = "local n = 0 for i = 1, 300 do n = n + redis.call('GET', KEYS[1] .. i) + redis.call('GET', KEYS[2] .. i) end return n"
	inFewCalls(t, func(w *world, a, b string) {
		beside := b
		for i := 0; w.shardOf(beside) != w.shardOf(a); i++ {
			beside = fmt.Sprint("{beside", i, "}")
		}
		for i := 1; i <= 300; i++ {
			w.want(one("mset", fmt.Sprint(a, i), "1", fmt.Sprint(beside, i), "1"), `+"OK"`)
		}
		w.want(one("eval", sum, "3", a, beside, b), "600")
	})
}

func TestTimeRisesOnAKeyWhicheverShardIsTheHome(t *testing.T) {
	const stamp = "local t = redis.call('TIME') redis.call('SET', KEYS[#KEYS], 1) return t[1] .. string.format('%06d', t[2])"
	synctest.Test(t, func(t *testing.T) { // in which the millisecond never ends
		w, last := newWorld(t, 4), 0
		keys := w.keysApart(2)
		for _, turn := range "aaaaxbbbbbbbbxbaaaaaaaaaaaaxb" {
			words := map[rune][]string{'a': {"1", keys[0]}, 'b': {"1", keys[1]}, 'x': {"2", keys[0], keys[1]}}[turn]
			now, _ := strconv.Atoi(string(w.value(one(append([]string{"eval", stamp}, words...)...)).Text))
			if turn == 'a' {
				continue
			} else if now <= last {
				t.Errorf("%d came after %d", now, last)
			}
			last = now
		}
		synctest.Wait()
	})
}

// The scripts also name a key after the time, so each new time brings them to another.
func TestTimeRisesOnAKeyThatNoScriptDeclares(t *testing.T) {
	const push = "local t = redis.call('TIME') t = string.format('%d%06d', t[1], t[2]) redis.call('SET', t, 1) return redis.call('RPUSH', 'times', t)"
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 8)
		for i := range 40 {
			w.want(one("eval", push, "1", fmt.Sprint("own", i)), strconv.Itoa(i+1))
		}
		const fell = "local all = redis.call('LRANGE', KEYS[1], 0, -1) for i = 2, #all do if all[i] + 0 <= all[i-1] + 0 then return i end end return 0"
		w.want(one("eval", fell, "1", "times"), "0")
		time.Sleep(time.Second)
	})
}
