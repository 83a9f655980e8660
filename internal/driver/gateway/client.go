package gateway

import (
	"cmp"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/driver/poller"
	"github.com/spotkv/spotkv/internal/driver/transport"
	"github.com/spotkv/spotkv/internal/redis/conn"
)

const (
	// writeBytes is how much of its replies a client must read within conn.ClientTimeout.
	writeBytes = 256 << 10
	// linger is how long a closing connection waits for the client to close its end.
	linger = time.Second
)

// client drives one connection, and is its conn.Host. Unless it is polled, one goroutine reads its socket and another writes it. A polled one has none of its own.
// Whoever has an event gives the connection its turn, so a command passes through no further goroutine.
type client struct {
	server *server
	id     int64
	socket net.Conn
	meter  meter
	stream net.Conn // the meter, or TLS over it
	// polled is the socket if it can be used without waiting. Due means that the crew has it queued.
	polled *poller.Conn
	due    atomic.Bool
	rest   rest
	// writeBegan is when the write under way did, or zero.
	writeBegan    atomic.Int64
	writeDeadline time.Time

	// turn guards the fields below it. reads is closed once the connection is done.
	turn   sync.Mutex
	conn   *conn.Conn
	reads  chan conn.Read
	done   bool
	timer  *time.Timer
	wakeAt time.Duration
	spare  []func()
	// askedAt is when input first came after the last output, or zero.
	askedAt time.Duration
	// If it is polled, wanted is the read to make.
	wanted conn.Read
	// alerted means that TLS has ended the input.
	alerted bool

	// mail has the events that were posted during another's turn. So the router's goroutine never waits for a connection.
	mailLock sync.Mutex
	mail     []func()
	hasMail  atomic.Bool
	// output wakes the writer, and writerWaits means that it is in no write, and will take a turn before its next.
	output      chan struct{}
	writerWaits atomic.Bool
}

func newClient(s *server, id int64, socket net.Conn) *client {
	c := &client{server: s, id: id, socket: socket, wakeAt: conn.Never}
	c.meter.Conn, c.meter.segment = socket, segmentOf(socket)
	if c.stream = &c.meter; s.TLS != nil {
		c.stream, c.meter.records = tls.Server(c.stream, s.TLS), &records{}
	}
	c.conn = s.shared.Open(id, c)
	if polled, ok := socket.(*poller.Conn); ok && poller.Notifies {
		c.polled = polled
	} else {
		c.reads, c.output = make(chan conn.Read, 1), make(chan struct{}, 1)
	}
	return c
}

// do runs an event in a turn.
func (c *client) do(event func()) {
	c.turn.Lock()
	if c.hasMail.Load() {
		c.runMail()
	} else {
		c.conn.Advance()
	}
	event()
	c.endTurn()
}

// endTurn runs the mail, carries out what the connection wants, and lets go of it.
func (c *client) endTurn() {
	for {
		if c.hasMail.Load() {
			c.runMail()
		}
		if wrote := c.carryOut(c.conn.Flush()); wrote {
			continue
		}
		if c.turn.Unlock(); !c.hasMail.Load() || !c.turn.TryLock() {
			return
		}
	}
}

func (c *client) runMail() {
	c.mailLock.Lock()
	mail := c.mail
	c.mail, c.spare = c.spare[:0], mail
	c.hasMail.Store(false)
	c.mailLock.Unlock()
	c.conn.Advance()
	for _, event := range mail {
		event()
	}
	clear(mail)
}

// carryOut reports whether it has written output, after which the connection may want more.
func (c *client) carryOut(state conn.State) (wrote bool) {
	switch {
	case c.done:
		return false
	case state.Done:
		c.done = true
		if c.timer != nil {
			c.timer.Stop()
		}
		if c.polled != nil {
			c.leaveCrew()
		} else {
			close(c.reads)
			c.wakeWriter()
		}
		return false
	case state.Jammed && c.socket.Close() == nil: // which fails the write under way
		c.server.Log.Warn("dropping a client that writes a pipeline too long to hold, and reads no reply, or a subscriber that has missed a message, or one whose commands may wait no longer", "addr", c.socket.RemoteAddr(), "name", c.conn.Name())
	}
	if state.Read.Space != nil {
		c.wantRead(state.Read)
	}
	if state.Output {
		c.askedAt = 0
	}
	if state.Output && c.polled == nil {
		c.wakeWriter()
	} else if state.Output && c.tryWrite() {
		return true
	}
	if state.Wake < c.wakeAt {
		c.setTimer(state.Wake)
	}
	if c.inCrew() && c.wanted.Space != nil && !c.meter.holdsRecords() && c.conn.AtRest() {
		c.rest.begin()
	}
	return false
}

func (c *client) wantRead(read conn.Read) {
	if c.polled == nil {
		c.reads <- read
		return
	}
	c.wanted = read
	if c.inCrew() && c.meter.hasInput() {
		c.server.crew.add(c)
	}
}

func (c *client) setTimer(at time.Duration) {
	if c.wakeAt = at; c.timer == nil {
		c.timer = time.AfterFunc(at-c.server.Mono(), c.tick)
	} else {
		c.timer.Reset(at - c.server.Mono())
	}
}

func (c *client) wakeWriter() {
	select {
	case c.output <- struct{}{}:
	default:
	}
}

func (c *client) tick() {
	c.do(func() {
		c.wakeAt = conn.Never
		c.conn.Handle()
	})
}

// Post implements conn.Host. Most events end in a reply, so the crew or a writer that waits takes the turn. The router's one goroutine is spared it.
func (c *client) Post(event func()) {
	c.mailLock.Lock()
	c.mail = append(c.mail, event)
	c.hasMail.Store(true)
	if c.mailLock.Unlock(); c.polled != nil {
		c.server.crew.add(c)
	} else if c.writerWaits.Load() {
		c.wakeWriter()
	} else if c.turn.TryLock() {
		c.endTurn()
	}
}

// Wake implements conn.Host.
func (c *client) Wake() { go c.tick() }

// Work implements conn.Host.
func (c *client) Work(job func(conn.Caller)) {
	go job(func(call router.Call) router.Result {
		done := make(chan router.Result, 1)
		call.Done = func(r router.Result) { done <- r }
		c.do(func() { c.conn.Call(call) })
		return <-done
	})
}

// Traffic implements conn.Host.
func (c *client) Traffic() conn.Traffic {
	t := trafficOf(c.socket)
	t.Received, t.WriteBegan = max(t.Received, c.meter.to.Load()), time.Duration(c.writeBegan.Load())
	t.Deciphered = t.Received
	if c.isSecured() {
		t.Deciphered, t.EndsLikeAlert = c.meter.deciphered(), c.endsLikeAlert(t.Unread)
	}
	if c.alerted && !t.Closed {
		t.Closed, t.InputEnded = true, true
	}
	return t
}

// Sound implements conn.Host.
func (c *client) Sound() (stop func()) { return sound(c.socket) }

// Unread implements conn.Host.
func (c *client) Unread() int { return unreadBytes(c.socket) }

// Addresses implements conn.Host.
func (c *client) Addresses() (remote, local string) {
	return c.socket.RemoteAddr().String(), c.socket.LocalAddr().String()
}

// start begins to serve the connection.
func (c *client) start() {
	_ = transport.LimitUnsent(c.socket, writeBytes) // on failure, so will the first read
	if c.polled != nil {
		c.startPolled()
		return
	}
	go func() {
		var reader sync.WaitGroup
		reader.Go(c.readInput)
		c.tick()
		c.writeReplies()
		c.end(reader.Wait)
	}()
}

// end closes a connection that is done. Closing with input unread resets the connection, and can destroy
// replies on their way. So it waits for the rest of the input to be discarded, until the socket's deadline.
func (c *client) end(awaitDiscard func()) {
	defer c.server.forget(c)
	defer c.socket.Close()
	ending, until, left := c.stream, time.Now(), false
	c.do(func() { left = c.conn.Left() })
	if c.server.TLS == nil {
		ending = c.socket
	}
	if half, ok := ending.(interface{ CloseWrite() error }); ok && !left && half.CloseWrite() == nil {
		until = time.Now().Add(linger)
	}
	_ = c.socket.SetReadDeadline(until)
	awaitDiscard()
}

func (c *client) discardInput() { _, _ = io.Copy(io.Discard, c.socket) }

// input is what one read has brought.
type input struct {
	n       int
	arrival conn.Arrival
	amid    bool
	err     error
	// backloggedSince is zero unless the read has found a backlog that a look passed over.
	backloggedSince time.Duration
}

func (c *client) read(wanted conn.Read) input {
	n, arrival, err := c.meter.readFrom(c.stream, wanted.Space)
	arrival.At = c.server.Mono()
	return input{n: n, arrival: arrival, amid: wanted.Amid, err: err}
}

func (c *client) readInput() {
	for wanted := range c.reads {
		in := c.read(wanted)
		if in.n > 0 {
			c.server.look(c.noteHeard(&in))
		}
		c.take(&in)
	}
	c.discardInput()
}

// take hands the connection its input, which must have been followed by a look.
func (c *client) take(in *input) {
	if in.n == 0 && in.err != nil {
		c.endInput(in.err)
		return
	}
	c.do(func() {
		c.askedAt = cmp.Or(c.askedAt, in.arrival.At)
		c.conn.Receive(in.n, in.arrival)
		c.conn.Handle()
	})
}

func (c *client) endInput(err error) {
	if secure, ok := c.stream.(*tls.Conn); ok && !secure.ConnectionState().HandshakeComplete {
		c.server.handshakes.Note(c.socket.RemoteAddr(), err)
	}
	c.do(func() {
		c.noteClose()
		if c.server.lastHeard.Load() != c.id { // see noteHeard
			c.conn.HangUp()
		}
		c.conn.EndInput()
		c.conn.Handle()
	})
}

// hangUp is for a turn, once a look has seen the client's close.
func (c *client) hangUp() {
	c.noteClose()
	c.conn.HangUp()
}

func (c *client) noteClose() {
	if c.askedAt != 0 && c.server.Mono()-c.askedAt >= conn.FreshFor {
		c.server.abandoned.Add(1)
	}
	c.askedAt = 0
}

func (c *client) writeReplies() {
	for done := false; !done; {
		c.writerWaits.Store(true)
		<-c.output
		c.writerWaits.Store(false)
		var out []byte
		c.do(func() { out, done = c.conn.Output(), c.done })
		c.writeAll(out, nil, out)
	}
}

// writeAll finishes some output, of which sealed bytes are left and then a rest. It goes on with any more that the connection has.
func (c *client) writeAll(out, sealed, rest []byte) {
	for ; out != nil; sealed, rest = nil, out {
		err := c.writeTo(c.socket, sealed)
		if err == nil {
			err = c.write(rest)
		}
		if err != nil {
			c.server.Log.Debug("dropping a client", "addr", c.socket.RemoteAddr(), "error", err)
		}
		c.do(func() {
			if err != nil {
				c.drop()
			}
			c.conn.Wrote(out)
			out = c.conn.Output()
		})
	}
}

// drop ends a connection in a turn, and reports whether its socket was still open.
// That is closed last, since no other connection's look can find it afterwards.
func (c *client) drop() bool {
	c.conn.Break()
	return c.socket.Close() == nil
}

func (c *client) write(out []byte) error {
	if c.polled == nil {
		return c.writeTo(c.stream, out)
	}
	for chunk := range slices.Chunk(out, writeBytes) {
		c.turn.Lock()
		sealed, buffer, err := c.seal(chunk)
		c.turn.Unlock()
		err = cmp.Or(err, c.writeTo(c.socket, sealed))
		release(buffer)
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *client) writeTo(to io.Writer, out []byte) error {
	for chunk := range slices.Chunk(out, writeBytes) {
		// Moving the deadline for every reply costs a thirtieth of the gateway.
		if time.Until(c.writeDeadline) < conn.ClientTimeout {
			c.writeDeadline = time.Now().Add(conn.ClientTimeout + time.Second)
			if err := c.socket.SetWriteDeadline(c.writeDeadline); err != nil {
				return err
			}
		}
		c.writeBegan.Store(int64(c.server.Mono()))
		_, err := to.Write(chunk)
		if c.writeBegan.Store(0); err != nil {
			return err
		}
	}
	return nil
}
