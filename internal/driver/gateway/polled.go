package gateway

import (
	"bytes"
	"crypto/tls"

	"github.com/spotkv/spotkv/internal/redis/conn"
)

// The crew reads a polled client's socket, and whoever has its turn writes it. A goroutine is started
// only for what must wait: a write that the socket did not take whole, and the end.

// startPolled is client.start for a polled one.
func (c *client) startPolled() {
	secure, secured := c.stream.(*tls.Conn)
	if secured {
		c.tick()
		go c.shakeHands(secure)
		return
	}
	c.do(func() {
		c.joinCrew()
		c.conn.Handle()
	})
}

// joinCrew needs the turn.
func (c *client) joinCrew() {
	c.meter.polled = c.polled
	c.polled.OnInput(func() { c.server.crew.add(c) })
	if c.wanted.Space != nil {
		c.server.crew.add(c)
	}
}

// inCrew is false during a handshake. It needs the turn.
func (c *client) inCrew() bool { return c.meter.polled != nil }

// serveRound reads the clients that have input, and then gives each a turn.
func (s *server) serveRound(round []*client) {
	var inputs [roundClients]input
	var spare *client
	heard := 0
	for i, c := range round {
		in := &inputs[i]
		*in = c.tryRead()
		if in.backloggedSince != 0 {
			c.do(func() { c.conn.BackloggedSince(in.backloggedSince) })
		}
		if in.n > 0 {
			spare = c.noteHeard(in)
			heard++
		}
	}
	if heard > 0 {
		s.look(spare) // which is nil after several
	}
	for i, c := range round {
		if in := &inputs[i]; in.n > 0 || in.err != nil {
			c.take(in)
		} else if c.hasMail.Load() {
			c.do(func() {})
		}
	}
}

// tryRead makes the read that the connection wants, if there is any input.
func (c *client) tryRead() (in input) {
	c.turn.Lock()
	defer c.turn.Unlock()
	if c.wanted.Space == nil || !c.inCrew() || !c.meter.hasInput() {
		return in
	}
	secured := c.isSecured()
	if secured && !c.conn.AtRest() {
		c.server.lookout.deciphering.RLock()
		defer c.server.lookout.deciphering.RUnlock()
	}
	passedOver := c.rest.end()
	before := c.meter.to.Load()
	in = c.read(c.wanted)
	if in.n > 0 || in.err != nil {
		c.wanted.Space = nil
	}
	if int(c.meter.to.Load()-before)+c.meter.left >= conn.BacklogBytes {
		in.backloggedSince = passedOver
	}
	if secured {
		c.noteAlert(&in, passedOver)
	}
	return in
}

// tryWrite reports whether the socket has taken all the output. A goroutine gets what it has not, and any error.
func (c *client) tryWrite() bool {
	out := c.conn.Output()
	if c.server.TLS != nil && len(out) > writeBytes {
		go c.writeAll(out, nil, out)
		return false
	}
	sealed, buffer, err := c.seal(out)
	defer release(buffer)
	if err != nil {
		go c.writeAll(out, nil, out) // which meets the same error
		return false
	}
	n, _ := c.polled.TryWrite(sealed)
	if n < len(sealed) {
		left := sealed[n:]
		if buffer != nil {
			left = bytes.Clone(left)
		}
		go c.writeAll(out, left, nil)
		return false
	}
	c.conn.Wrote(out)
	return true
}

// leaveCrew is for a connection that is done.
func (c *client) leaveCrew() {
	c.polled.OnInput(nil)
	c.wanted.Space = nil
	if c.inCrew() {
		c.meter.keeping = false // TLS may wait to write its end
	}
	go c.end(c.discardInput)
}
