package txn

import (
	"bytes"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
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
			far, began := w.cluster.Spec().ShardOf(cluster.Hash([]byte(keys[1]))), time.Now()
			w.fault = func(call router.Call, _ *wire.Step) (lands bool, err error) {
				if call.Shard == far {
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
