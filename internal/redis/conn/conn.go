// Package conn is a client's connection to a gateway, as a state machine. Bytes, closes and results go in, and
// calls and bytes come out. It does no I/O, reads no clock of its own and starts no goroutine.
//
// A driver gives each Conn turns, one at a time. Different connections may have theirs at once.
//
//	c.Advance()
//	// Any number of events, such as Receive, Handle, Wrote or one that was posted.
//	state := c.Flush() // when to come back, and what to do meanwhile
//
// Input (input.go) is cut into commands, which a session (handle.go) answers itself or turns into ops. A
// pipeline (pipeline.go) keeps those in one queue. Its executor (executor.go) runs them in batches, in order and in time
// (deadline.go), and takes in the results (results.go). No write follows one that failed (bans.go), or its client's close (blind.go). A lone read waits (patience.go),
// and so does a patient command (workers.go).
package conn

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
)

// Never is the Wake of a connection that only waits for events.
const Never time.Duration = math.MaxInt64

// ClientTimeout is how long a client may take to authenticate, to send more of a large command, or to read more of its replies.
const ClientTimeout = 30 * time.Second

// Host is the driver's side of one connection. None of its methods waits for the client.
type Host interface {
	// Traffic and Unread ask the kernel. Unread is the cheaper, and is the field of that name.
	Traffic() Traffic
	Unread() int
	// Sound has the kernel ask the client's for a sign of life every second, which Traffic.Unheard shows. It ends the connection only after two minutes without one.
	Sound() (stop func())
	// Addresses returns the client's and the gateway's. Any goroutine may call it.
	Addresses() (remote, local string)
	// Post runs an event in a turn of this connection, which may be at once. It is for any goroutine that holds no lock.
	Post(event func())
	// Wake brings about a turn soon. It is for any goroutine, also in another connection's turn.
	Wake()
	// Work starts a job outside the turns, and gives it a way to wait for Conn.Call.
	Work(job func(Caller))
}

// Caller makes a call and waits for its result. It is safe for concurrent use.
type Caller func(router.Call) router.Result

// Traffic is what is known of a socket. The kernel's part is zero if that does not say.
type Traffic struct {
	// Closed includes InputEnded, which means that the client may still read.
	Known, Closed, InputEnded bool
	Unread, Unacknowledged    int // bytes
	Received                  uint64
	// Deciphered is how much of that TLS has handed out. Without TLS it is all. EndsLikeAlert means that the rest may end with TLS's close.
	Deciphered    uint64
	EndsLikeAlert bool
	// RoundTrip is the least seen, and Quiet the time since input last came. Unheard is since anything did.
	RoundTrip, Quiet, Unheard time.Duration
	// WriteBegan is when the write that is under way did, or zero.
	WriteBegan time.Duration
}

// Read is a read that a connection wants, unless its Space is nil. It wants no other until Receive or EndInput.
type Read struct {
	Space []byte
	// Amid means that earlier input has yet to be handled.
	Amid bool
}

// State is what a connection wants of its driver after a turn.
type State struct {
	// Wake is when to call Handle, if nothing happens before. It may be now.
	Wake time.Duration
	Read Read
	// Output means that Conn.Output has some.
	Output bool
	// Done means that all is answered and written, so the socket is to be closed. Jammed means that it is to be closed at once.
	Done, Jammed bool
}

// Conn is one client's connection.
type Conn struct {
	session session
	pipe    pipeline
	in      input
	// stopAt is when to take no more input, once the gateway is stopping, and otherwise zero.
	stopAt time.Duration
	// stopsBehindReply means that a lone read brings that forward. Anything else may be the start of a pipeline.
	stopsBehindReply bool
	dismissed        bool
	// Each of killers is closed once the connection has no write under way. Gone means that they have been, and may be read outside the turns.
	killers []chan struct{}
	gone    atomic.Bool
}

// Open returns a new connection. Its id must be new too.
func (s *Shared) Open(id int64, host Host) *Conn {
	c, now := new(Conn), s.Mono()
	s.accepted.Add(1)
	s.open.Add(1)
	c.pipe.init(s, host, id, &c.in)
	c.pipe.now, c.pipe.lean = now, !takeOne(&s.roomy)
	c.in.reader.Lean = c.pipe.lean
	c.session.init(s, &c.pipe, &c.in.reader)
	return c
}

// Close is for when the socket has been closed, after State.Done.
func (c *Conn) Close() {
	c.pipe.leaveLine()
	if c.pipe.shared.open.Add(-1); !c.pipe.lean {
		c.pipe.shared.roomy.Add(1)
	}
}

// Advance begins a turn.
func (c *Conn) Advance() {
	c.pipe.beginTurn()
	if c.pipe.fenceWait.waiting {
		c.session.refuseOutlasted()
	}
	if c.pipe.retries.watching() { // a close must be seen before a late reply is written, or its resend would run: see resends.go
		c.pipe.recheck()
	}
}

// dismiss gives up all commands, and has the socket closed.
func (c *Conn) dismiss() {
	c.dismissed = true
	c.Break()
}

// Flush ends a turn.
func (c *Conn) Flush() State {
	p, in := &c.pipe, &c.in
	p.followed = in.stalled && (in.pending() || in.closed)
	if p.vigil != nil && !p.broken && c.session.waitsWithoutRight() {
		c.dismiss()
	}
	p.tick()
	p.volley.announce(p)
	switch s := &c.session; {
	case p.retries.awaitsRoom:
		p.retries.sound()
	case s.blocking && ((s.pausedUntil != 0 && in.pending()) || p.retries.stopSounding != nil):
		p.retries.sound() // for the commands behind it
	case p.vigil == nil && !s.blocking:
		p.retries.rest()
	}
	if in.over && !p.ended && p.settled() {
		p.end()
	}
	cutOff := c.session.deliver()
	c.session.login.report(p.id)
	p.activity.noteStates(&c.session)
	c.tellKillers()
	state := State{Read: c.nextRead(), Output: p.hasOutput(), Done: p.ended && len(p.out)+p.writing == 0, Jammed: c.jammed() || cutOff || c.dismissed}
	state.Wake = min(p.wake(), c.inputWake(), orNever(c.session.mailbox.lookAt))
	return state
}

// Output returns replies to write, or nil. It has no more until Wrote.
func (c *Conn) Output() []byte { return c.pipe.takeOutput() }

// Wrote takes back what Output has returned, once that is in the socket.
func (c *Conn) Wrote(written []byte) {
	c.session.login.used.ReplyBytes += int64(len(written))
	c.pipe.wrote(written)
}

// HangUp says that the client has closed its end, and may have gone on with another connection. None of its writes
// lands after a command that is submitted from now on. If it has only finished sending, it still gets its replies.
func (c *Conn) HangUp() { c.pipe.noteClose(c.pipe.host.Traffic()) }

// Break says that the socket has been closed, or cannot be written.
func (c *Conn) Break() {
	c.pipe.left, c.pipe.broken, c.pipe.over = true, true, true
	c.pipe.hangUp()
}

// Blind reports whether the connection knows that a close may be hidden behind its input. Any goroutine may call it.
func (c *Conn) Blind() bool { return c.pipe.sight.blind.Load() }

// Backlogged says that the socket holds BacklogBytes of input, or has just done so, or that the input may end with TLS's close.
func (c *Conn) Backlogged() { c.pipe.goBlind() }

// Recheck has the connection look at its socket.
func (c *Conn) Recheck() { c.pipe.checkSocket() }

// Unwatched says that other connections were heard from some time on, while this one's close could not have been seen.
func (c *Conn) Unwatched(since time.Duration) { c.pipe.sight.unseenSince = since }

// Call submits a call of the job that is under way. Its Done may be called at once.
func (c *Conn) Call(call router.Call) { c.pipe.call(call) }

// Known reports whether the client has been some user at some time. Any goroutine may call it.
func (c *Conn) Known() bool { return c.session.known.Load() }

// Name returns what the client calls itself. Any goroutine may call it.
func (c *Conn) Name() string { return c.pipe.labels.Load().name }

// Hoarded returns the memory that only the client can free, and has long left waiting.
func (c *Conn) Hoarded() int {
	now := c.pipe.now
	if c.in.stalled && c.pipe.retries.watching() { // the gateway has stopped reading, so the client can finish nothing
		c.in.unfinished.excuse(now)
		c.session.queued.excuse(now)
	}
	return c.pipe.unread.overdue(now) + c.in.unfinished.overdue(now) + c.session.queued.overdue(now)
}
