package txn

import (
	"bytes"
	"sync/atomic"
	"testing"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
)

func TestAReadThatMeetsAWriteTriesAgainWithoutLocks(t *testing.T) {
	w := newWorld(t, 8)
	k := w.keysApart(2)
	var checks atomic.Int64
	w.fault = func(call router.Call, _ *wire.Step) (bool, error) {
		if w.cluster.ShardOf(call) == w.shardOf(k[0]) && bytes.Contains(call.Body, []byte("_check")) && checks.Add(1) <= 2 {
			w.value(one("incr", k[0]))
		}
		return false, nil
	}
	if w.want(one("mget", k[0], k[1]), `*[$"2" nil]`); w.Counts().Committed > 0 {
		t.Error("it took locks")
	}
}
