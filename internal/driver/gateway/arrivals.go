package gateway

import "sync/atomic"

// arrivals notes whether another connection was heard while new ones were waiting to be accepted. Their clients
// may have closed them and gone on with that one, and nobody could have seen it, since they were not yet watched.
type arrivals struct {
	// steps is odd while a connection may be neither in the kernel's queue nor watched.
	steps     atomic.Int64
	overtaken atomic.Bool
}

// look is for a reader. It runs giveUpClosed, which reports whether the kernel has connections queued, so that
// each new connection is either seen by it or taken to be overtaken.
func (a *arrivals) look(giveUpClosed func() (queued bool)) {
	for {
		before := a.steps.Load()
		if giveUpClosed() || before%2 == 1 {
			a.overtaken.Store(true)
		}
		if a.steps.Load() == before {
			return
		}
	}
}

// admit runs accept, which takes the first of the queue and watches it, and reports whether that one was overtaken.
func (a *arrivals) admit(accept func()) (overtaken bool) {
	a.steps.Add(1)
	accept()
	a.steps.Add(1)
	return a.overtaken.Load()
}

// waiting passes on whether connections are queued. If none is, those to come have not been overtaken.
func (a *arrivals) waiting(queued func() bool) bool {
	overtaken := a.overtaken.Swap(false) // first, or a reader's word on a newer connection could be lost
	if !queued() {
		return false
	}
	if overtaken {
		a.overtaken.Store(true)
	}
	return true
}
