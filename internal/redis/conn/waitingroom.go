package conn

import (
	"container/list"
	"sync"
	"sync/atomic"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// waitingRoom has a line for each shard that has failed reads which wait for it. While the shard fails, one
// read at a time pings it, however many wait. Each ping that it serves lets two more go, so they return no
// faster than it answers. It is safe for concurrent use.
type waitingRoom struct {
	mu    sync.Mutex
	lines map[cluster.ShardID]*line
}

type line struct {
	shard   cluster.ShardID
	trying  int
	waiting list.List // of *seat
}

// seat is a read's place in the room, until its ping has ended.
type seat struct {
	// call says whether it may ping, and wake is called when that is set.
	call atomic.Uint32
	wake func()
	// place is nil once the seat has been called.
	line  *line
	place *list.Element
}

// A seat is called when a ping has failed or none was under way, or when the shard has served one.
const (
	calledAfterFailure = iota + 1
	calledAfterSuccess
)

func (w *waitingRoom) enter(shard cluster.ShardID, wake func()) *seat {
	s := &seat{wake: wake}
	w.mu.Lock()
	defer w.mu.Unlock()
	if s.line = w.lines[shard]; s.line == nil {
		s.line = &line{shard: shard}
		w.lines[shard] = s.line
	}
	s.place = s.line.waiting.PushBack(s)
	w.callNext(s.line, false)
	return s
}

// leave frees a seat. Served says how its ping went.
func (w *waitingRoom) leave(s *seat, served bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if s.place != nil {
		s.line.waiting.Remove(s.place)
	} else {
		s.line.trying--
	}
	w.callNext(s.line, served)
}

func (w *waitingRoom) callNext(l *line, served bool) {
	most, call := 1, uint32(calledAfterFailure)
	if served {
		most, call = l.trying+2, calledAfterSuccess
	}
	for l.trying < most && l.waiting.Len() > 0 {
		s := l.waiting.Remove(l.waiting.Front()).(*seat)
		s.place = nil
		l.trying++
		s.call.Store(call)
		s.wake()
	}
	if l.trying == 0 {
		delete(w.lines, l.shard)
	}
}
