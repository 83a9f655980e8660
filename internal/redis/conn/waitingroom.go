package conn

import (
	"container/list"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
)

// waitingRoom has a line for each shard that has failed reads which wait for it. While the shard fails, one
// read at a time tries it, however many wait. Each that it serves lets two more try, so they return no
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

// seat is a read's place in the room, from one failure to the end of its next try.
type seat struct {
	// call says whether the read may try, and wake is called when that is set.
	call atomic.Uint32
	wake func()
	// line is nil if no shard was to blame, and place once the seat has been called.
	line  *line
	place *list.Element
}

// A seat is called when a try has failed or none was under way, or when the shard has served one.
const (
	calledAfterFailure = iota + 1
	calledAfterSuccess
)

// enter seats a read that has failed. One that was never sent needs no line, since trying it costs the nodes nothing.
func (w *waitingRoom) enter(failure error, wake func()) *seat {
	s := &seat{wake: wake}
	cause, _ := errors.AsType[*router.Error](failure)
	if cause == nil || cause.Blame != router.OnShard {
		s.call.Store(calledAfterFailure)
		return s
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if s.line = w.lines[cause.Shard]; s.line == nil {
		s.line = &line{shard: cause.Shard}
		w.lines[cause.Shard] = s.line
	}
	s.place = s.line.waiting.PushBack(s)
	w.callNext(s.line, false)
	return s
}

// leave frees a seat. Served says how its try went.
func (w *waitingRoom) leave(s *seat, served bool) {
	if s.line == nil {
		return
	}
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
