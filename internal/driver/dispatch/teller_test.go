package dispatch

import (
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/spotkv/spotkv/internal/core/router"
)

func withProcessors(t *testing.T, n int) {
	was := runtime.GOMAXPROCS(n)
	t.Cleanup(func() { runtime.GOMAXPROCS(was) })
}

func TestABusyRouterHandsOffOnlySoManyBytesOfReplies(t *testing.T) {
	withProcessors(t, 4)
	var (
		tell teller
		told atomic.Int64
	)
	step := func(done func(router.Result)) {
		for range resultsEach {
			tell.add(router.Ended{Done: done, Result: router.Result{Body: make([]byte, maxUntoldBytes/resultsEach)}})
		}
		tell.endStep()
	}
	gate := make(chan struct{})
	step(func(router.Result) {
		<-gate
		told.Add(1)
	})
	var atOnce int // the race detector sees it if another goroutine tells these
	step(func(router.Result) { atOnce++ })
	if atOnce != resultsEach {
		t.Errorf("the router itself told %d callers past the limit, want %d", atOnce, resultsEach)
	}
	close(gate)
	if tell.close(); told.Load() != resultsEach || tell.untoldBytes.Load() != 0 {
		t.Errorf("at the close %d callers were told, and %d bytes are counted", told.Load(), tell.untoldBytes.Load())
	}
}
