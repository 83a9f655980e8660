package gateway

import (
	"sync"
	"time"
)

// freshFor is how long a look at a socket holds, and how old the input of a client that has only ended its input may be.
// After longer, the gateway may have stood still while its client gave up and went on through another.
const freshFor = 100 * time.Millisecond

// lookout is the state of looks. The kernel reports each event once, so a look must not end before the one that got it has acted.
type lookout struct {
	sync.Mutex
	// spared is a connection whose close only its own reader has seen, or nil.
	spared *session
}

// look gives up the writes of every connection that its client has closed, except one, and
// blinds those on which a close may be hidden. It then runs a function, if given, before any other look.
func (s *server) look(spare *session, then func()) {
	l := &s.lookout
	l.Lock()
	defer l.Unlock()
	if l.spared != nil && l.spared != spare {
		l.spared.pipe.giveUpWrites()
		l.spared = nil
	}
	s.arrivals.look(s.started, func() bool {
		return s.hangups.each(func(id int64, closed bool) {
			s.mu.Lock()
			c := s.sessions[id]
			s.mu.Unlock()
			switch {
			case c == nil:
			case closed && c == spare && trafficOf(c.socket).quiet < freshFor:
				l.spared = c
			case closed:
				c.pipe.giveUpWrites()
			case !c.pipe.sight.blind.Load() && unreadBytes(c.socket) >= backlogBytes:
				c.pipe.mu.Lock()
				c.pipe.goBlind()
				c.pipe.mu.Unlock()
			}
		})
	})
	if then != nil {
		then()
	}
}

// noticeHangups is for after each read. That may be from a client that has closed another connection, whose own reader may not run for a while.
//
// This connection's own close is spared, for a client that only ends its input, unless the client may have gone on since: if another has been
// heard after the last read (the kernel hides a close while a thread is in a system call on that socket), or the close was behind earlier reads.
func (c *session) noticeHangups(midway bool) {
	s, spare := c.server, c
	if s.lastHeard.Swap(c.id) != c.id || midway || c.pipe.sight.blind.Load() {
		spare = nil
	}
	c.pipe.sight.checked.Store(int64(time.Since(s.started)))
	s.look(spare, nil)
}

// recheck looks at the connection's own socket before calls start, unless that was done just now.
func (p *pipeline) recheck() {
	now := int64(time.Since(p.server.started))
	if p.hungUp || time.Duration(now-p.sight.checked.Load()) < freshFor {
		return
	}
	p.sight.checked.Store(now)
	if t := trafficOf(p.session.socket); t.closed {
		p.hangUp()
	} else if t.unread >= backlogBytes {
		p.goBlind()
	}
}
