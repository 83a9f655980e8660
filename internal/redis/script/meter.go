package script

import (
	"context"
	"fmt"
	"time"

	lua "github.com/yuin/gopher-lua"
)

// The limits on one run.
const (
	// MaxSteps counts instructions, and other work at about their cost.
	MaxSteps = 1_000_000
	// MaxBytes counts all that a script allocates, whether or not it keeps it.
	MaxBytes = 64 << 20
	// MaxTime catches what the count of steps underrates. It is the only use of
	// a clock in evaluation, and starts only after clockSteps.
	MaxTime = 250 * time.Millisecond

	clockSteps = 2048
	// stepBytes is how much can be copied, compared or hashed for a step.
	stepBytes = 4096
	// What the interpreter allocates for a table, and for an entry.
	tableBytes, slotBytes = 2048, 16
)

var (
	errSteps  = fmt.Errorf("the script exceeded the limit of %d steps", MaxSteps)
	errMemory = fmt.Errorf("the script exceeded the limit of %d bytes of memory", MaxBytes)
	errTime   = fmt.Errorf("the script exceeded the limit of %v", MaxTime)

	closed = func() chan struct{} { c := make(chan struct{}); close(c); return c }()
)

// meter accounts for one run. It poses as a context because the interpreter
// asks its context before each instruction, and has no other hook.
type meter struct {
	context.Context
	state *lua.LState

	steps, bytes int
	longest      int // string, which any instruction might compare or hash
	nextCheck    int
	started      time.Time
	err          error // for good: pcall cannot get past it
}

func (m *meter) start(state *lua.LState) {
	*m = meter{Context: context.Background(), state: state, nextCheck: clockSteps}
}

// Done implements context.Context.
func (m *meter) Done() <-chan struct{} {
	if m.count(1 + m.longest/stepBytes + m.state.GetTop()/64); m.err != nil {
		return closed
	}
	return nil
}

// Err implements context.Context.
func (m *meter) Err() error { return m.err }

func (m *meter) count(steps int) {
	if m.steps += min(steps, MaxSteps); m.steps < m.nextCheck || m.err != nil {
		return
	}
	switch m.nextCheck = m.steps + clockSteps; {
	case m.steps >= MaxSteps:
		m.err = errSteps
	case m.started.IsZero():
		m.started = time.Now()
	case time.Since(m.started) > MaxTime:
		m.err = errTime
	}
}

// spend raises an error unless the run can afford some work and memory.
func (m *meter) spend(steps, bytes int) {
	if m.bytes += min(bytes, MaxBytes+1); m.bytes > MaxBytes && m.err == nil {
		m.err = errMemory
	}
	if m.count(steps + bytes/stepBytes); m.err != nil {
		m.state.RaiseError("%v", m.err)
	}
}

func (m *meter) newString(size int) {
	m.spend(0, slotBytes+size)
	m.longest = max(m.longest, size)
}
