package txn

import (
	"errors"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
)

// Each round takes nearly all of the least patience, and its last shard twice as long.
func TestASlowClusterGetsNoMoreAttempts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTimedWorld(t, 8)
		k := w.keysApart(3)
		var tries atomic.Int64
		w.fault = func(_ router.Call, step *wire.Step) (bool, error) {
			if time.Sleep(200 * time.Millisecond); step != nil && step.Kind == wire.Try && tries.Add(1)%3 == 0 {
				time.Sleep(400 * time.Millisecond)
			}
			return false, nil
		}
		set := one("mset", k[0], "v", k[1], "v", k[2], "v")
		for range 10 {
			w.pipeline(set)
		}
		time.Sleep(time.Minute)
		tries.Store(0)
		for range 10 {
			w.value(set)
		}
		if tries.Load() != 30 {
			t.Errorf("ten trains took %d tries", tries.Load())
		}
		w.atRest()
	})
}

// A script's key changes under its first attempt, whose other tries are slow to be answered. The second has company, and locks a chain of keys, one round for each.
func TestASecondAttemptMeetsNoLockOfTheFirstAndMayTakeManyRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTimedWorld(t, 64)
		k := w.keysApart(12)
		for i := 1; i < len(k)-1; i++ {
			w.value(one("set", k[i], k[i+1]))
		}
		var changed atomic.Bool
		w.cluster.Intercept = func(call router.Call, apply func() router.Result) router.Result {
			step := wire.DecodeStep(call.Body)
			tries := step != nil && step.Kind == wire.Try
			if tries && step.Shards != nil && !changed.Swap(true) {
				other := &world{T: t, Coordinator: New(w.cluster, w.options)}
				other.value(one("incr", k[0]))
				go w.value(multi("get "+k[0], "persist "+k[1]))
			}
			r := apply()
			if time.Sleep(50 * time.Millisecond); tries && step.Shards == nil {
				time.Sleep(100 * time.Millisecond)
			}
			return r
		}
		const chase = "local key = redis.call('get', KEYS[1]) and KEYS[2] while key do key = redis.call('get', key) end return redis.call('incr', KEYS[1])"
		w.want(one("eval", chase, "2", k[0], k[1]), "2")
		if counts := w.Counts(); counts.Conflicts != 1 || counts.Aborted != 0 {
			t.Errorf("%+v", counts)
		}
		w.atRest()
	})
}

// A gateway dies once it has sent its tries, and one shard goes away with its try or without. The others have heard the same
// either way, and yet their keys end differently. So no rule could free those sooner. Keys outside the train do not wait.
func TestOnlyTheShardThatIsAwayKnowsHowADeadGatewaysTrainEnded(t *testing.T) {
	for landed := range 2 {
		synctest.Test(t, func(t *testing.T) {
			w := newTimedWorld(t, 8)
			k, back := w.keysApart(2), make(chan struct{})
			w.cluster.Intercept = func(call router.Call, apply func() router.Result) router.Result {
				switch step := wire.DecodeStep(call.Body); {
				case step == nil, step.Kind == wire.Try && (step.Shards != nil || landed == 1):
					return apply()
				default:
					<-back
					return router.Result{Err: errLost}
				}
			}
			result := make(chan Result, 1)
			go func() { result <- w.pipeline(one("mset", k[0], "v", k[1], "v"))[0] }()
			synctest.Wait()
			other, began := &world{T: t, Coordinator: New(w.cluster, w.options)}, time.Now()
			if other.want(one("incr", "{"+k[0]+"}beside"), "1"); time.Since(began) > 0 {
				t.Error("a key outside the train has waited")
			}
			if len(result) != 0 {
				t.Errorf("with %d of the away shard's tries saved, the client has %d answers", landed, len(result))
			}
			other.want(one("exists", k[0]), strconv.Itoa(landed))
			close(back)
			if err := (<-result).Err; err != nil && !errors.Is(err, router.ErrUnknown) {
				t.Error(err)
			}
			w.atRest()
		})
	}
}
