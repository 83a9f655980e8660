package txn

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
)

func TestAWriteIsConfirmedOnlyOnceEachShardHasAppliedItsPart(t *testing.T) {
	for slow := range 2 {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 8)
			k := w.keysApart(2)
			var told atomic.Bool
			w.fault = func(call router.Call, step *wire.Step) (bool, error) {
				if step != nil && step.Kind != wire.Try && w.cluster.ShardOf(call) == w.shardOf(k[slow]) && !told.Load() {
					time.Sleep(2 * linger)
					told.Store(true)
				}
				return false, nil
			}
			if w.want(one("mset", k[0], "1", k[1], "1"), `+"OK"`); !told.Load() {
				t.Errorf("part %d was confirmed while it still depended on the other shard", slow)
			}
			w.settled()
		})
	}
}

func TestAPartThatCannotBeAppliedIsUnknownAndTheRestIsConfirmed(t *testing.T) {
	for away := range 2 {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 8)
			k := w.keysApart(2)
			w.fault = func(call router.Call, step *wire.Step) (bool, error) {
				if step != nil && step.Kind != wire.Try && w.cluster.ShardOf(call) == w.shardOf(k[away]) {
					return false, notApplied("the shard is away")
				}
				return false, nil
			}
			// It is too long for rounds, and so is a train.
			got := w.pipeline(slices.Repeat([]Request{one("set", k[0], "1"), one("set", k[1], "1")}, mostRounds)...)
			for pair := range slices.Chunk(got, 2) {
				if !errors.Is(pair[away].Err, router.ErrUnknown) || pair[1-away].Err != nil {
					t.Errorf("with part %d away: %v", away, got)
				}
			}
		})
	}
}

func TestAGatewayThatStoodStillDoesNotConfirmWhatItsShardsHaveDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 8)
		k := w.keysApart(2)
		var tries, stood atomic.Int64
		now, apply := w.options.Now, w.cluster.Intercept
		w.options.Now = func() cluster.Now {
			n := now()
			n.Mono += time.Duration(stood.Load())
			return n
		}
		w.cluster.Intercept = func(call router.Call, run func() router.Result) router.Result {
			r := apply(call, run)
			if step := wire.DecodeStep(call.Body); step != nil && step.Kind == wire.Try {
				dropped := make(chan struct{})
				drop := w.settlingCall(w.cluster.ShardOf(call), &wire.Step{Kind: wire.Release, ID: step.ID})
				drop.Done = func(router.Result) { close(dropped) }
				w.cluster.Submit(drop)
				if <-dropped; tries.Add(1) == 2 {
					stood.Store(int64(2 * w.options.Hold))
				}
			}
			return r
		}
		if got := w.pipeline(one("mset", k[0], "1", k[1], "1"))[0]; !errors.Is(got.Err, router.ErrUnknown) {
			t.Errorf("got %q, %v", got.Reply, got.Err)
		}
	})
}
