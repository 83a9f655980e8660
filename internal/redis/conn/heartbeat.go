package conn

import (
	"sync"
	"sync/atomic"
	"time"
)

// The kernel tells only when a socket's latest input came. So after a pause of the gateway, input that looks new may
// begin with a write from the start of the pause. A heartbeat tells such a pause from a time in which nobody sent anything.

const (
	// BeatEvery is how often a driver calls Shared.Beat.
	BeatEvery = 250 * time.Millisecond
	// catchUpTime is how long a gateway may take after a pause to read what has come during it.
	catchUpTime = 400 * time.Millisecond
)

// standstill is a time in which the whole gateway did not run. It may have begun up to BeatEvery later.
type standstill struct {
	began, ended time.Duration
	// oldestInput is when the one before began, if this one has cut its catching up short. Otherwise it is began.
	oldestInput time.Duration
}

// heartbeat is safe for concurrent use.
type heartbeat struct {
	// last is zero before the first beat.
	last atomic.Int64
	// mu is held while a standstill is noted. latest is nil before the first.
	mu     sync.Mutex
	latest atomic.Pointer[standstill]
}

// Beat says that the gateway runs.
func (s *Shared) Beat() {
	now := s.Mono()
	s.heartbeat.noteGap(now)
	s.heartbeat.last.Store(int64(now))
}

func (h *heartbeat) isOverdue(now time.Duration) bool {
	last := time.Duration(h.last.Load())
	return last != 0 && now-last > 2*BeatEvery
}

// noteGap notes a standstill if a beat is overdue.
func (h *heartbeat) noteGap(now time.Duration) {
	if !h.isOverdue(now) {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.isOverdue(now) {
		return
	}
	next := &standstill{began: time.Duration(h.last.Load()), ended: now}
	next.oldestInput = next.began
	previous := h.latest.Load()
	if previous != nil && next.began < previous.ended+BeatEvery/2 {
		next.oldestInput = previous.began
	}
	h.latest.Store(next)
	h.last.Store(int64(now))
}

// justEnded returns the standstill after which the gateway is still catching up, or nil.
func (h *heartbeat) justEnded(now time.Duration) *standstill {
	h.noteGap(now)
	latest := h.latest.Load()
	if latest == nil || now > latest.ended+catchUpTime {
		return nil
	}
	return latest
}

// CatchingUp reports whether the gateway has just stood still, so that input may be older than the kernel says.
func (s *Shared) CatchingUp() bool { return s.heartbeat.justEnded(s.Mono()) != nil }

// earliestArrival returns the earliest time at which some input can have reached its socket, as far as pauses of the gateway go.
func (c *Conn) earliestArrival(a Arrival) time.Duration {
	still := c.pipe.shared.heartbeat.justEnded(a.At)
	switch {
	case still == nil:
		return a.At
	case a.From == 0, c.in.lentAt < still.ended, !a.Gap: // its socket has not been emptied since
		return min(still.oldestInput, a.At)
	}
	return a.At
}
