package gateway

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/driver/credentials"
	"github.com/spotkv/spotkv/internal/driver/transport"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

const (
	// clientTimeout is how long a client may take to authenticate, to send more of a
	// large command, or to read the next writeBytes of its replies.
	clientTimeout = 30 * time.Second
	writeBytes    = 256 << 10
	// jamTime is the same for a client that reads no reply while the gateway can take no more of its input.
	jamTime = 5 * time.Second
	// linger is how long a closing connection waits for the client to close its end.
	linger = time.Second
)

var (
	userLimits     = resp.Limits{Args: command.MaxArgs, Bytes: command.MaxRequestBytes}
	pressedLimits  = resp.Limits{Args: lightBytes / 16, Bytes: lightBytes}
	strangerLimits = resp.Limits{Args: 10, Bytes: resp.BufferBytes / 2, Line: resp.BufferBytes / 4}
)

// session is one client's connection. One goroutine reads and handles its
// commands, and another writes the replies.
type session struct {
	server *server
	id     int64
	opened time.Time
	socket net.Conn
	meter  meter
	conn   net.Conn // the meter, or TLS over it
	pipe   pipeline
	// name repeats labels.name for those who hold the pipeline's lock, which comes after mu.
	name atomic.Pointer[string]

	// known means that it has given a password at some time.
	known atomic.Bool

	// unfinished is a command that is still arriving, and queued an open transaction.
	unfinished, queued hoard

	// These belong to the reading goroutine.
	reader     resp.Reader
	readerHeld int
	came       arrival // how the last read's input did
	cameBytes  int
	flow       flow
	proto      resp.Proto
	trusted    bool
	grant      credentials.Grant
	greeted    time.Time // when the wait for a password began
	quitting   bool
	streaming  bool // a read has filled the buffer since the last flush
	optedOut   bool // of order, by its name
	tx         transaction
	// spent is how long the command being handled has waited for its script.
	spent time.Duration

	writeDeadline time.Time // the writing goroutine's
	// writeBegan is when the write under way began, since the server started, or zero.
	writeBegan atomic.Int64

	mu       sync.Mutex
	labels   labels
	stopAt   time.Time // when to stop reading, once the gateway is stopping
	deadline time.Time // of reads, as last set
	// movable means that the client wants to be told of a successor.
	movable bool
}

func newSession(s *server, id int64, socket net.Conn) *session {
	c := &session{server: s, id: id, opened: time.Now(), greeted: time.Now(), socket: socket, proto: resp.RESP2, trusted: s.Passwords == nil}
	c.meter.Conn, c.meter.socket, c.meter.segment = transport.Direct(socket), socket, trafficOf(socket).segment
	if c.conn = &c.meter; s.TLS != nil {
		c.conn, c.meter.records = tls.Server(c.conn, s.TLS), &records{}
	}
	c.name.Store(new(""))
	c.pipe.init(c)
	return c
}

func (c *session) serve() {
	defer c.server.forget(c)
	defer c.socket.Close()
	_ = transport.LimitUnsent(c.socket, writeBytes) // on failure, so will the first read
	var writer sync.WaitGroup
	writer.Go(c.writeReplies)
	left := c.readCommands()
	if left {
		c.pipe.abandon(false)
	}
	c.holdReader(0)
	c.endTransaction()
	c.pipe.end()
	writer.Wait()
	// Closing with input unread resets the connection, and can destroy replies on their way.
	ending := c.conn
	if c.server.TLS == nil {
		ending = c.socket
	}
	if half, ok := ending.(interface{ CloseWrite() error }); ok && !left && half.CloseWrite() == nil {
		_ = c.socket.SetReadDeadline(time.Now().Add(linger))
		_, _ = io.Copy(io.Discard, c.socket)
	}
}

// readCommands returns when there will be no more, and says if the client left.
func (c *session) readCommands() (left bool) {
	c.reader.Lean = c.pipe.lean
	for {
		c.handleBuffered()
		c.flow.expect(c.reader.Midway())
		if c.quitting || !c.moreHasArrived() {
			c.pipe.flush()
			c.streaming = false
		}
		if c.quitting {
			return false
		}
		if size := c.reader.Size() + resp.ListBytes(c.reader.Announced()); c.pipe.lean {
			c.holdReader(size - resp.BufferBytes)
		} else {
			c.holdReader(max(size-lightBytes, 0))
		}
		c.limitWait()
		midway := c.reader.Midway()
		if err := c.reader.Fill(&c.pipe); errors.Is(err, os.ErrDeadlineExceeded) && c.finishesTransaction() {
			continue
		} else if err != nil {
			if secure, ok := c.conn.(*tls.Conn); ok && !secure.ConnectionState().HandshakeComplete {
				c.server.handshakes.Note(c.socket.RemoteAddr(), err)
			}
			return !errors.Is(err, os.ErrDeadlineExceeded)
		}
		if c.flow.arrive(c.came, c.cameBytes, midway) && !c.tx.open {
			c.pipe.at = c.came.from
		}
		c.noticeHangups(midway)
		c.streaming = c.streaming || c.reader.Full()
	}
}

// moreHasArrived reports whether a long pipeline has input left to read. An ordered connection then goes
// on reading, since one batch takes fewer rounds than two, and a close may be waiting behind that input.
func (c *session) moreHasArrived() bool {
	return c.streaming && c.trusted && c.ordered() && (c.pipe.hasReadAhead() || unreadBytes(c.socket) > 0)
}

func (c *session) handleBuffered() {
	var handled int64
	defer func() { c.server.commands.Add(handled) }()
	for ; !c.quitting; handled++ {
		switch {
		case !c.trusted:
			c.pipe.awaitWritten()
			c.reader.Limits = strangerLimits
		case c.server.pressed() && (c.readerHeld == 0 || !c.server.finishes(lightBytes)):
			c.reader.Limits = pressedLimits
		default:
			c.reader.Limits = userLimits
		}
		args, err := c.reader.Next()
		if args == nil && err == nil {
			return
		}
		if c.flow.noteCommand(); err != nil {
			c.begin(command.Lookup(c.reader.Name()))
			c.refuseUnread(err)
		} else {
			c.unfinished.set(0)
			c.handleHolding(args)
		}
	}
}

// handleHolding counts the list of a long command's words while that is handled, which may be a wait. For short words it is most of the memory.
func (c *session) handleHolding(args command.Args) {
	if bytes := int64(resp.ListBytes(len(args))); bytes > 0 {
		c.server.held.Add(bytes)
		defer c.server.held.Add(-bytes)
	}
	c.handle(args)
}

// refuseUnread answers input that did not become a command.
func (c *session) refuseUnread(err error) {
	switch {
	case !errors.Is(err, resp.ErrTooLarge):
		c.quitting = true
	case !c.trusted:
		err = errNoAuth
	case c.reader.Limits == pressedLimits:
		err = errOverloaded
	default:
		err = command.ErrRequestSize
	}
	c.refuse(err, c.reader.Begun(), false)
}

// holdReader counts the memory of a command that is still arriving.
func (c *session) holdReader(bytes int) {
	if bytes != c.readerHeld {
		c.server.held.Add(int64(bytes - c.readerHeld))
		c.readerHeld = bytes
	}
	c.unfinished.set(bytes)
}

// limitWait sets the deadline for the next read. An idle client has none.
func (c *session) limitWait() {
	c.mu.Lock()
	defer c.mu.Unlock()
	deadline := c.stopAt
	switch {
	case c.finishesTransaction():
		deadline = c.server.started.Add(time.Duration(c.server.failsAt.Load()))
	case !deadline.IsZero():
	case !c.trusted:
		deadline = c.greeted.Add(clientTimeout)
	case c.readerHeld > 0:
		deadline = time.Now().Add(clientTimeout)
	}
	if !deadline.Equal(c.deadline) {
		c.deadline = deadline
		_ = c.socket.SetReadDeadline(deadline) // on failure, so will the read
	}
}

func (c *session) writeReplies() {
	var err error
	for out := c.pipe.takeOutput(nil); out != nil; out = c.pipe.takeOutput(out) {
		if err != nil {
			continue
		}
		if err = c.write(out); err != nil {
			c.server.Log.Debug("dropping a client", "addr", c.socket.RemoteAddr(), "error", err)
			c.pipe.abandon(true)
			c.socket.Close()
		}
	}
}

func (c *session) write(out []byte) error {
	for chunk := range slices.Chunk(out, writeBytes) {
		// Moving the deadline for every reply costs a thirtieth of the gateway.
		if time.Until(c.writeDeadline) < clientTimeout {
			c.writeDeadline = time.Now().Add(clientTimeout + time.Second)
			if err := c.socket.SetWriteDeadline(c.writeDeadline); err != nil {
				return err
			}
		}
		c.writeBegan.Store(int64(time.Since(c.server.started)))
		_, err := c.conn.Write(chunk)
		if c.writeBegan.Store(0); err != nil {
			return err
		}
	}
	return nil
}
