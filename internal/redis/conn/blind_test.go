package conn

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// play runs a story on a connection whose reader gets no processor, in a world whose shards serve nothing.
func play(t *testing.T, story func(*testing.T, *world, *socket)) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{Unordered: true, AllowFlush: true})
		for i := range w.awayUntil {
			w.awayUntil[i] = Never
		}
		s := w.dial()
		s.pauseReader(true)
		story(t, w, s)
		w.shared.held.Store(0)
		w.awayUntil = [shards]time.Duration{}
		w.run(time.Minute)
	})
}

// hand gives a connection some input, as if it had been read before what is in its socket.
func (s *socket) hand(input string) {
	n := copy(s.read.Space, input)
	s.read = Read{}
	s.turn(func() { s.conn.Receive(n, Arrival{At: s.w.Mono(), Gap: true}); s.conn.Handle() })
}

// backlog fills a socket, and has that noticed.
func (s *socket) backlog() {
	s.send("echo " + strings.Repeat("v", 2*BacklogBytes))
	s.w.look()
}

func (w *world) fenced() bool {
	return len(w.shared.fences.byTag[cluster.Hash([]byte("key"))])+len(w.shared.fences.byTag[anyTag]) > 0
}

// starve leaves a connection blind, with no room to read ahead and none in the reserve. Another has then used a key.
func (w *world) starve(s *socket, key string) {
	w.shared.held.Store(int64(w.shared.Memory.Commands) * 3 / 8)
	w.shared.reserve.free.Store(0)
	s.backlog()
	w.dial().hand("strlen " + key + "\r\n")
}

func TestAnotherReaderFencesTheWritesInFlightAheadOfABacklog(t *testing.T) {
	play(t, func(t *testing.T, w *world, s *socket) {
		s.hand("del key\r\n")
		if w.look(); w.sent("del") != 1 || w.fenced() {
			t.Fatal("the write is not simply in flight")
		}
		s.backlog()
		w.dial().hand("get key\r\n")
		if w.run(100 * ms); w.sent("get") > 0 {
			t.Fatal("a later command has overtaken a write whose close may be hidden")
		}
		s.pauseReader(false)
		if w.run(100 * ms); w.sent("get") != 1 {
			t.Error("the fence outlasts the backlog")
		}
	})
}

// A close right behind new input may be a half-close, and lets the first write start unless another connection has used its key.
func TestNoWriteStartsUntilTheClientIsKnownToBeThere(t *testing.T) {
	for _, ending := range []string{"none", "a reset", "a close of old input", "a close and another's command"} {
		closes := ending != "none"
		play(t, func(t *testing.T, w *world, s *socket) {
			s.backlog()
			s.hand("del key\r\n")
			if w.run(20 * probeSlack); w.sent("del") > 0 || !w.fenced() {
				t.Fatal("a write has started with no sign of its client")
			}
			s.pauseReader(false)
			w.runUntil(time.Second, func() bool { return len(s.unread) == 0 })
			if w.run(probeSlack); w.sent("del") > 0 || !s.conn.Blind() {
				t.Fatal("an empty socket was taken for the end of a pipeline")
			}
			s.pauseReader(true)
			switch ending {
			case "a reset":
				s.seenReset = true
			case "a close of old input":
				s.lastInput -= FreshFor
			case "a close and another's command":
				w.shared.uses.note(cluster.Hash([]byte("key")), s.conn.pipe.id+1, w.Mono(), 0)
			}
			if closes {
				s.close()
			}
			if w.run(100 * ms); w.fenced() || (w.sent("del") == 0) != closes {
				t.Errorf("with %s at the end, %d writes have started", ending, w.sent("del"))
			}
		})
	}
}

// A few unread bytes can pin a packet's memory, and so keep the sender's window shut.
func TestASocketThatIsNotEmptyIsNotCalm(t *testing.T) {
	play(t, func(t *testing.T, w *world, s *socket) {
		s.backlog()
		s.unread = s.unread[:100]
		s.hand("ping\r\n")
		if w.run(50 * probeSlack); !s.conn.Blind() {
			t.Fatal("it was calm with bytes unread")
		}
		s.pauseReader(false)
		if w.run(50 * probeSlack); s.conn.Blind() {
			t.Error("it never got calm")
		}
	})
}

func TestWithoutMemoryOneWriteGoesFirstIfNobodyElseHasUsedItsKey(t *testing.T) {
	play(t, func(t *testing.T, w *world, s *socket) {
		w.starve(s, "elsewhere")
		s.hand("del key\r\ndel elsewhere\r\n")
		if w.run(100 * ms); w.sent("del") != 1 {
			t.Errorf("%d writes have started with no sign of their client", w.sent("del"))
		}
	})
}

func TestWithoutMemoryAWriteBehindAnotherWaitsForRoomWithNoFence(t *testing.T) {
	for _, write := range []string{"del key", "flushall"} {
		for _, closes := range []bool{false, true} {
			play(t, func(t *testing.T, w *world, s *socket) {
				w.starve(s, "key")
				s.hand(write + "\r\n")
				if w.run(time.Second); w.submitted > 1 || w.fenced() {
					t.Fatalf("%s has started with no sign of its client, or holds others up", write)
				}
				if closes {
					s.close()
				}
				w.shared.reserve.free.Store(1)
				s.pauseReader(false)
				if w.run(time.Second); (w.submitted == 1) != closes {
					t.Errorf("with a close (%v), %s has made %d calls", closes, write, w.submitted-1)
				}
				w.shared.held.Add(-int64(w.shared.Memory.Commands) * 3 / 8)
				w.finish()
			})
		}
	}
}

func TestWithoutMemoryAWriteIsRefusedIfTheReserveStandsStill(t *testing.T) {
	play(t, func(t *testing.T, w *world, s *socket) {
		w.starve(s, "key")
		s.hand("del key\r\n")
		if w.run(writeHold + 2*calmWait + 2*roomCheck); !strings.HasPrefix(string(s.partial), "-NOTAPPLIED") || w.submitted > 1 {
			t.Errorf("got %q, and %d writes have started", s.partial, w.submitted-1)
		}
	})
}

func TestWithoutMemoryAWriteWaitsForAsLongAsTheReserveMoves(t *testing.T) {
	play(t, func(t *testing.T, w *world, s *socket) {
		w.starve(s, "key")
		s.hand("del key\r\n")
		for range 2 * ClientTimeout / time.Second {
			w.shared.reserve.moved.Store(int64(w.Mono()))
			w.run(time.Second)
		}
		if len(s.partial) > 0 || len(s.replies) > 0 || w.sent("del") > 0 {
			t.Errorf("got %q and %v, or the write has started", s.partial, s.replies)
		}
	})
}

func TestABlindConnectionKeepsTheEndOfAReplyForItsNextProbe(t *testing.T) {
	play(t, func(t *testing.T, w *world, s *socket) {
		w.starve(s, "key")
		s.hand("ping\r\n")
		if w.run(100 * ms); string(s.partial) != "+PON" {
			t.Errorf("the client has %q", s.partial)
		}
		s.hand("del key\r\n")
		if w.run(100 * ms); w.sent("del") != 1 {
			t.Error("a write that needs no room has not started")
		}
		s.pauseReader(false)
		if w.run(100 * ms); len(s.replies) != 1 {
			t.Error("the end of the reply outlasts the backlog")
		}
	})
}

func TestABannedConnectionsPausesSurviveReadingAhead(t *testing.T) {
	play(t, func(t *testing.T, _ *world, s *socket) {
		c := s.conn
		c.pipe.bans.open([]uint64{anyTag})
		if c.in.bytes = aheadBytes; c.pipe.roomAhead() {
			t.Fatal("there is room past the bound")
		}
		if c.pipe.bans.reported = []*ban{{}}; !c.pipe.roomAhead() {
			t.Error("a backlog keeps the connection from ever being calm")
		}
		for _, piece := range []chunk{{data: []byte("pi")}, {data: []byte("ng\r\n")}, {[]byte("ping\r\n"), Arrival{Gap: true}}} {
			c.in.chunks.PushBack(piece)
		}
		if c.takeAhead(); c.in.chunks.Len() != 1 {
			t.Error("the reader has passed the pause")
		}
	})
}

func TestEveryCommandHasAnAnswer(t *testing.T) {
	if i := slices.IndexFunc(command.All(), func(spec *command.Spec) bool { return handlers[spec.Name] == nil && !spec.OnShard() }); i >= 0 {
		t.Errorf("nothing answers %s", command.All()[i].Name)
	}
}

func TestALongWaitForAFenceLeavesAWriteNoNewHold(t *testing.T) {
	for input, within := range map[string]time.Duration{"del key\r\n": writeHold, "del key\r\nping\r\n": writeHold + 3*firstGrace} {
		play(t, func(t *testing.T, w *world, s *socket) {
			f := new(fence)
			w.shared.fences.raise(f, []uint64{anyTag})
			w.after(writeHold+2*firstGrace, func() { w.shared.fences.lift(f) })
			s.hand(input)
			if w.run(within + 50*ms); len(s.replies) == 0 || s.replies[0].Err() == nil {
				t.Errorf("%q has got %v", input, s.replies)
			}
		})
	}
}
