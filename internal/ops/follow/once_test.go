package follow

import (
	"bytes"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
)

func TestAChangeWhoseAnswerWasLostAppliesOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, 1)
		r := b.start()
		var lost atomic.Bool
		b.shards.Intercept = func(call router.Call, apply func() router.Result) router.Result {
			result := apply()
			if bytes.Contains(call.Body, []byte("counter")) && !lost.Swap(true) {
				return router.Result{Err: router.ErrUnknown}
			}
			return result
		}
		must(t, b.play(r, "incr counter"))
		if !lost.Load() {
			t.Fatal("no answer was lost")
		}
		b.want("get counter", "$1 1")
	})
}

func TestAMovesSourceStaysUntilItsDestinationIsSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, 16)
		shardOf := func(name string) cluster.ShardID {
			return b.shards.ShardOf(router.Call{To: cluster.Point(cluster.Hash([]byte(name)))})
		}
		if shardOf("source") == shardOf("destination") {
			t.Fatal("both keys are in one shard")
		}
		r := b.start()
		must(t, b.play(r, "set source v"))
		release := make(chan struct{})
		b.shards.Intercept = func(call router.Call, apply func() router.Result) router.Result {
			if call.Write && b.shards.ShardOf(call) == shardOf("destination") {
				<-release
			}
			return apply()
		}
		played := make(chan error, 1)
		go func() { played <- b.play(r, "rename source destination") }()
		func() {
			defer close(release)
			time.Sleep(time.Second)
			b.want("exists source", ":1")
		}()
		must(t, <-played)
		b.want("exists source", ":0")
		b.want("get destination", "$1 v")
	})
}
