package txn

import (
	"bytes"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
)

// The train is called off while nodes still have its script. A call that began afresh could take that to two more.
func TestAScriptOfASlowTrainGoesOnOnlyWithItsHolders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 8)
		k := w.keysApart(2)
		w.crowded.keep(w.shardOf(k[0]), time.Hour) // so it gets a carrier
		harmed := &router.Error{Outcome: router.ErrNotApplied, Reason: "harmful", Blame: router.OnRequest, Holders: &router.Holders{}}
		var afresh atomic.Int64
		w.fault = func(call router.Call, _ *wire.Step) (bool, error) {
			if !bytes.Contains(call.Body, []byte("fatal")) {
				return false, nil
			}
			if call.Holders != harmed.Holders {
				afresh.Add(1)
				time.Sleep(time.Second)
			}
			return false, harmed
		}
		got := w.pipeline(one("eval", "return 'fatal'", "2", k[0], k[1]))[0]
		if !errors.Is(got.Err, router.ErrNotApplied) || afresh.Load() != 1 || w.Counts().Trains == 0 {
			t.Errorf("it ended with %v, after %d calls that began afresh and %d trains", got.Err, afresh.Load(), w.Counts().Trains)
		}
		w.settled()
	})
}
