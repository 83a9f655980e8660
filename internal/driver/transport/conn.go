package transport

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	// A node has a connection from every gateway, so an idle one must hold little. This
	// buffer is only for the heads of packets: see socket.Read for the one that saves system calls.
	readBufferBytes = 256
	// arrivingInterval spaces the frames that say that a large message is coming in.
	arrivingInterval = 10 * time.Millisecond
)

// conn is one connection for frames.
type conn struct {
	opened  time.Time
	dialled cluster.Contact // its route, if this side opened it
	addr    string          // where it was dialled
	peer    cluster.Contact // the sender of its frames; written by its reader under Transport.mu
	peerKey ed25519.PublicKey
	lesser  bool // the peer has only the gateways' secret
	// owned is the id that its deed proves.
	owned   cluster.NodeID
	adopted atomic.Bool // it is the route to peer
	used    atomic.Bool // a frame came or went since the last sweep
	// unfinished means that a message has begun to arrive in pieces.
	unfinished atomic.Bool
	heard      atomic.Bool   // a packet came since the last sweep
	closed     atomic.Uint32 // a cause
	// unanswered counts the frames sent since a packet last came. See stuck.go.
	unanswered atomic.Uint32
	bypassed   atomic.Bool // a second connection has been dialled since then
	// These are for Transport.Packets.
	countsLeft atomic.Int32
	tally      tally
	// heardAt is when a packet last came, or zero if it is not in Transport.acks.
	heardAt atomic.Int64

	shortcut shortcut
	// These are the first headers that named their receiver, each way. See noteFirst.
	firstSent, firstHeard atomic.Pointer[wire.Header]

	mu     sync.Mutex
	socket *socket  // nil until connected
	stream net.Conn // the socket, or TLS over it
	// The queue is the packets that are ready, or nil, and the large messages in out.
	ready   *[]byte
	out     wire.Sender
	counted int            // bytes of out that are in Transport.sending
	writing bool           // a goroutine has the turn at writing
	writer  sync.WaitGroup // that goroutine
	busyFor int            // frames
	pace    pace
	ended   bool
	checked time.Time // when the kernel was last asked whether it is stuck
}

// isRevoked reports whether its secret was deleted. What has come from it and is still unread is then dropped.
func (c *conn) isRevoked() bool { return cause(c.closed.Load()) == revoked }

// serve sends what was waiting, then delivers frames until the connection ends. It returns what ended the reading.
func (t *Transport) serve(c *conn, s *socket, stream net.Conn) error {
	if err := s.carryFrames(); err != nil {
		t.warn(err)
		return err
	}
	defer context.AfterFunc(t.ctx, func() { s.Close() })()
	if secured, ok := stream.(*tls.Conn); ok {
		c.peerKey = peerKey(secured.ConnectionState())
		c.lesser = !t.keys.acceptsWhole(c.peerKey)
		c.owned = idOfDeed(secured.ConnectionState().PeerCertificates[0].SubjectKeyId)
		s.keep(nil)
	}
	if err := s.direct.tuneForFrames(); err != nil {
		t.warn(err)
	}
	c.mu.Lock()
	c.socket, c.stream = s, stream
	c.startWriting(&t.sending)
	c.mu.Unlock()
	defer t.attachShortcut(c, stream)()
	c.used.Store(true)
	t.mu.Lock()
	t.conns[c] = struct{}{}
	t.mu.Unlock()

	err := t.deliverAll(c)
	why := causeOf(err)
	if why == malformed || why == noRoom || why == forbidden {
		t.warn(fmt.Errorf("read from %s: %w", s.RemoteAddr(), err))
	}
	c.close(why)
	c.dropWaiting(&t.sending)
	c.writer.Wait() // it may know the cause
	t.closes[c.closed.Load()].Add(1)
	return err
}

func (t *Transport) deliverAll(c *conn) error {
	size := readBufferBytes
	if c.peerKey == nil {
		size = recordBytes // there is no buffer of TLS's beneath
	}
	in, packets := bufio.NewReaderSize(c.stream, size), wire.Receiver{Room: &t.receiving}
	defer packets.Close()
	var told time.Time
	for t.ctx.Err() == nil && !c.isRevoked() {
		f, err := packets.Next(in)
		if err == nil {
			err = c.check(f)
		}
		if err != nil {
			return err
		}
		c.used.Store(true)
		c.heard.Store(true)
		t.acks.heard(c)
		c.unanswered.Store(0)
		c.bypassed.Store(false)
		c.unfinished.Store(packets.Unfinished())
		noteFirst(&c.firstHeard, f)
		if f.From != 0 && (f.From != c.peer.ID || !c.adopted.Load()) {
			t.adopt(c, f.Header)
		}
		t.datagrams.noteAnswers(c, f)
		if f.Arriving && time.Since(told) >= arrivingInterval {
			told = time.Now()
			t.onFrame(f)
		} else if !f.Empty() {
			t.onFrame(f)
		}
	}
	return t.ctx.Err()
}
