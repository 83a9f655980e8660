package lua

// Status is what a coroutine is doing.
type Status uint8

const (
	suspended Status = iota
	running
	normal // it has resumed another
	dead
)

func (s Status) String() string { return [...]string{"suspended", "running", "normal", "dead"}[s] }

// Status returns what th is doing.
func (th *Thread) Status() Status { return th.status }

// NewThread returns a coroutine that will run a Lua function.
func (l *State) NewThread(body Value) Value {
	l.Allocate(threadBytes + valueBytes)
	return Value{ref: &Thread{stack: []Value{body}, top: 1, identity: l.newIdentity()}}
}

// Running returns the running coroutine, or nil for the main one.
func (l *State) Running() Value {
	if l.Thread == &l.main {
		return Nil
	}
	return Value{ref: l.Thread}
}

// Resume runs a coroutine until it yields or ends. It pushes the values that
// the coroutine gave, or else its error, and returns how many.
func (l *State) Resume(th *Thread, args []Value) (n int, ok bool) {
	if th.status != suspended {
		return l.Push(l.String("cannot resume " + th.status.String() + " coroutine")), false
	}
	resumer := l.Thread
	l.Spend(4 * callSteps)
	l.Thread, resumer.status, th.status = th, normal, running
	raised, failed := l.Protect(func() {
		l.reenter()
		th.resumedAt = l.reentries
		if l.Push(args...); len(th.frames) == 0 {
			l.enter(l.callee(0), 0, many)
		} else {
			l.leave(th.top-len(args), len(args)) // the call of yield
		}
		l.execute(0)
		l.reentries--
	})
	l.Thread, resumer.status, th.status = resumer, running, dead
	if failed {
		return l.Push(raised), false
	}
	from := 0
	if l.yielding {
		l.yielding, th.status, from = false, suspended, th.frame().base
	}
	return l.Push(th.stack[from:th.top]...), true
}

// Yield is coroutine.yield.
func Yield(c Call) int {
	if c.Thread == &c.main || c.reentries != c.resumedAt {
		c.fail("attempt to yield across metamethod/C-call boundary")
	}
	c.yielding = true
	return 0
}
