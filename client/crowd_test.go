package client

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

type watched struct {
	context.Context //nolint:containedctx // it is one
	looks           *atomic.Int64
}

func (c watched) Err() error {
	c.looks.Add(1)
	return nil
}

func TestCallsThatArriveTogetherShareALookAtTheWritesInFlight(t *testing.T) {
	const tag, inFlight, calls = 7, 1000, 100
	ws, looks := newWrites(), new(atomic.Int64)
	for range inFlight {
		ws.begin(&request{ctx: watched{t.Context(), looks}, tag: tag, write: true}, func() {})
	}
	looks.Store(0)
	var callers sync.WaitGroup
	ws.mu.Lock()
	for range calls {
		callers.Go(func() { ws.begin(&request{ctx: t.Context(), tag: tag}, func() {}) })
	}
	for ws.arrivals.Load() < inFlight+calls {
		runtime.Gosched()
	}
	ws.mu.Unlock()
	if callers.Wait(); looks.Load() != inFlight {
		t.Errorf("%d calls looked at %d writes %d times", calls, inFlight, looks.Load())
	}
}
