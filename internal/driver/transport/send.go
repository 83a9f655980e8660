package transport

import (
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	// defaultRoom is what Options.SendBytes and ReceiveBytes mean by zero.
	defaultRoom = 128 << 20
	// maxQueuedBytes is the backlog of large messages, and of small ones, beyond which more
	// to that peer are dropped. The one that crosses it is still taken, whatever its size.
	maxQueuedBytes = 32 << 20
	// maxWaitingBytes is the same while dialling, when the peer may well be dead.
	maxWaitingBytes = 4 << 20
	// A small frame waits behind at most unsentBytes in the kernel, and as much in the write
	// that is under way. Left alone, the kernel would take megabytes.
	unsentBytes = 32 << 10
	// recordBytes bounds a TLS record, since the receiver keeps a buffer for the largest that it ever got.
	recordBytes = 4 << 10
	// A frame of busyItems or more is the sign of a loaded sender, which has better
	// things to do than to encrypt and write it, and the next busyFrames, if it has another processor.
	busyItems, busyFrames = 8, 8
)

// room counts the bytes of large messages on all connections together, in one direction.
// It implements wire.Room.
type room struct {
	limit int64
	used  atomic.Int64
}

// Take lets the message that crosses the limit in, so that one of any size can pass.
func (r *room) Take(bytes int) bool {
	if r.used.Add(int64(bytes))-int64(bytes) < r.limit {
		return true
	}
	r.Give(bytes)
	return false
}

func (r *room) Give(bytes int) { r.used.Add(-int64(bytes)) }

// scratch lends the buffers that packets are written into, so that an idle connection holds none.
var scratch = sync.Pool{New: func() any { return new([]byte) }}

func borrow() *[]byte {
	b := scratch.Get().(*[]byte)
	*b = (*b)[:0]
	return b
}

// send never blocks. It writes the frame itself if that is quick, and otherwise leaves it
// to the connection's one writing goroutine.
func (c *conn) send(f *wire.Frame, shared *room, own *link, handOff bool) {
	c.used.Store(true)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pace.learn(own, f.ToLinkRate)
	c.pace.toAnchor = f.ToAnchor
	// One peer that has stopped reading must leave room for the others.
	limit, ownLimit := maxQueuedBytes, int(min(maxQueuedBytes, shared.limit/2))
	if c.socket == nil {
		limit, ownLimit = maxWaitingBytes, min(ownLimit, maxWaitingBytes)
	}
	if c.ready == nil {
		c.ready = borrow()
	}
	if c.ended || len(*c.ready) >= ownLimit {
		return
	}
	noteFirst(&c.firstSent, f)
	*c.ready = c.out.Append(*c.ready, f, func(copies int) bool {
		c.account(shared)
		queued, copied := c.out.Backlog()
		return queued < limit && (copies < wire.LargeBytes || (copied < ownLimit && shared.used.Load() < shared.limit))
	})
	c.account(shared)
	if c.busyFor = max(c.busyFor-1, 0); len(f.Shard)+len(f.Requests)+len(f.Replies) >= busyItems && runtime.GOMAXPROCS(0) > 1 {
		c.busyFor = busyFrames
	} else if handOff {
		c.busyFor = max(c.busyFor, 1)
	}
	c.startWriting(shared)
}

// account brings the shared count up to date. It needs the lock.
func (c *conn) account(shared *room) {
	if _, copied := c.out.Backlog(); copied != c.counted {
		shared.used.Add(int64(copied - c.counted))
		c.counted = copied
	}
}

// startWriting sees to it that all that waits is written. It needs the lock.
func (c *conn) startWriting(shared *room) {
	if c.socket == nil || c.writing || c.ended || c.ready == nil {
		return
	}
	var unwritten *[]byte
	if queued, _ := c.out.Backlog(); queued == 0 && c.busyFor == 0 {
		unwritten, c.ready = c.seal(c.ready), nil
		n, err := c.socket.polled.TryWrite(*unwritten)
		if err != nil {
			c.close(causeOf(err))
		}
		if *unwritten = append((*unwritten)[:0], (*unwritten)[n:]...); len(*unwritten) == 0 || err != nil {
			scratch.Put(unwritten)
			return
		}
	}
	c.writing = true
	c.writer.Go(func() { c.writeAll(unwritten, shared) })
}

// writeAll writes sealed bytes, which may be nil, and then all that waits.
func (c *conn) writeAll(sealed *[]byte, shared *room) {
	for {
		if sealed != nil {
			if _, err := c.socket.Conn.Write(*sealed); err != nil {
				c.close(causeOf(err))
				return
			}
			scratch.Put(sealed)
		}
		batch := c.takeBatch(shared)
		if batch == nil {
			return
		}
		sealed = c.seal(batch)
	}
}

// takeBatch returns the small frames that wait, and pieces of large ones for at least as
// many bytes, so that neither starves. With nothing left it ends the turn at writing.
func (c *conn) takeBatch(shared *room) *[]byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	batch := c.ready
	if queued, _ := c.out.Backlog(); queued > 0 && !c.pace.resting {
		if batch == nil {
			batch = borrow()
		}
		c.reviewShare()
		if small := len(*batch); c.pace.applies() {
			*batch = c.out.AppendPiece(*batch, c.pace.window().pieceBytes())
			c.rest(len(*batch)-small, shared)
		} else {
			*batch = c.out.AppendPieces(*batch, max(small, unsentBytes))
		}
		c.account(shared)
	}
	c.ready, c.writing = nil, batch != nil
	return batch
}

// seal turns packets into the bytes for the socket. It is for whoever has the turn at writing.
func (c *conn) seal(packets *[]byte) *[]byte {
	if c.stream == net.Conn(c.socket) {
		return packets
	}
	sealed := borrow()
	c.socket.keep(*sealed)
	for record := range slices.Chunk(*packets, recordBytes) {
		if _, err := c.stream.Write(record); err != nil {
			c.close(causeOf(err))
			break
		}
	}
	*sealed = c.socket.keep(nil)
	scratch.Put(packets)
	return sealed
}

// dropWaiting forgets all that has not been written, once the connection has ended.
func (c *conn) dropWaiting(shared *room) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ready, c.out, c.ended = nil, wire.Sender{}, true
	c.account(shared)
}
