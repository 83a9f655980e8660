package gateway

import (
	"bytes"
	"net"
	"time"

	"github.com/gammazero/deque"

	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A client's close travels behind all that it has sent, so a gateway that stopped reading would not see it,
// and would go on with writes that the client has since replaced on another connection. So while a
// connection's reader waits, another goroutine reads ahead.
//
// When that has no more room the connection is blind. Its writes in flight are then fenced, and further
// calls start only once a reply has had time to reach the client, whose kernel resets a closed connection.
// Their writes are fenced before that reply leaves, since the client may close as soon as it has read it.
// journal/given-up-writes.md has the options.

const (
	// aheadBytes bounds what is read ahead for a connection.
	aheadBytes = 4 << 20
	// backlogBytes is well below what a socket takes before it holds its sender back.
	backlogBytes = 16 << 10
	// idleAheadBytes is the buffer of a read that may wait for long.
	idleAheadBytes = 512
	// probeSlack is how long a reset may take beyond two round trips, and probeStep how often it is looked for.
	probeSlack, probeStep = time.Millisecond, 100 * time.Microsecond
)

// input is what has been read ahead. The pipeline's lock guards it.
type input struct {
	chunks deque.Deque[[]byte]
	bytes  int
	// waits counts the things other than input that the reader is waiting for.
	waits int
	// reading means that the goroutine which reads ahead has the connection.
	reading bool
	// catchingUp means that the reader is waiting for it to empty the socket.
	catchingUp bool
	// blind means that the client may have closed its end unseen.
	blind bool
	// replied means that there has been output since the last probe, and probing that one is under way.
	replied, probing bool
}

// Read is for the reader. It returns what was read ahead before it reads the connection.
func (p *pipeline) Read(b []byte) (int, error) {
	p.mu.Lock()
	in := &p.in
	for in.reading && in.chunks.Len() == 0 {
		p.progress.Wait()
	}
	if in.chunks.Len() == 0 {
		blind := in.blind
		p.mu.Unlock()
		n, err := p.session.conn.Read(b)
		if blind {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.seeIfDrained()
		}
		return n, err
	}
	defer p.mu.Unlock()
	n := 0
	for n < len(b) && in.chunks.Len() > 0 {
		chunk := in.chunks.PopFront()
		taken := copy(b[n:], chunk)
		if n += taken; taken < len(chunk) {
			in.chunks.PushFront(chunk[taken:])
		}
	}
	p.holdAhead(-n)
	return n, nil
}

func (p *pipeline) hasReadAhead() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.in.bytes > 0
}

func (p *pipeline) holdAhead(n int) {
	p.in.bytes += n
	p.server.held.Add(int64(n))
}

// beginWait says that the reader waits for something other than input, until endWait.
func (p *pipeline) beginWait() {
	if p.in.waits++; !p.in.reading && !p.hungUp && p.session.trusted && p.roomAhead() {
		p.in.reading = true
		go p.keepReading(p.session.conn)
	}
}

func (p *pipeline) endWait() { p.in.waits-- }

// catchUp reads ahead at once if the kernel has so much input that a close may be waiting behind it,
// and then looks for closes. No call starts meanwhile: the reader's next flush or wait starts them.
func (p *pipeline) catchUp(noticeHangups func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.in.blind && unreadBytes(p.session.socket) >= backlogBytes {
		p.in.catchingUp = true
		for p.beginWait(); p.in.reading && unreadBytes(p.session.socket) > 0; {
			p.progress.Wait()
		}
		p.endWait()
	}
	p.mu.Unlock()
	noticeHangups()
	p.mu.Lock()
	p.in.catchingUp = false
}

// unlocked lets go of the lock while the reader waits.
func (p *pipeline) unlocked(wait func()) {
	p.beginWait()
	p.mu.Unlock()
	wait()
	p.mu.Lock()
	p.endWait()
}

// roomAhead reports whether more may be read ahead, and if not turns the connection blind.
// Reading ahead stops well before the gateway is short of memory, so that it causes no refusal.
func (p *pipeline) roomAhead() bool {
	if p.in.bytes < aheadBytes && p.server.held.Load() < int64(p.server.Memory.Commands/4) {
		return true
	}
	if !p.in.blind {
		p.in.blind = true
		p.fenceWrites()
	}
	return false
}

// keepReading leaves an error for the reader, whose own read gets one too.
func (p *pipeline) keepReading(conn net.Conn) {
	size := idleAheadBytes
	for more := true; more; {
		buf := make([]byte, size)
		n, err := conn.Read(buf)
		if size = resp.BufferBytes; n < len(buf) {
			size, buf = idleAheadBytes, bytes.Clone(buf[:n])
		}
		p.mu.Lock()
		if n > 0 && !p.ended {
			p.in.chunks.PushBack(buf)
			p.holdAhead(n)
			p.seeIfDrained()
		}
		more = err == nil && p.in.waits > 0 && p.roomAhead()
		p.in.reading = more
		p.progress.Signal()
		p.mu.Unlock()
	}
}

// seeIfDrained ends blindness once the kernel holds no input for a close to wait behind.
func (p *pipeline) seeIfDrained() {
	if p.in.blind && unreadBytes(p.session.socket) == 0 {
		p.in.blind = false
		p.send()
	}
}

// mustWait reports whether calls may not start yet. A fence is lifted only once no call is in flight,
// so that none starts beside it. A probe counts as one. With no reply to come, there is no probe to wait for.
func (p *pipeline) mustWait() bool {
	switch {
	case p.hungUp:
		return false
	case p.fence != nil || p.in.probing || p.in.catchingUp || (p.in.blind && p.inFlight > 0):
		return true
	case p.in.blind && p.in.replied:
		p.in.probing = true
		p.inFlight++
		p.fenceOps(p.nextOps)
		go p.probe()
		return true
	}
	return false
}

// nextOps returns the commands of a lane that may be in its next call. Fencing all of a queue that goes
// one by one would make every other connection wait, when many are blind for want of memory.
func (p *pipeline) nextOps(l *lane) []*op {
	if l != &p.queue || len(l.ops) == 0 || !l.ops[0].queues() || p.batchLen() > 0 {
		return l.ops
	}
	n := 1
	for n < len(l.ops) && l.ops[n].sharesTag(l.ops[0]) {
		n++
	}
	return l.ops[:n]
}

// windowFull reports whether the reader has added enough commands for now. On a blind connection it adds
// a second window behind the calls in flight, for the next probe to fence, and none during that probe.
func (p *pipeline) windowFull() bool {
	if p.in.blind && p.inFlight > 0 {
		return p.in.probing || p.ops.Len() >= 2*window
	}
	return p.ops.Len() >= window
}

// probe waits until the latest replies have reached the client, and then starts the calls that waited.
func (p *pipeline) probe() {
	for sent := time.Now(); ; time.Sleep(probeStep) {
		p.mu.Lock()
		unwritten := len(p.out)+p.writing > 0 && !p.broken
		p.mu.Unlock()
		q := outputOf(p.session.socket)
		if q.unacknowledged == 0 && unwritten && q.known {
			sent = time.Now()
		} else if q.unacknowledged == 0 || time.Since(sent) > 2*q.roundTrip+probeSlack {
			break // a client that leaves replies unread resets the connection as it closes
		}
	}
	p.server.giveUpClosed(0)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.in.replied, p.in.probing = false, false
	p.startCalls() // before the probe ends, which would lift the fence
	p.noteEnd()
	p.send()
}

// output is what the kernel knows of a connection's replies.
type output struct {
	known          bool
	unacknowledged int           // bytes
	roundTrip      time.Duration // the least seen
}
