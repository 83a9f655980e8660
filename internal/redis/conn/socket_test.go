package conn

import (
	"fmt"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// socketBytes is what the gateway's kernel takes of a connection's input.
const socketBytes = 64 << 10

// socket is a connection, the two kernels between it and its client, and its driver. Input and closes take no time
// while there is room for them. Otherwise they wait in the client's kernel, until a round trip after there is.
type socket struct {
	w         *world
	conn      *Conn
	roundTrip time.Duration

	// unsent is in the client's kernel, and unread in the gateway's.
	unsent, unread []byte
	received       uint64
	lastInput      time.Duration
	// closed is the client's doing, and seenClosed what the gateway's kernel knows of it.
	closed, seenClosed bool
	// reads means that a client which has closed has only ended its input, and seenReset that the gateway's kernel knows otherwise.
	reads, seenReset bool
	// spared keeps looks from telling it of its close.
	spared         bool
	unacknowledged int
	// cutOffAt is from when the client's machine does not answer, or zero.
	cutOffAt time.Duration
	// gap and cut are for the next Arrival.
	gap, cut bool

	read                    Read
	paused, reading, taking bool
	wakeAt                  time.Duration
	done                    bool

	// The whole gateway stands still for so long after each read, or in the turn that handles it.
	stopsAfterRead, stopsInTurn time.Duration

	// partial is what the client has of its next reply. onReply may be nil.
	partial []byte
	replies []resp.Value
	onReply func()
}

func (w *world) dial() *socket {
	s := &socket{w: w, roundTrip: 20*time.Microsecond + w.upTo(ms), wakeAt: Never, gap: true}
	w.socks = append(w.socks, s)
	s.conn = w.shared.Open(int64(len(w.socks)), s)
	s.turn(s.conn.Handle)
	return s
}

func (s *socket) Traffic() Traffic {
	return Traffic{
		Known: true, Closed: s.seenClosed, InputEnded: s.seenClosed && !s.seenReset, Unread: len(s.unread), Unacknowledged: s.unacknowledged,
		Received: s.received, Deciphered: s.received, RoundTrip: s.roundTrip, Quiet: s.w.Mono() - s.lastInput, Unheard: max(s.w.Mono()-orNever(s.cutOffAt), 0),
	}
}
func (s *socket) Unread() int                 { return len(s.unread) }
func (s *socket) Addresses() (string, string) { return "client", "gateway" }
func (s *socket) Wake()                       { s.w.after(s.w.upTo(ms/10), func() { s.turn(s.conn.Handle) }) }
func (s *socket) Post(event func()) {
	s.w.leave(fmt.Sprint("post ", s.conn.pipe.id), func() { s.turn(event) })
}

func (s *socket) Sound() (stop func()) { return func() {} }

func (s *socket) Work(job func(Caller)) {
	go job(func(call router.Call) router.Result {
		done := make(chan router.Result, 1)
		call.Done = func(r router.Result) { done <- r }
		s.w.leave(fmt.Sprint("call ", s.conn.pipe.id, call.Hashes(), string(call.Body)), func() { s.turn(func() { s.conn.Call(call) }) })
		select {
		case r := <-done:
			return r
		case <-s.w.t.Context().Done(): // the test has failed
			return router.Result{Err: errLeft}
		}
	})
}

func (s *socket) turn(event func()) {
	if s.done {
		return
	}
	s.conn.Advance()
	event()
	state := s.conn.Flush()
	if s.done = state.Done; s.done {
		s.conn.Close()
		return
	}
	if state.Read.Space != nil {
		s.read = state.Read
		s.wakeReader()
	}
	if state.Output && !s.taking {
		s.taking = true
		s.w.after(s.w.upTo(ms/5), s.writeOutput)
	}
	if at := state.Wake; at < s.wakeAt {
		s.wakeAt = at
		s.w.after(max(at-s.w.Mono(), 0), func() {
			if s.wakeAt == at {
				s.wakeAt = Never
				s.turn(s.conn.Handle)
			}
		})
	}
}

func (s *socket) pauseReader(paused bool) {
	s.paused = paused
	s.wakeReader()
}

func (s *socket) wakeReader() {
	if !s.reading && s.read.Space != nil && (len(s.unread) > 0 || s.seenClosed) {
		s.reading = true
		s.w.after(s.w.upTo(ms/5), s.readInput)
	}
}

func (s *socket) readInput() {
	if s.reading = false; s.paused || s.done {
		return
	}
	n := copy(s.read.Space, s.unread)
	a := Arrival{From: s.received - uint64(len(s.unread)), At: s.w.Mono(), Gap: s.gap, Cut: s.cut}
	if s.read, s.unread = (Read{}), s.unread[n:]; n == 0 {
		s.turn(func() { s.conn.EndInput(); s.conn.Handle() })
		return
	}
	s.gap, s.cut = len(s.unread) == 0, len(s.unsent) > 0
	if s.w.after(s.roundTrip, s.carry); n >= 2*BacklogBytes {
		s.turn(s.conn.Backlogged)
	}
	s.w.look()
	time.Sleep(s.stopsAfterRead)
	s.turn(func() {
		s.conn.Receive(n, a)
		time.Sleep(s.stopsInTurn)
		s.conn.Handle()
	})
}

// look is what a driver does between a read and Receive.
func (w *world) look() {
	for _, s := range w.socks {
		if s.seenClosed && !s.conn.pipe.hungUp && !s.spared {
			s.turn(s.conn.HangUp)
		} else if len(s.unread) >= BacklogBytes && !s.conn.Blind() {
			s.turn(s.conn.Backlogged)
		}
	}
}

func (s *socket) writeOutput() {
	var out []byte
	s.turn(func() { s.taking, out = false, s.conn.Output() })
	if out == nil {
		return
	} else if s.seenReset {
		s.turn(func() { s.conn.Break(); s.conn.Wrote(out) })
		return
	}
	data := string(out)
	s.unacknowledged += len(data)
	s.w.after(s.roundTrip/2, func() {
		reset := s.closed && !s.reads
		s.deliver(data)
		s.w.after(s.roundTrip/2, func() {
			if s.unacknowledged -= len(data); reset {
				s.unsent, s.seenReset = nil, true
				s.carry()
			}
		})
	})
	s.turn(func() { s.conn.Wrote(out) })
}

func (s *socket) deliver(data string) {
	for s.partial = append(s.partial, data...); !s.closed || s.reads; {
		reply, rest, err := resp.Parse(s.partial)
		if err != nil {
			return
		}
		if s.partial, s.replies = rest, append(s.replies, reply); s.onReply != nil {
			s.onReply()
		}
	}
}

// carry moves what fits from the client's kernel to the gateway's.
func (s *socket) carry() {
	if n := min(len(s.unsent), socketBytes-len(s.unread)); n > 0 {
		s.unread, s.unsent = append(s.unread, s.unsent[:n]...), s.unsent[n:]
		s.received, s.lastInput = s.received+uint64(n), s.w.Mono()
	}
	s.seenClosed = s.closed && len(s.unsent) == 0
	s.wakeReader()
}

// send writes commands, whose words are split at spaces, all at once.
func (s *socket) send(commands ...string) {
	held := len(s.unsent) > 0
	for _, c := range commands {
		s.unsent = resp.AppendCommand(s.unsent, strings.Fields(c)...)
	}
	if !held {
		s.carry()
	}
}

func (s *socket) close() {
	if s.closed = true; len(s.unsent) == 0 {
		s.carry()
	}
}
