package conn

import (
	"sync/atomic"
	"time"
)

// A probe for more input needs room for it, which many at once do not find. So a few connections at a time may read ahead
// into a reserve, which is not counted as held. Each keeps its place there until its reader has taken that input.

const (
	// placeBytes bounds a connection's part of the reserve. A probe needs senderBytes, and what the socket held as it began.
	placeBytes = 2 * senderBytes
	// roomCheck is how often a connection that waits for a place looks whether it still needs one.
	roomCheck = 20 * time.Millisecond
)

// reserve is safe for concurrent use.
type reserve struct {
	free atomic.Int64 // places
	// moved is when a place was last taken, or input was from one.
	moved atomic.Int64
}

// place is a connection's part of the reserve.
type place struct {
	taken bool
	bytes int
	// wanted means that the probe which it was taken for has yet to end.
	wanted bool
}

func (pl *place) hasRoom() bool { return pl.wanted && pl.bytes < placeBytes }

// holdAhead counts input that is read ahead, or if n is negative, that the reader has taken.
func (p *pipeline) holdAhead(n int) {
	pl, reserved := &p.in.place, 0
	if n < 0 {
		reserved = max(n, -pl.bytes)
	} else if pl.wanted {
		reserved = n
	}
	p.in.bytes, pl.bytes = p.in.bytes+n, pl.bytes+reserved
	p.shared.held.Add(int64(n - reserved))
	if reserved < 0 {
		p.shared.reserve.moved.Store(int64(p.now))
		p.leavePlace()
	}
}

// leavePlace gives the place up, if it is no longer needed.
func (p *pipeline) leavePlace() {
	if pl := &p.in.place; pl.taken && !pl.wanted && pl.bytes == 0 {
		pl.taken = false
		p.shared.reserve.free.Add(1)
	}
}

// seekRoom is for a probe that had none. It reports whether the wait is over: there is room for another, or the first command has been refused.
// That is only if the reserve stands still. While others get through it, the connection is just slowed.
func (p *pipeline) seekRoom() bool {
	s, pl := p.shared, &p.in.place
	switch began := p.probe.began; {
	case pl.taken: // and it cannot empty that before it has started something
		if pl.wanted = pl.bytes < placeBytes; pl.wanted {
			return true
		}
	case !p.sight.blind.Load() || s.held.Load() < int64(s.Memory.Commands)/4:
		return true
	case takeOne(&s.reserve.free):
		s.reserve.moved.Store(int64(p.now))
		pl.taken, pl.wanted = true, true
		return true
	case p.retries.leadsPatiently(), p.now-max(began, time.Duration(s.reserve.moved.Load())) <= s.WriteHold:
		p.probe.due = p.now + roomCheck
		return false
	}
	if p.ops.Len() > 0 {
		p.refuse(p.ops.Front(), errOverloaded)
		p.spreadBans()
	}
	return true
}
