// Package stepper runs a state machine's steps one at a time, for drivers.
//
// Waking another thread costs more than a short step does. So a goroutine that
// brings work to an idle machine may take the step itself.
package stepper

import (
	"sync"

	"github.com/spotkv/spotkv/internal/driver/threads"
)

// Stepper calls one function, never twice at once, until it reports that it is done.
type Stepper struct {
	step func() (done bool)
	kick chan struct{}
	done chan struct{}

	mu sync.Mutex
	// busy means that some goroutine has the right to step, and again that it must
	// see to one more.
	busy, again bool
}

// New returns a stepper that takes its first step when Run is called.
func New(step func() (done bool)) *Stepper {
	return &Stepper{step: step, kick: make(chan struct{}, 1), done: make(chan struct{}), busy: true}
}

// Run takes the steps that no other goroutine does, and returns after the last.
func (s *Stepper) Run() {
	for {
		for s.stepOnce() {
		}
		select {
		case <-s.kick:
		case <-s.done:
			return
		}
	}
}

// Done is closed after the last step.
func (s *Stepper) Done() <-chan struct{} { return s.done }

// Later has a step taken soon, by another goroutine. It never blocks.
func (s *Stepper) Later() {
	if s.claim() {
		s.kick <- struct{}{}
	}
}

// Now takes a step on this goroutine if none is under way, and otherwise is
// Later. It takes only one, since the caller has its own work to go back to.
func (s *Stepper) Now() {
	if s.claim() && s.stepOnce() {
		s.kick <- struct{}{}
	}
}

func (s *Stepper) claim() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.again, s.busy = s.busy, true
	return !s.again
}

// stepOnce keeps the right to step if it reports that another is wanted.
func (s *Stepper) stepOnce() (again bool) {
	s.mu.Lock()
	s.again = false
	s.mu.Unlock()
	threads.Observe()
	if s.step() {
		close(s.done) // the right to step is never given back
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.busy = s.again
	return s.busy
}
