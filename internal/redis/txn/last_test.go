package txn

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
)

// A hot shard goes away with the last try or without it. The gateway and the other shard have heard the same either way, and yet
// the hot key has shown the transaction in one history and never will in the other. So no rule could free the other key sooner.
func TestOpenBugKeysStayLockedWhileATransactionsHotShardIsAway(t *testing.T) {
	for _, landed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 8)
			k := w.keysApart(2)
			hot := w.shardOf(k[1])
			w.crowded.keep(hot, time.Hour)
			w.fault = func(call router.Call, step *wire.Step) (bool, error) {
				if step == nil || step.Kind == wire.Enqueue || w.cluster.ShardOf(call) != hot {
					return false, nil
				}
				return landed && step.Kind == wire.Try, errLost
			}
			if err := w.pipeline(one("mset", k[0], "v", k[1], "v"))[0].Err; !errors.Is(err, router.ErrUnknown) {
				t.Errorf("the transaction ended with %v", err)
			}
			shown := w.value(one("exists", k[1])).Int == 1
			if shown != landed || !w.cluster.Locked() {
				t.Errorf("whether its last try landed is %t, whether the hot key shows it %t, and whether the other is locked %t", landed, shown, w.cluster.Locked())
			}
		})
	}
	t.Skip("expected to fail: the other key stays locked (journal/hot-key-goes-last.md)")
}
