package gateway

import (
	"bytes"
	"time"

	"github.com/gammazero/deque"

	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A client's close travels behind all that it has sent, so a gateway that stopped reading would not see it,
// and would go on with writes that the client has since replaced on another connection. So while a
// connection's reader waits, another goroutine reads ahead. blind.go is for when that is not enough.

const (
	// aheadBytes bounds what is read ahead for a connection, except for a probe, a ban that awaits calm, or a client that has yet to read.
	aheadBytes = 4 << 20
	// idleAheadBytes is the buffer of a read that may wait for long.
	idleAheadBytes = 512
)

// input is what has been read ahead. The pipeline's lock guards it.
type input struct {
	chunks deque.Deque[chunk]
	bytes  int
	// waits counts the things other than input that the reader is waiting for.
	waits int
	// reading means that the goroutine which reads ahead has the connection.
	reading bool
	// failed means that it has met the end of the input, or an error.
	failed bool
	// probes counts those that wait for more input, which lift aheadBytes.
	probes int
	place  place
	// watchingJam means that watchForJam has a timer.
	watchingJam bool
	// taken is when the reader last took any. While it goes on, it is only waiting its turn.
	taken time.Time
}

// chunk is what one read returned.
type chunk struct {
	data []byte
	arrival
}

// Read is for the reader. It returns what was read ahead before it reads the connection.
func (p *pipeline) Read(b []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	in := &p.in
	for in.reading && in.chunks.Len() == 0 {
		p.progress.Wait()
	}
	if in.chunks.Len() == 0 {
		n, a, err := p.readSocket(b)
		p.session.came, p.session.cameBytes = a, n
		return n, err
	}
	n := 0
	for p.session.came = in.chunks.Front().arrival; n < len(b) && in.chunks.Len() > 0; {
		if n > 0 && in.chunks.Front().gap && len(p.bans.counts) > 0 {
			break // a ban ends only at a gap, which the reader must see
		}
		c := in.chunks.PopFront()
		p.session.came.at, p.session.came.filled = c.at, c.filled
		taken := copy(b[n:], c.data)
		if n += taken; taken < len(c.data) {
			in.chunks.PushFront(chunk{c.data[taken:], arrival{from: c.from, at: c.at, filled: c.filled}})
		}
	}
	p.session.cameBytes = n
	p.holdAhead(-n)
	in.taken = time.Now()
	return n, nil
}

// readSocket lets go of the lock while it reads.
func (p *pipeline) readSocket(b []byte) (int, arrival, error) {
	p.mu.Unlock()
	began, first := time.Since(p.server.started), p.session.meter.to.Load() == 0
	n, a, err := p.session.meter.readFrom(p.session.conn, b)
	a.at = time.Since(p.server.started)
	// Input that waited to be accepted, or while a thread was asking for it, shows that the gateway stood still.
	stale := n > 0 && (first || a.at-began > p.server.WriteHold) && p.server.isStale(trafficOf(p.session.socket).quiet)
	p.mu.Lock()
	if stale {
		p.banStaleInput()
	}
	if n >= 2*backlogBytes {
		p.goBlind() // it may have emptied a full socket
	}
	p.watchForCalm()
	return n, a, err
}

// isStale reports whether input of some age has had its hold. What came before the gateway was ready has not.
func (s *server) isStale(age time.Duration) bool {
	return age > s.WriteHold && age < time.Since(s.started)
}

func (p *pipeline) hasReadAhead() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.in.bytes > 0
}

// beginWait says that the reader waits for something other than input, until endWait.
func (p *pipeline) beginWait() {
	if p.session.trusted {
		p.in.waits++
		p.readAhead()
	}
}

func (p *pipeline) endWait() {
	if p.session.trusted {
		p.in.waits--
	}
}

func (p *pipeline) readAhead() {
	if !p.in.reading && !p.in.failed && p.in.waits > 0 && !p.hungUp && p.roomAhead() {
		p.in.reading = true
		go p.keepReading()
	}
}

// unlocked lets go of the lock while the reader waits.
func (p *pipeline) unlocked(wait func()) {
	p.beginWait()
	p.mu.Unlock()
	wait()
	p.mu.Lock()
	p.endWait()
}

// roomAhead reports whether more may be read ahead. That stops before the gateway is short of memory, so that it causes no refusal.
func (p *pipeline) roomAhead() bool {
	held, all := p.server.held.Load(), int64(p.server.Memory.Commands)
	return p.in.place.hasRoom() || (p.in.bytes < aheadBytes && held < all/4) || ((p.in.probes > 0 || len(p.bans.due)+len(p.bans.reported) > 0 || p.awaitsClient()) && held < all*3/8)
}

// awaitsClient reports whether commands wait because replies are unread. Many clients read none until they have written a whole pipeline.
func (p *pipeline) awaitsClient() bool { return p.tooMuch(2 * (len(p.out) + p.writing)) }

// watchForJam is for a reader that waits. It drops a client that reads no reply while the gateway can take no more of its input.
func (p *pipeline) watchForJam() {
	if p.in.watchingJam || !p.awaitsClient() {
		return
	}
	p.in.watchingJam = true
	time.AfterFunc(jamTime/10, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		c := p.session
		p.in.watchingJam = false
		p.readAhead()
		began := time.Duration(c.writeBegan.Load())
		switch {
		case p.in.waits == 0 || p.broken:
		case p.in.reading || time.Since(p.in.taken) < jamTime || began == 0 || time.Since(p.server.started)-began < jamTime || unreadBytes(c.socket) < backlogBytes:
			p.watchForJam()
		default:
			p.server.Log.Warn("dropping a client that writes a pipeline too long to hold, and reads no reply", "addr", c.socket.RemoteAddr(), "name", *c.name.Load(), "bytes", p.held+p.in.bytes)
			c.socket.Close()
		}
	})
}

// keepReading leaves an error for the reader, whose own read gets one too.
func (p *pipeline) keepReading() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for size := idleAheadBytes; p.in.reading; p.progress.Signal() {
		buf := make([]byte, size)
		n, a, err := p.readSocket(buf)
		if size = resp.BufferBytes; n < len(buf) {
			size, buf = idleAheadBytes, bytes.Clone(buf[:n])
		} else if !p.sight.blind.Load() && unreadBytes(p.session.socket) >= backlogBytes {
			p.goBlind()
		}
		if n > 0 && !p.ended {
			p.in.chunks.PushBack(chunk{buf, a})
			p.holdAhead(n)
		}
		p.in.failed = err != nil
		p.in.reading = !p.in.failed && p.in.waits > 0 && p.roomAhead()
	}
}
