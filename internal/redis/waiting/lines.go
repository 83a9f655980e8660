// Package waiting has the lines in which a gateway's clients wait for keys. Each line has one watch at its key's leader,
// however many wait in it, and calls its clients in the order in which they came. A call is only a hint to try again.
//
// It does no I/O and starts no goroutine.
package waiting

import (
	"bytes"
	"container/list"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/txn"
)

const (
	// PlaceBytes is about what waiting for one key takes, beyond twice its watch's body.
	PlaceBytes = 512
	// rest is the pause after a watch has failed.
	rest = 100 * time.Millisecond
)

// Options configure the lines. Neither function may call back from within itself.
type Options struct {
	Submit func(...router.Call)
	After  func(time.Duration, func())
	// MaxBytes bounds the memory of all lines.
	MaxBytes int
}

// Key is something to wait for: the hash of a watch's tag, and its body.
type Key struct {
	Tag  uint64
	Body []byte
}

func (k *Key) bytes() int { return PlaceBytes/2 + len(k.Body) }

// Lines are one gateway's. They are safe for concurrent use.
type Lines struct {
	options Options

	mu    sync.Mutex
	lines map[string]*line
	// bytes counts each place in a line, and each line once more.
	bytes   int
	tickets atomic.Uint64
}

// line is the clients that wait for one Key. It lasts as long as its watch or a claim.
type line struct {
	Key
	// seats are in the order of their tickets, and takes is the sum of their Takes.
	seats list.List
	takes int
	// coming counts those that it has called, and whose commands have yet to get to the leader. It has a watch unless there are any, or claims.
	coming int
	// claims counts the seats that are ahead of it: see Claim.
	claims int
	// watching means that a watch is under way.
	watching bool
	// things are left of those that the last watch found. Nobody is called for them until the seat that has the turn has left.
	things int
	turn   *Seat
	// proven means that a try has got one of those things. Queued counts the transactions that have then passed the turn on: see Queued.
	proven bool
	queued int
	// burst has the turns of the seats that were called for those things.
	burst *txn.Burst
	// promised means that the leader keeps things for it until its next watch.
	promised bool
	// emptyAt is when the latest command began that found nothing there.
	emptyAt time.Duration
}

// Seat is one command's wait.
type Seat struct {
	Keys []Key
	// Takes is that of its command.Block.
	Takes int
	// Spans means that its try is a transaction, and PlainFirst that it is not if its first key has called it.
	Spans, PlainFirst bool
	// Wake is called, with no lock held, once Called is true.
	Wake func()
	// Turn is that of its try, once it is Called.
	Turn txn.Turn

	// ticket is its turn, which it keeps if it sits down again.
	ticket uint64
	places []place
	// claimed are the lines that it is ahead of.
	claimed []*line
	queued  bool
	caller  atomic.Pointer[line]
}

type place struct {
	line *line
	at   *list.Element
}

// Called reports whether it is the seat's turn to try. It is then in no line, and must Leave.
func (s *Seat) Called() bool { return s.caller.Load() != nil }

// CalledByFirst reports whether that is for its first key.
func (s *Seat) CalledByFirst() bool {
	l := s.caller.Load()
	return l != nil && s.hasFirst(l)
}

func (s *Seat) hasFirst(l *line) bool { return bytes.Equal(l.Body, s.Keys[0].Body) }

func (s *Seat) spansFor(l *line) bool { return s.Spans && (!s.PlainFirst || !s.hasFirst(l)) }

// New returns lines in which nobody waits.
func New(o Options) *Lines { return &Lines{options: o, lines: map[string]*line{}} }

// Arrive gives a seat its turn, which it otherwise gets as it first sits down.
func (ls *Lines) Arrive(s *Seat) { s.ticket = ls.tickets.Add(1) }

// Sight is what the lines know of all of some keys.
type Sight struct {
	// Watched means that no leader has said that they have anything, and Awaited that others wait for one of them, or are on their way to it.
	Watched, Awaited bool
	// EmptyAt is a time after which each has been found empty, or zero.
	EmptyAt time.Duration
}

// Look returns what is known of some keys.
func (ls *Lines) Look(keys []Key) Sight {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	sight := Sight{Watched: true}
	for i := range keys {
		l := ls.lines[string(keys[i].Body)]
		if l == nil {
			sight.Watched, sight.EmptyAt = false, 0
			continue
		}
		sight.Watched, sight.Awaited = sight.Watched && !l.promised, sight.Awaited || l.seats.Len()+l.coming+l.claims > 0
		if i == 0 || l.emptyAt < sight.EmptyAt {
			sight.EmptyAt = l.emptyAt
		}
	}
	return sight
}

// FoundEmpty takes in that a command which began at some time has found nothing.
func (ls *Lines) FoundEmpty(keys []Key, began time.Duration) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for i := range keys {
		if l := ls.lines[string(keys[i].Body)]; l != nil {
			l.emptyAt = max(l.emptyAt, began)
		}
	}
}

// hasRoomFor reports whether there is memory for a place and a line at each of a seat's keys.
func (ls *Lines) hasRoomFor(s *Seat) bool {
	needed := 0
	for i := range s.Keys {
		needed += 2 * s.Keys[i].bytes()
	}
	for _, l := range s.claimed {
		needed -= l.bytes()
	}
	return ls.bytes+needed <= ls.options.MaxBytes
}

// lineOf returns a key's line, which it may begin.
func (ls *Lines) lineOf(key Key) *line {
	l := ls.lines[string(key.Body)]
	if l == nil {
		l = &line{Key: key}
		ls.lines[string(key.Body)] = l
		ls.bytes += key.bytes()
	}
	return l
}

// Claim is for a seat that asks its keys' shard before it sits down, since nobody waited there. Those that come
// meanwhile find the keys Awaited, and are not called before Release. Otherwise one could take what came just after this seat's try.
func (ls *Lines) Claim(s *Seat) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if !ls.hasRoomFor(s) {
		return
	}
	for _, key := range s.Keys {
		l := ls.lineOf(key)
		l.claims++
		s.claimed = append(s.claimed, l)
	}
}

// Release ends a seat's claim, if it has one. It has sat down, or wants nothing for now.
func (ls *Lines) Release(s *Seat) { wake(ls.release(s)) }

func (ls *Lines) release(s *Seat) (called []*Seat) {
	if len(s.claimed) == 0 {
		return nil
	}
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for _, l := range s.claimed {
		l.claims--
		called = append(called, ls.callNext(l)...)
	}
	s.claimed = nil
	return called
}

// Sit puts a seat in the line of each of its keys, or reports that there is no memory for that.
func (ls *Lines) Sit(s *Seat) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if !ls.hasRoomFor(s) {
		return false
	}
	if s.ticket == 0 {
		ls.Arrive(s)
	}
	for _, key := range s.Keys {
		l := ls.lineOf(key)
		s.places = append(s.places, place{l, l.insert(s)})
		ls.bytes += key.bytes()
		if l.needsWatch() {
			ls.watch(l)
		}
	}
	return true
}

func (l *line) needsWatch() bool { return !l.watching && l.coming == 0 && l.claims == 0 }

// insert is quick, since a seat is either new, or was called from the front.
func (l *line) insert(s *Seat) *list.Element {
	l.takes += s.Takes
	if last := l.seats.Back(); last == nil || seatAt(last).ticket <= s.ticket {
		return l.seats.PushBack(s)
	}
	next := l.seats.Front()
	for seatAt(next).ticket < s.ticket {
		next = next.Next()
	}
	return l.seats.InsertBefore(s, next)
}

func seatAt(e *list.Element) *Seat {
	s, _ := e.Value.(*Seat)
	return s
}

// Leave takes a seat out of its lines, if it is in any. One that was called must not leave before
// its command is on its way to the leader, or another would be called for the same thing.
func (ls *Lines) Leave(s *Seat) { wake(ls.endTurn(s)) }

// Missed says that a seat has found nothing for which it was called, or was txn.OutOfTurn. Nobody behind it is called before the next watch, since it may have come too early.
func (ls *Lines) Missed(s *Seat) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if l := s.caller.Load(); l != nil && s.Takes > 0 {
		l.things = 0
	}
}

// Found says that a seat has got what it was called for, so those behind it do not come too early.
func (ls *Lines) Found(s *Seat) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if l := s.caller.Load(); l != nil {
		l.proven = true
	}
}

// Queued says that a seat's try is a transaction, and has been submitted. A gateway runs those on one key in order,
// and together if they wait together. So other such seats may be called before it leaves.
func (ls *Lines) Queued(s *Seat) { wake(ls.passTurn(s)) }

func (ls *Lines) passTurn(s *Seat) (called []*Seat) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l := s.caller.Load()
	if l == nil || l.turn != s || !l.proven {
		return nil
	}
	l.turn, l.queued, s.queued = nil, l.queued+1, true
	return ls.callNext(l)
}

func (ls *Lines) endTurn(s *Seat) (called []*Seat) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.unseat(s)
	l := s.caller.Swap(nil)
	if l == nil {
		return nil
	}
	if l.coming--; l.turn == s {
		l.turn = nil
	} else if s.queued {
		l.queued, s.queued = l.queued-1, false
	}
	return ls.callNext(l)
}

func (ls *Lines) unseat(s *Seat) {
	for _, p := range s.places {
		p.line.seats.Remove(p.at)
		p.line.takes -= s.Takes
		ls.bytes -= p.line.bytes()
	}
	s.places = s.places[:0]
}

// watch sends a line's next watch, or ends the line if nobody waits.
func (ls *Lines) watch(l *line) {
	call := router.Call{To: cluster.Point(l.Tag), Body: l.Body, Watch: wire.WatchToTake(l.takes), Done: func(r router.Result) { ls.hear(l, r) }}
	switch {
	case l.seats.Len() == 0:
		delete(ls.lines, string(l.Body))
		if ls.bytes, call.Done = ls.bytes-l.bytes(), func(router.Result) {}; !l.promised {
			return
		}
	case l.takes == 0:
		call.Watch = wire.WatchToRead
	}
	l.promised, l.watching = false, true
	ls.options.Submit(call)
}

// hear takes the end of a line's watch.
func (ls *Lines) hear(l *line, r router.Result) {
	if r.Err != nil {
		ls.options.After(rest, func() { ls.hear(l, router.Result{}) })
		return
	}
	wake(ls.call(l, wire.ReadReady(r.Body)))
}

// call takes in that a line's key has some things, and returns the seats to wake.
func (ls *Lines) call(l *line, things int) []*Seat {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l.watching = false
	l.burst = &txn.Burst{}
	if l.promised, l.things, l.proven = things > 0, things, false; things > 0 && l.seats.Len() > 0 {
		takes := seatAt(l.seats.Front()).Takes
		l.promised, l.things = takes > 0, max(things, takes)
	}
	return ls.callNext(l)
}

// callNext calls the first seats of a line, up to one that takes something. One that could take more than is left waits for the next watch.
func (ls *Lines) callNext(l *line) (called []*Seat) {
	for l.turn == nil && l.claims == 0 && !l.watching && l.seats.Len() > 0 {
		s := seatAt(l.seats.Front())
		if l.things < max(s.Takes, 1) || (l.queued > 0 && !s.spansFor(l)) {
			break
		}
		ls.unseat(s)
		s.Turn = l.burst.Next()
		s.caller.Store(l)
		if called, l.things, l.coming = append(called, s), l.things-s.Takes, l.coming+1; s.Takes > 0 {
			l.turn = s
		}
	}
	if l.needsWatch() {
		ls.watch(l)
	}
	return called
}

func wake(seats []*Seat) {
	for _, s := range seats {
		s.Wake()
	}
}
