package txn

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

func TestAScriptIsServedWhileOtherFieldsExpire(t *testing.T) {
	for _, timeIsLogged := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 4)
			keys := w.keysApart(2)
			w.value(one("hset", keys[0], "live", "yes"))
			for i := range 1000 {
				w.value(one("hsetex", keys[0], "px", strconv.Itoa(i+1), "fields", "1", strconv.Itoa(i), "x"))
			}
			far, began := w.cluster.Map().ShardOf(cluster.Hash([]byte(keys[1]))), time.Now()
			w.fault = func(call router.Call, _ *wire.Step) (lands bool, err error) {
				if w.cluster.ShardOf(call) == far {
					time.Sleep(3 * time.Millisecond)
				} else if !timeIsLogged && bytes.Contains(call.Body, []byte("_check")) {
					return false, &router.Error{Outcome: router.ErrNotApplied, Reason: "it cannot log its time"}
				}
				return false, nil
			}
			result := w.pipeline(one("eval", "redis.call('incr', KEYS[2]) return redis.call('hget', KEYS[1], 'live')", "2", keys[0], keys[1]))[0]
			if took := time.Since(began); (result.Err == nil) != timeIsLogged || took > 50*time.Millisecond {
				t.Errorf("if every shard logs the time (%t), it ends after %v with %v", timeIsLogged, took, result.Err)
			}
			w.settled()
			w.want(one("exists", keys[1]), map[bool]string{true: "1", false: "0"}[timeIsLogged])
		})
	}
}

func TestNoCommandFindsAWatchedKeyExpired(t *testing.T) {
	// The script's undeclared key has the cart's shard asked again, at a later time.
	for name, last := range map[string][]string{
		"a move":   {"lmove", "{far}", "{near}held", "left", "right"},
		"a script": {"eval", "return redis.call('get', KEYS[1] .. 'undeclared')", "2", "{near}", "{far}"},
	} {
		for _, lifetime := range [][]string{{"pexpire", "{near}cart", "5"}, {"hpexpire", "{near}cart", "5", "fields", "1", "tea"}} {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 4)
				keys := w.keysApart(2)
				placed := func(words ...string) Request {
					words = slices.Clone(words)
					for i := range words {
						words[i] = strings.NewReplacer("near", keys[0], "far", keys[1]).Replace(words[i])
					}
					return one(words...)
				}
				w.value(placed("rpush", "{far}", "slot"))
				w.value(placed("hset", "{near}cart", "tea", "1", "user", "7"))
				w.value(placed(lifetime...))
				r := placed("hincrby", "{near}cart", "tea", "1")
				r.Exec, r.Commands, r.Watches = true, append(r.Commands, placed(last...).Commands...), w.watch("{"+keys[0]+"}cart")
				far := w.cluster.Map().ShardOf(cluster.Hash([]byte(keys[1])))
				w.fault = func(call router.Call, _ *wire.Step) (lands bool, err error) {
					if w.cluster.ShardOf(call) == far {
						time.Sleep(10 * time.Millisecond)
					}
					return false, nil
				}
				if v := w.value(r); v.Kind != resp.Nil {
					t.Errorf("after %s, a transaction with %s replied %v", lifetime[0], name, v)
				}
				time.Sleep(time.Second) // for the calls that are still on their way
			})
		}
	}
}

func TestAScriptBringsBackNothingThatHasExpiredSinceItWasFetched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 4)
		keys := w.keysApart(2)
		w.value(multi("hset "+keys[0]+" stays 1 goes 1", "hpexpire "+keys[0]+" 5 fields 1 goes"))
		slow := make(chan struct{})
		w.fault = func(call router.Call, _ *wire.Step) (lands bool, err error) {
			if call.Write {
				<-slow
			}
			return false, nil
		}
		go func() {
			time.Sleep(10 * time.Millisecond)
			w.want(one("hexists", keys[0], "goes"), "0")
			close(slow)
		}()
		w.want(one("eval", "redis.call('incr', KEYS[2]) return redis.call('hpersist', KEYS[1], 'fields', 1, 'goes')[1]", "2", keys[0], keys[1]), "-2")
		time.Sleep(time.Second) // for the calls that are still on their way
	})
}

func TestNoLifetimeBeginsByATimeThatMayTrail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 4)
		keys := w.keysApart(2)
		for _, key := range keys {
			w.cluster.Shard(w.shardOf(key)).Trails = time.Hour
		}
		w.want(one("eval", "return redis.call('set', KEYS[1], 'v', 'ex', 60)", "2", keys[0], keys[1]), `+"OK"`)
		w.want(one("ttl", keys[0]), "60")
		time.Sleep(time.Second) // for the calls that are still on their way
	})
}
