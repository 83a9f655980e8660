package gateway

// The crew reads a polled client's socket, and whoever has its turn writes it. A goroutine is started
// only for what must wait: a write that the socket did not take whole, and the end.

// serveRound reads the clients that have input, and then gives each a turn.
func (s *server) serveRound(round []*client) {
	var inputs [roundClients]input
	var spare *client
	heard := 0
	for i, c := range round {
		if inputs[i] = c.tryRead(); inputs[i].n > 0 {
			spare, heard = c.noteHeard(&inputs[i]), heard+1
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
	if !c.polled.HasInput() {
		return in
	}
	c.turn.Lock()
	defer c.turn.Unlock()
	if c.wanted.Space != nil {
		if in = c.read(c.wanted); in.n > 0 || in.err != nil {
			c.wanted.Space = nil
		}
	}
	return in
}

// tryWrite reports whether the socket has taken all the output. A goroutine gets what it has not, and any error.
func (c *client) tryWrite() bool {
	out := c.conn.Output()
	if n, _ := c.polled.TryWrite(out); n < len(out) {
		go c.writeAll(out, n)
		return false
	}
	c.conn.Wrote(out)
	return true
}

// leaveCrew is for a connection that is done.
func (c *client) leaveCrew() {
	c.polled.OnInput(nil)
	c.wanted.Space = nil
	go c.end(c.discardInput)
}
