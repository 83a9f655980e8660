package txn

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
)

// The first shard takes part in both trains, and confirms only the first.
func TestAnUnconfirmedTrainLeavesEarlierRoundsTheirReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTimedWorld(t, 64)
		k := w.keysApart(3)
		w.fault = func(call router.Call, step *wire.Step) (bool, error) {
			if step != nil && step.Kind == wire.Show && w.cluster.ShardOf(call) == w.shardOf(k[0]) && step.Home == w.shardOf(k[2]) {
				return false, errRefused
			}
			return false, nil
		}
		got := w.pipeline(one("mset", k[1], "1", k[0], "1"), one("incr", k[1]), one("mset", k[2], "2", k[0], "2"))
		if string(got[0].Reply) != "+OK\r\n" || string(got[1].Reply) != ":2\r\n" {
			t.Errorf("the earlier rounds got %q, %v and %q, %v", got[0].Reply, got[0].Err, got[1].Reply, got[1].Err)
		}
		if !errors.Is(got[2].Err, router.ErrUnknown) {
			t.Errorf("the unconfirmed train got %q, %v", got[2].Reply, got[2].Err)
		}
		w.atRest()
	})
}
