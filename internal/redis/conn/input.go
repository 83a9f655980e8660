package conn

import (
	"bytes"
	"time"

	"github.com/gammazero/deque"

	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A client's close travels behind all that it has sent, so a gateway that stopped reading would not see it, and would go on
// with writes that the client has since replaced on another connection. So input is read ahead while commands wait.
// blind.go is for when that is not enough.

const (
	// aheadBytes bounds what is read ahead for a connection, except for a probe, a ban that awaits calm, or a client that has yet to read.
	aheadBytes = 4 << 20
	// idleAheadBytes is the buffer of a read ahead that may wait for long. It may get the start of the next pipeline.
	idleAheadBytes = openingBytes
	// jamTime is how long a client may read no reply while the gateway can take no more of its input.
	jamTime = 5 * time.Second
)

// Arrival is how the input of one read came.
type Arrival struct {
	// From is where the socket's latest read began in the stream, below any TLS.
	From uint64
	// At is when the read returned.
	At time.Duration
	// Gap means that the socket was empty before it, and Cut that this was within a TLS record or after a full packet.
	Gap, Cut bool
	// Filled means that it ends with a full packet, and not within a TLS record.
	Filled bool
}

// chunk is what one read ahead has returned.
type chunk struct {
	data []byte
	Arrival
}

// input is what has come and has yet to be handled.
type input struct {
	reader resp.Reader
	// held is what is counted for the command that is arriving, and listHeld for the words of one that waits.
	held, listHeld int
	unfinished     hoard
	// came is how the reader's latest input did.
	came Arrival
	// earliest is the earliestArrival of the latest read.
	earliest time.Duration
	flow     flow
	// opens means that the reader's next input begins a volley.
	opens bool
	// streaming means that a read has filled its buffer since the commands were last sent.
	streaming bool

	// chunks have been read ahead, and taken is when the reader last had any.
	chunks deque.Deque[chunk]
	bytes  int
	taken  time.Duration
	place  place
	// flooded means that the last read ahead filled its buffer.
	flooded bool

	// lentAt is when the Read under way was asked for, or zero, and ahead is its space unless it is the reader's.
	lentAt time.Duration
	ahead  []byte
	// stalled means that commands wait for something other than input.
	stalled bool
	// closed means that the input has ended, and over that no more commands will be handled.
	closed, over bool
	// jamCheck is when to look for a jam next, or zero.
	jamCheck time.Duration
}

func (in *input) pending() bool { return in.bytes > 0 || in.reader.Midway() }

func (c *Conn) nextRead() Read {
	in := &c.in
	if in.lentAt != 0 || in.closed || in.over || (in.stalled && !c.readsAhead()) {
		return Read{}
	}
	switch in.lentAt = c.pipe.now; {
	case !in.stalled:
		return Read{c.readerSpace(), in.pending()}
	case in.flooded:
		in.ahead = make([]byte, resp.BufferBytes)
	default:
		in.ahead = make([]byte, idleAheadBytes)
	}
	return Read{in.ahead, in.pending()}
}

func (c *Conn) readsAhead() bool {
	return c.session.trusted && !c.pipe.hungUp && !c.stops() && c.pipe.roomAhead()
}

// Receive takes in that some bytes have been read into the Space. Every close that was to be seen after that read must have been told to its connection.
func (c *Conn) Receive(n int, a Arrival) {
	in, p := &c.in, &c.pipe
	// The gateway may have stood still if the input waited to be accepted, or if its read was asked for long ago. That includes the time since the read.
	stoodStill := a.From == 0 || p.now-in.lentAt > p.shared.WriteHold
	ahead := in.ahead
	in.earliest = c.earliestArrival(a)
	if in.ahead, in.lentAt, p.sight.checked = nil, 0, a.At; in.over {
		return
	}
	if stoodStill || p.retries.pause.hidesClose(p.now) {
		if age := p.host.Traffic().Quiet; stoodStill && p.shared.isStale(age, p.now) {
			p.noteStale(age)
		} else {
			p.retries.pause.noteInput(p.now-age, p.caughtUp())
		}
	}
	if a.At-in.earliest > p.shared.WriteHold+2*BeatEvery {
		p.bans.addStale()
	}
	if p.watchForCalm(); p.caughtUp() {
		p.company, in.opens = 0, c.session.trusted
	}
	if ahead == nil {
		midway := in.reader.Midway()
		in.reader.Filled(n)
		c.noteInput(n, a, midway)
		return
	}
	if in.flooded = n == len(ahead); in.flooded {
		in.streaming = true
	} else {
		ahead = bytes.Clone(ahead[:n])
	}
	in.chunks.PushBack(chunk{ahead, a})
	p.holdAhead(n)
}

// isStale reports whether input of some age has had its hold. What came before the gateway was ready has not.
func (s *Shared) isStale(age, now time.Duration) bool {
	return age > s.WriteHold && age < now-s.started.Mono
}

// EndInput takes in that a read has met the end of the input, or an error.
func (c *Conn) EndInput() {
	if c.in.closed, c.in.ahead, c.in.lentAt = true, nil, 0; c.session.blocking {
		c.pipe.hangUp()
	}
}

// Left reports whether the input has ended.
func (c *Conn) Left() bool { return c.in.closed }

// noteInput takes in some bytes that the reader has got. Midway means that they continue a command.
func (c *Conn) noteInput(n int, a Arrival, midway bool) {
	in := &c.in
	if in.flow.arrive(a, n, midway) && !c.session.tx.open {
		c.pipe.at = a.From
	}
	if in.opens {
		in.opens = false
		c.session.beginVolley(in.reader.Latest(n))
	}
	in.came, in.streaming = a, in.streaming || in.reader.Full()
}

// takeAhead gives the reader some of what was read ahead.
func (c *Conn) takeAhead() {
	in, p := &c.in, &c.pipe
	midway, space, a, n := in.reader.Midway(), c.readerSpace(), in.chunks.Front().Arrival, 0
	for n < len(space) && in.chunks.Len() > 0 {
		if n > 0 && in.chunks.Front().Gap && len(p.bans.counts) > 0 {
			break // a ban ends only at a gap, which the flow must see
		}
		next := in.chunks.PopFront()
		taken := copy(space[n:], next.data)
		if n, a.At, a.Filled = n+taken, next.At, next.Filled; taken < len(next.data) {
			in.chunks.PushFront(chunk{next.data[taken:], Arrival{From: next.From, At: next.At, Filled: next.Filled}})
		}
	}
	in.reader.Filled(n)
	in.taken, p.sight.checked = p.now, 0 // a close may have come behind it since
	p.holdAhead(-n)
	c.noteInput(n, a, midway)
}

// readerSpace fits the reader to the command that is arriving, and counts its memory beyond what every connection may have.
func (c *Conn) readerSpace() []byte {
	in, free := &c.in, lightBytes
	if c.pipe.lean {
		free = resp.BufferBytes
	}
	c.pipe.shared.hold(&in.held, max(in.reader.Size()+resp.ListBytes(in.reader.Announced())-free, 0))
	in.unfinished.set(in.held, c.pipe.now)
	return in.reader.Space()
}

// Handle runs the commands that have come, as far as they can go. It can take long, unlike the other events.
func (c *Conn) Handle() {
	in, p, s := &c.in, &c.pipe, &c.session
	if in.over {
		return
	}
	for c.handleBuffered(); !in.stalled && !s.quitting && in.chunks.Len() > 0; c.handleBuffered() {
		c.takeAhead()
	}
	if c.stopsBehindReply && p.ops.Len() == 1 && p.ops.Front().body != nil && !p.ops.Front().write && p.company == 1 && !in.pending() {
		c.stopAt = p.now
	}
	// For short words, their list is most of the memory.
	if s.then == nil {
		s.words = 0
	}
	p.shared.hold(&in.listHeld, resp.ListBytes(s.words))
	if in.stalled {
		return
	}
	if in.flow.expect(in.reader.Midway()); in.ahead != nil {
		c.readerSpace() // since that read may take long
	}
	// An ordered connection reads on first, since one batch takes fewer rounds than two, and a close may be waiting behind that input.
	// So does a blind connection, which may then be calm, and need no fence.
	ends := s.quitting || in.closed || p.broken || c.stops() || p.now >= c.timeout()
	readsOn := in.streaming && s.trusted && (s.ordered() || p.sight.blind.Load())
	if ends || !readsOn || p.host.Unread() == 0 {
		in.streaming = false
		p.send()
	}
	if !ends {
		return
	}
	if in.over = true; in.closed && !s.quitting {
		p.noteClose(p.host.Traffic())
		if !p.isHalfClosed() {
			p.left = true
			p.hangUp()
		}
	}
	p.shared.hold(&in.held, 0)
	in.unfinished = hoard{}
	s.endTransaction()
	in.chunks.Clear()
	p.holdAhead(-in.bytes)
}

// handleBuffered runs the reader's commands until it needs more input, or they are stalled.
func (c *Conn) handleBuffered() {
	in, p, s := &c.in, &c.pipe, &c.session
	var handled int64
	for in.stalled = false; !s.quitting || s.then != nil; {
		if c.blocked() {
			p.send()
			if c.blocked() {
				in.stalled = s.then != nil || in.pending()
				break
			}
		}
		if s.resume() {
			continue
		}
		in.reader.Limits = s.limits(in.held > 0)
		args, err := in.reader.Next()
		if args == nil && err == nil {
			break
		}
		handled++
		if in.flow.noteCommand(); err == nil {
			in.unfinished.set(0, p.now)
		}
		s.take(args, err, in.came.At)
	}
	p.shared.commands.Add(handled)
}

// blocked reports whether the session must wait before it goes on.
func (c *Conn) blocked() bool {
	switch s, p := &c.session, &c.pipe; {
	case s.then != nil:
		return !s.ready()
	case !s.trusted: // so that it cannot pile up replies
		p.sight.keep = 0
		return p.held > 0
	default:
		return p.crowded()
	}
}

// timeout returns when a client has taken too long over its input. An idle one never has.
func (c *Conn) timeout() time.Duration {
	switch {
	case !c.session.trusted:
		return c.session.greeted + ClientTimeout
	case c.session.login.revokedAt != 0:
		return c.session.login.revokedAt + ClientTimeout
	case c.in.held > 0 && c.in.lentAt != 0:
		return c.in.lentAt + ClientTimeout
	}
	return Never
}

// inputWake returns when Handle will have something to do.
func (c *Conn) inputWake() time.Duration {
	in, p, s := &c.in, &c.pipe, &c.session
	switch {
	case in.over:
		return Never
	case !in.stalled && p.broken:
		return p.now
	case !in.stalled:
		return min(c.timeout(), c.stopsAt())
	case s.then == nil && p.ops.Len() > window*3/4 && !p.sight.blind.Load(): // so that commands are handled in batches
	case !c.blocked():
		return p.now
	}
	return min(orNever(in.jamCheck), orNever(s.pausedUntil))
}

func orNever(at time.Duration) time.Duration {
	if at == 0 {
		return Never
	}
	return at
}

// roomAhead reports whether more may be read ahead. That stops before the gateway is short of memory, so that it causes no refusal.
func (p *pipeline) roomAhead() bool {
	held, all := p.shared.held.Load(), int64(p.shared.Memory.Commands)
	urgent := p.probe.stage == awaitingInput || len(p.bans.due)+len(p.bans.reported) > 0 || p.awaitsClient()
	return p.in.place.hasRoom() || (p.in.bytes < aheadBytes && held < all/4) || (urgent && held < all*3/8)
}

// awaitsClient reports whether commands wait because replies are unread. Many clients read none until they have written a whole pipeline.
func (p *pipeline) awaitsClient() bool { return p.tooMuch(2 * (len(p.out) + p.writing)) }

// jammed reports whether the client has long read no reply, while the gateway could take no more of its input.
func (c *Conn) jammed() bool {
	in, p := &c.in, &c.pipe
	switch {
	case !in.stalled || p.broken || !p.awaitsClient():
		in.jamCheck = 0
		return false
	case p.now < in.jamCheck:
		return false
	}
	if in.jamCheck = p.now + jamTime/10; in.lentAt != 0 || c.readsAhead() || p.now-in.taken < jamTime {
		return false
	}
	t := p.host.Traffic()
	return t.WriteBegan != 0 && p.now-t.WriteBegan >= jamTime && t.Unread >= BacklogBytes
}
