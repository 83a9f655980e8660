package txn

import (
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
)

// stamp runs a script that reads some keys, writes its TIME to the first, and returns that.
func (w *world) stamp(keys ...string) int {
	const script = "local t = redis.call('TIME') t = string.format('%d%06d', t[1], t[2]) redis.call('MGET', unpack(KEYS)) redis.call('SET', KEYS[1], t) return t"
	reply := w.value(one(append([]string{"eval", script, strconv.Itoa(len(keys))}, keys...)...))
	told, _ := strconv.Atoi(string(reply.Text))
	return told
}

// beside returns another key of a key's tag.
func beside(key string, n int) string { return fmt.Sprintf("{%s}%d", key, n) }

func TestTimeRisesInAShardThatAScriptHasOnlyRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 8)
		k := w.keysApart(2)
		w.cluster.Shard(w.shardOf(k[0])).Skew = 5 * time.Millisecond
		first := w.stamp(k[0], k[1])
		second := w.stamp(beside(k[1], 1))
		if second <= first {
			t.Errorf("TIME went from %d to %d", first, second)
		}
		w.settled()
	})
}

// The reader comes between the other script's fetch and its prepare, and sees the key as it was.
func TestAScriptAcrossShardsIsLaterThanOneThatReadItsKeyFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 8)
		k := w.keysApart(2)
		var delayed atomic.Bool
		w.fault = func(call router.Call, step *wire.Step) (bool, error) {
			if step != nil && step.Kind == wire.Try && w.cluster.ShardOf(call) == w.shardOf(k[0]) && !delayed.Swap(true) {
				time.Sleep(20 * time.Millisecond)
			}
			return false, nil
		}
		writer := make(chan int)
		go func() { writer <- w.stamp(k[0], k[1]) }()
		time.Sleep(10 * time.Millisecond)
		options := w.options
		options.Session++
		other := &world{T: t, cluster: w.cluster, Coordinator: New(w.cluster, options)}
		reader := other.stamp(beside(k[0], 1), k[0])
		other.want(one("exists", k[0]), "0")
		if written := <-writer; written <= reader {
			t.Errorf("the key was absent at %d, and written at %d", reader, written)
		}
		w.settled()
	})
}

// No two scripts share a key, and all use the first shard, whose clock is the slowest. A millisecond has hundreds of them.
func TestScriptsOfAShardNeverShareATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 8)
		k := w.keysApart(4)
		for _, key := range k[1:] {
			w.cluster.Shard(w.shardOf(key)).Skew = time.Millisecond
		}
		w.fault = func(router.Call, *wire.Step) (bool, error) {
			time.Sleep(50 * time.Microsecond)
			return false, nil
		}
		var given sync.Map
		var clients sync.WaitGroup
		for client := range 32 {
			keys := []string{beside(k[0], client)}
			if other := client % len(k); other > 0 {
				keys = append(keys, beside(k[other], client))
			}
			clients.Go(func() {
				for range 20 {
					told := w.stamp(keys...)
					if other, repeated := given.Swap(told, client); repeated {
						t.Errorf("clients %d and %d were both told %d", other, client, told)
					}
				}
			})
		}
		clients.Wait()
		w.settled()
	})
}
