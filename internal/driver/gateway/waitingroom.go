package gateway

import (
	"container/list"
	"errors"
	"sync"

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
	// call is told once that the read may try, and whether the shard has just served another. It must not block.
	call func(served bool)
	// line is nil if no shard was to blame, and place once the seat has been called.
	line  *line
	place *list.Element
}

// enter seats a read that has failed. One that was never sent needs no line, since trying it costs the nodes nothing.
func (w *waitingRoom) enter(failure error, call func(served bool)) *seat {
	s := &seat{call: call}
	cause, _ := errors.AsType[*router.Error](failure)
	if cause == nil || cause.Blame != router.OnShard {
		call(false)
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

// leave frees a seat, which may be nil. Served says how its try went.
func (w *waitingRoom) leave(s *seat, served bool) {
	if s == nil || s.line == nil {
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
	most := 1
	if served {
		most = l.trying + 2
	}
	for l.trying < most && l.waiting.Len() > 0 {
		s := l.waiting.Remove(l.waiting.Front()).(*seat)
		s.place = nil
		l.trying++
		s.call(served)
	}
	if l.trying == 0 {
		delete(w.lines, l.shard)
	}
}
