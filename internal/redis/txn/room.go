package txn

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/fifo"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// The images of computed requests share a fixed amount of memory. A job whose image finds no room gives its attempt up, and waits
// for room, holding no lock. Small images need none. See journal/admission.md.

// headroom is how many times its size an image waits for once it has outgrown its room, so that it starts over only a few times.
const headroom = 4

var errNoRoom = notApplied("too many large commands across hash tags are under way")

// imageRoom is that memory, and the jobs that wait for it. It is safe for concurrent use.
type imageRoom struct {
	mu         sync.Mutex
	used, size int
	waiting    []roomWaiter
	// waiters counts those, so that a calm room need not be locked.
	waiters atomic.Int64
}

// roomShare is what a job needs of the room. The room's lock guards it.
type roomShare struct {
	bytes int
	held  bool
}

type roomWaiter struct {
	job   *job
	until time.Duration
}

// fits lets anything into an empty room.
func (r *imageRoom) fits(bytes int) bool { return r.used == 0 || r.used+bytes <= r.size }

func (r *imageRoom) give(s *roomShare) {
	r.used += s.bytes
	s.held = true
}

func (r *imageRoom) takeBack(s *roomShare) {
	if s.held {
		r.used -= s.bytes
		s.held = false
	}
}

// enter reports whether a job has its share. If not, the job waits for it, until some time at most.
func (r *imageRoom) enter(j *job, until time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case j.memory.held:
	case len(r.waiting) == 0 && r.fits(j.memory.bytes):
		r.give(j.memory)
	default:
		r.waiting = append(r.waiting, roomWaiter{j, until})
		r.waiters.Add(1)
	}
	return j.memory.held
}

// grow reports whether a share could be made larger at once. If not, it is no longer held. A share that is held goes ahead of the line, since its job is under way.
func (r *imageRoom) grow(s *roomShare, bytes int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	inTurn := s.held || len(r.waiting) == 0
	r.takeBack(s)
	if !inTurn || !r.fits(bytes) {
		return false
	}
	s.bytes = bytes
	r.give(s)
	return true
}

func (r *imageRoom) leave(s *roomShare) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.takeBack(s)
}

// next returns a job whose wait is over, or nil. It has its share, unless there is an error.
func (r *imageRoom) next(now time.Duration) (*job, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.waiting) == 0 {
		return nil, nil
	}
	first := r.waiting[0]
	var err error
	switch {
	case now >= first.until:
		err = errNoRoom
	case r.fits(first.job.memory.bytes):
		r.give(first.job.memory)
	default:
		return nil, nil
	}
	r.waiting = fifo.Drop(r.waiting, 1)
	r.waiters.Add(-1)
	return first.job, err
}

// roomFor reports whether an attempt may have an image of some size. If not, it has ended, and the job waits for room.
// At first it waits for no more than it needs, or a load that fits the room could keep the line from ever emptying.
func (a *attempt) roomFor(size int) bool {
	size = min(size, command.MaxComputedBytes)
	if size <= budget.SmallBytes || (a.memory != nil && size <= a.memory.bytes) {
		return true
	}
	if a.memory == nil {
		a.memory = new(roomShare)
	}
	if a.stream.c.room.grow(a.memory, size) {
		return true
	}
	if a.memory.bytes > 0 {
		size = min(headroom*size, command.MaxComputedBytes)
	}
	a.memory.bytes = size
	a.end()
	a.retry()
	return false
}
