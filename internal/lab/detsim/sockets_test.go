package detsim

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/conn"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// front is the connections of one of a gateway's sessions. It is their conn.Process and conn.Backend, but runs no jobs.
type front struct {
	conn.Process
	coordinated
	shared *conn.Shared
}

func newFront(g *gateway) *front {
	f := &front{coordinated: coordinated{g.router, g.process}}
	f.shared = conn.New(f, conn.Options{Backend: f, Session: g.process.w.rand.Uint64(), Hold: hold, SlowlogOver: time.Hour, Memory: budget.ForGateway(1 << 30)})
	return f
}

func (f *front) Now() cluster.Now          { return f.p.clocks() }
func (f *front) Mono() time.Duration       { return f.p.clocks().Mono }
func (*front) Observe(bool, time.Duration) {}
func (f *front) Time() cluster.Millis      { return f.p.clocks().Wall }
func (*front) LapseWritesIn(time.Duration) {}
func (f *front) After(d time.Duration, do func()) {
	f.p.w.after(d, func() { f.p.post(do) })
}

// socket is a client's connection to a front, over a link that neither delays nor fails. It is the conn.Host.
type socket struct {
	conn.Host
	front *front
	conn  *conn.Conn
	// hear gets each reply and message.
	hear          func(resp.Value)
	unsent, space []byte
	received      uint64
	wakeAt        time.Duration
	// closed means that the client has closed it, and ended that the gateway has.
	closed, ended bool
}

func (f *front) dial(id int64, hear func(resp.Value)) *socket {
	s := &socket{front: f, hear: hear, wakeAt: conn.Never, received: 1}
	s.conn = f.shared.Open(id, s)
	return s
}

func (s *socket) Traffic() conn.Traffic { return conn.Traffic{Closed: s.closed} }
func (s *socket) Unread() int           { return len(s.unsent) }
func (s *socket) Wake()                 { s.Post(s.conn.Handle) }
func (s *socket) Post(event func())     { s.front.p.post(func() { s.turn(event) }) }

// broken reports whether the gateway has closed it, or has died.
func (s *socket) broken() bool { return s.ended || !s.front.p.alive() }

func (s *socket) send(commands ...[]string) {
	for _, words := range commands {
		s.unsent = resp.AppendCommand(s.unsent, words...)
	}
	s.Wake()
}

func (s *socket) close() {
	s.closed = true
	s.Wake()
}

func (s *socket) turn(event func()) {
	if s.ended {
		return
	}
	c := s.conn
	c.Advance()
	for event(); ; {
		state := c.Flush()
		if state.Read.Space != nil {
			s.space = state.Read.Space
		}
		switch {
		case state.Done || state.Jammed:
			s.ended = true
			c.Break()
			c.Flush()
			return
		case state.Output:
			s.write(c.Output())
		case s.space != nil && len(s.unsent) > 0:
			n := copy(s.space, s.unsent)
			s.space, s.unsent = nil, s.unsent[n:]
			c.Receive(n, conn.Arrival{From: s.received, At: s.front.Mono(), Gap: true})
			s.received += uint64(n)
			c.Handle()
		case s.space != nil && s.closed:
			s.space = nil
			c.EndInput()
			c.Handle()
		default:
			s.wakeBy(state.Wake)
			return
		}
	}
}

func (s *socket) write(out []byte) {
	for rest := out; len(rest) > 0 && !s.closed; {
		v, after, err := resp.Parse(rest)
		if err != nil {
			fail("a gateway wrote what does not parse", "%q", out)
		}
		s.hear(v)
		rest = after
	}
	s.conn.Wrote(out)
}

func (s *socket) wakeBy(at time.Duration) {
	if at < s.wakeAt {
		s.wakeAt = at
		s.front.After(max(at-s.front.Mono(), 0), func() {
			if s.wakeAt == at {
				s.wakeAt = conn.Never
				s.turn(s.conn.Handle)
			}
		})
	}
}
