package gateway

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
	// places has an item for each that is taken.
	places chan struct{}
	// moved is when a place was last taken, or input was from one, since the server started.
	moved atomic.Int64
}

func newReserve(o *Options) *reserve {
	return &reserve{places: make(chan struct{}, max(int(o.Memory.Commands)/8/placeBytes, 1))}
}

// place is a connection's part of the reserve. The pipeline's lock guards it.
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
	p.server.held.Add(int64(n - reserved))
	if reserved < 0 {
		p.server.reserve.moved.Store(int64(time.Since(p.server.started)))
		p.leavePlace()
	}
}

// leavePlace gives the place up, if it is no longer needed.
func (p *pipeline) leavePlace() {
	if pl := &p.in.place; pl.taken && !pl.wanted && pl.bytes == 0 {
		pl.taken = false
		<-p.server.reserve.places
		p.output.Signal() // see keptBack
	}
}

// awaitRoom is for after a probe that had none, and reports whether to try another. The connection must have no fence
// meanwhile, since the reader of one that has a place may wait for it.
func (p *pipeline) awaitRoom() bool {
	s, pl := p.server, &p.in.place
	p.liftFence()
	if pl.taken { // and it cannot empty that before it has started something
		pl.wanted = pl.bytes < placeBytes
		return pl.wanted
	}
	check := time.NewTicker(roomCheck)
	defer check.Stop()
	for began := time.Since(s.started); p.sight.blind.Load() && !p.hungUp; {
		taken := false
		p.mu.Unlock()
		select {
		case s.reserve.places <- struct{}{}:
			taken = true
		case <-check.C:
		}
		p.mu.Lock()
		switch now := time.Since(s.started); {
		case taken:
			s.reserve.moved.Store(int64(now))
			pl.taken, pl.wanted = true, true
			return true
		case s.held.Load() < int64(s.Memory.Commands)/4:
			return true
		case now-max(began, time.Duration(s.reserve.moved.Load())) > s.WriteHold || now-began > clientTimeout:
			return false
		}
	}
	return true
}
