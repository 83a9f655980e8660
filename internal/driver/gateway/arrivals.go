package gateway

import (
	"sync/atomic"
	"time"
)

// arrivals notes whether another connection was heard while new ones were waiting to be accepted. Their clients
// may have closed them and gone on with that one, and nobody could have seen it, since they were not yet watched.
type arrivals struct {
	// steps is odd while a connection may be neither in the kernel's queue nor watched.
	steps atomic.Int64
	// overtakenAt is when that first happened, since the server started, or zero.
	overtakenAt atomic.Int64
}

// look is for a reader. It runs giveUpClosed, which reports whether the kernel has connections queued, so that
// each new connection is either seen by it or taken to be overtaken.
func (a *arrivals) look(started time.Time, giveUpClosed func() (queued bool)) {
	for {
		before := a.steps.Load()
		if giveUpClosed() || before%2 == 1 {
			a.overtakenAt.CompareAndSwap(0, max(int64(time.Since(started)), 1))
		}
		if a.steps.Load() == before {
			return
		}
	}
}

// begin comes before connections are taken from the kernel's queue, and end once all of those are watched or closed.
// Only one goroutine may call these, and it may repeat end.
func (a *arrivals) begin() { a.steps.Add(1) }
func (a *arrivals) end()   { a.steps.Add(a.steps.Load() % 2) }

// watched follows the watching of one, and returns from when it may have been overtaken, or zero.
func (a *arrivals) watched() (overtakenAt time.Duration) {
	a.steps.Add(2)
	return time.Duration(a.overtakenAt.Load())
}

// waiting passes on whether connections are queued. If none is, those to come have not been overtaken.
func (a *arrivals) waiting(queued func() bool) bool {
	at := a.overtakenAt.Swap(0) // first, or a reader's word on a newer connection could be lost
	if !queued() {
		return false
	}
	if at != 0 {
		a.overtakenAt.Store(at)
	}
	return true
}
