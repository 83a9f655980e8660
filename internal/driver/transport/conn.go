package transport

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	// maxQueuedBytes is the backlog beyond which frames to a peer are dropped.
	// The frame that crosses it is still taken, whatever its size.
	maxQueuedBytes = 32 << 20
	// maxWaitingBytes is the same while dialling, when the peer may well be dead.
	maxWaitingBytes = 4 << 20
	readBufferBytes = 8 << 10
	// A frame of busyItems or more is the sign of a loaded sender, which has better
	// things to do than to encrypt and write it, and the next busyFrames.
	busyItems, busyFrames = 8, 8
)

// conn is one connection for frames.
type conn struct {
	opened  time.Time
	dialled cluster.Contact // its route, if this side opened it
	addr    string          // where it was dialled
	peer    cluster.Contact // the sender of its frames; written by its reader under Transport.mu
	peerKey ed25519.PublicKey
	adopted atomic.Bool // it is the route to peer
	used    atomic.Bool // a frame came or went since the last sweep

	mu      sync.Mutex
	out     wire.Stream
	socket  *socket  // nil until connected
	stream  net.Conn // the socket, or TLS over it
	waiting []byte   // frames sent before that, or left to a goroutine
	writing bool     // that goroutine is running
	busyFor int      // frames
}

// scratch lends the buffers that frames are encoded into, so that an idle
// connection holds none.
var scratch = sync.Pool{New: func() any { return new([]byte) }}

func (c *conn) send(f *wire.Frame) (err error) {
	c.used.Store(true)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.socket == nil {
		if len(c.waiting) < maxWaitingBytes {
			c.waiting, err = appendFrame(c.waiting, &c.out, f)
		}
		return err
	}
	if c.socket.queued.Load()+int64(len(c.waiting)) >= maxQueuedBytes {
		return nil
	}
	if c.busyFor = max(c.busyFor-1, 0); len(f.Shard)+len(f.Requests)+len(f.Replies) >= busyItems {
		c.busyFor = busyFrames
	}
	if c.writing || c.busyFor > 0 {
		if c.waiting == nil {
			c.waiting = (*scratch.Get().(*[]byte))[:0]
		}
		if c.waiting, err = appendFrame(c.waiting, &c.out, f); !c.writing {
			c.writing = true
			go c.writeWaiting()
		}
		return err
	}
	buf := scratch.Get().(*[]byte)
	defer scratch.Put(buf)
	if *buf, err = appendFrame((*buf)[:0], &c.out, f); err == nil {
		c.write(*buf)
	}
	return err
}

func (c *conn) writeWaiting() {
	for {
		c.mu.Lock()
		frames := c.waiting
		c.waiting, c.writing = nil, frames != nil
		c.mu.Unlock()
		if frames == nil {
			return
		}
		c.write(frames)
		scratch.Put(&frames)
	}
}

// write is for the holder of the lock, or while writing is set, for writeWaiting.
func (c *conn) write(b []byte) {
	// TLS writes each record apart. Gathering them saves a system call for each.
	gather := len(b) > 16<<10 && c.stream != net.Conn(c.socket)
	if gather {
		c.socket.gather()
		defer c.socket.release()
	}
	if _, err := c.stream.Write(b); err != nil {
		c.socket.Close()
	}
}

func (c *conn) dropWaiting() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiting, c.out = nil, wire.Stream{}
}

func (c *conn) hasWaiting() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.waiting) > 0
}

// serve sends what was waiting, then delivers frames until the connection ends.
func (t *Transport) serve(c *conn, s *socket, stream net.Conn) {
	defer s.Close()
	defer context.AfterFunc(t.ctx, func() { s.Close() })()
	if secured, ok := stream.(*tls.Conn); ok {
		c.peerKey = peerKey(secured.ConnectionState())
	}
	if err := s.direct.setStuckTimeout(); err != nil {
		t.warn(err)
	}
	s.stopBlocking()
	c.mu.Lock()
	c.socket, c.stream = s, stream
	if len(c.waiting) > 0 {
		c.write(c.waiting)
	}
	c.waiting = nil
	c.mu.Unlock()
	c.used.Store(true)
	t.mu.Lock()
	t.conns[c] = struct{}{}
	t.mu.Unlock()

	var frames wire.Stream
	in := bufio.NewReaderSize(stream, readBufferBytes)
	for t.ctx.Err() == nil {
		f, err := readFrame(in, &frames, s, &t.unfinished)
		if err != nil {
			if errors.Is(err, errMalformed) || errors.Is(err, errNoRoom) {
				t.warn(fmt.Errorf("read from %s: %w", s.RemoteAddr(), err))
			}
			return
		}
		c.used.Store(true)
		if f.From != 0 && (f.From != c.peer.ID || !c.adopted.Load()) {
			t.adopt(c, f.Header)
		}
		t.onFrame(f)
	}
}
