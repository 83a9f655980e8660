package server

import (
	"sync"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/driver/stepper"
)

// inbox is all that waits for the node's thread.
type inbox struct {
	stepper *stepper.Stepper
	// limit bounds the bytes of the frames that wait, but for the last one in.
	limit int

	mu      sync.Mutex
	room    sync.Cond
	waiting mail
	bytes   int
	closed  bool
}

type mail struct {
	// calls are bounded by the work that the node itself has started.
	calls  []func()
	frames []*wire.Frame
}

func newInbox(limit int, step func() (done bool)) *inbox {
	in := &inbox{stepper: stepper.New(step), limit: limit}
	in.room.L = &in.mu
	return in
}

// post never blocks.
func (in *inbox) post(call func()) {
	in.add(call)
	in.stepper.Later()
}

// run is post for a goroutine that has time to take the node's next step itself.
func (in *inbox) run(call func()) {
	in.add(call)
	in.stepper.Now()
}

func (in *inbox) add(call func()) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.waiting.calls = append(in.waiting.calls, call)
}

// deliver blocks while the inbox is full, which holds up the frame's connection.
func (in *inbox) deliver(f *wire.Frame, bytes int) {
	in.mu.Lock()
	for in.bytes >= in.limit && !in.closed {
		in.room.Wait()
	}
	if !in.closed {
		in.waiting.frames = append(in.waiting.frames, f)
		in.bytes += bytes
	}
	in.mu.Unlock()
	in.stepper.Now()
}

// swap returns all that waits, and reuses the memory of mail that was handled.
func (in *inbox) swap(handled mail) mail {
	clear(handled.calls)
	clear(handled.frames)
	in.mu.Lock()
	defer in.mu.Unlock()
	m := in.waiting
	in.waiting, in.bytes = mail{handled.calls[:0], handled.frames[:0]}, 0
	in.room.Broadcast()
	return m
}

func (in *inbox) close() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.closed = true
	in.room.Broadcast()
}
