package txn

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
)

func TestBatchesGrowAgainSoonAfterAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 16)
		var requests []Request
		for _, key := range w.keysApart(12) {
			requests = append(requests, one("incr", key))
		}
		back := time.Now().Add(2 * time.Second)
		w.fault = func(router.Call, *wire.Step) (bool, error) {
			if stall := time.Until(back); stall > 0 {
				time.Sleep(stall)
				return false, errRefused
			}
			return false, nil
		}
		s, served := w.NewStream(), make(chan int)
		run := func() int {
			s.Run(requests, func(results []Result) { served <- len(results) })
			return <-served
		}
		run()
		time.Sleep(time.Until(back) + remembered)
		for range 4 {
			run()
		}
		if n := run(); n < len(requests) {
			t.Errorf("a second after the stall, batches have %d requests", n)
		}
		w.atRest()
	})
}
