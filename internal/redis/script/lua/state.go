package lua

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// Limits whose errors a program can catch.
const (
	// maxFrames bounds a coroutine's calls in progress.
	maxFrames = 20_000
	// maxReentries bounds calls from Go into Lua, and so the goroutine's stack.
	maxReentries = 200
	// MaxValues bounds the arguments and results of a native function. Valkey's
	// is 8,000; this one lets unpack fill the longest command.
	MaxValues = 1 << 16

	// idleSlots is the size of the stack that is kept between runs.
	idleSlots = 128
)

// State runs programs, one at a time.
type State struct {
	meter
	*Thread // the one that is running
	Globals *Table
	// StringMeta is the metatable of all strings.
	StringMeta *Table

	main      Thread
	reentries int
	// raised is the Lua error that a panic is carrying. Other panics are never recovered.
	raised   Value
	raising  bool
	yielding bool
	// Identities up to permanent were given out before the first run.
	lastIdentity, permanent identity
}

// NewState returns a State whose globals are set by setUp. All that a program
// can reach from them must be read-only, or one run could affect the next.
func NewState(setUp func(*State)) *State {
	l := &State{meter: newMeter(Limits{Steps: math.MaxInt32, Bytes: math.MaxInt32})}
	l.Thread, l.Globals = &l.main, l.NewTable(0, 0)
	setUp(l)
	l.permanent = l.lastIdentity
	return l
}

func (l *State) newIdentity() identity {
	l.lastIdentity++
	return l.lastIdentity
}

// Run calls body, which may use l, and returns a LimitError if it passed a
// limit. The body must catch Lua errors with Protect. Any other panic passes
// through, and leaves l fit for the next run.
func (l *State) Run(limits Limits, body func()) (err error) {
	l.meter, l.lastIdentity = newMeter(limits), l.permanent
	defer func() {
		stack, frames := l.main.stack, l.main.frames
		if l.main = (Thread{}); len(stack) <= idleSlots && cap(frames) <= idleSlots {
			clear(stack)
			clear(frames[:cap(frames)])
			l.main.stack, l.main.frames = stack, frames[:0]
		}
		l.Thread, l.reentries, l.raised, l.raising, l.yielding = &l.main, 0, Nil, false, false
		if l.exceeded {
			err = recover().(LimitError)
		}
	}()
	// A run pays the same whether or not it finds a stack left by the last.
	if l.Allocate(idleSlots * (valueBytes + frameBytes)); l.stack == nil {
		l.stack, l.frames = make([]Value, idleSlots), make([]frame, 0, idleSlots)
	}
	body()
	return nil
}

// Raise throws a Lua error.
func (l *State) Raise(v Value) {
	l.Spend(raiseSteps)
	l.raised, l.raising = v, true
	panic("lua: an error was raised outside Protect")
}

// Protect calls body, and returns the Lua error that it raised, if any.
func (l *State) Protect(body func()) (raised Value, failed bool) {
	th, frames, top, reentries := l.Thread, len(l.frames), l.top, l.reentries
	defer func() {
		if !l.raising {
			return
		}
		_ = recover()
		if len(th.frames) > frames {
			th.closeUpvalues(th.frames[frames].base)
		}
		raised, failed = l.raised, true
		th.frames, th.top = th.frames[:frames], top
		l.Thread, l.reentries, l.raising = th, reentries, false
	}()
	body()
	return Nil, false
}

// Where returns "chunk:line: " for the function that many calls up from the
// running one, or "" if that is no Lua function.
func (l *State) Where(level int) string {
	l.Spend(formatSteps + min(level, len(l.frames)))
	for _, f := range slices.Backward(l.frames) {
		if p := f.function.program; level == 0 && p != nil {
			return fmt.Sprintf("%s:%d: ", p.chunk, p.code[max(f.pc-1, 0)].line)
		}
		if level -= 1 + f.tailCalls; level < 0 {
			break
		}
	}
	return ""
}

// fail raises an error of the interpreter's own.
func (l *State) fail(format string, args ...any) { l.failAt(0, format, args...) }

// Errorf raises an error from a native function, with its caller's position.
// A long string among the arguments must be cut short by the format.
func (l *State) Errorf(format string, args ...any) { l.failAt(1, format, args...) }

func (l *State) failAt(level int, format string, args ...any) {
	l.Raise(l.String(l.Where(level) + fmt.Sprintf(format, args...)))
}

// noRegister stands for a value that is in none.
const noRegister = -1

// labelOf returns the source's name for a register that a frame's instruction is using.
func (f *frame) labelOf(register int32) label {
	if p := f.function.program; p != nil {
		pc := int32(f.pc - 1)
		i, _ := slices.BinarySearchFunc(p.labels, pc, func(x operandLabel, pc int32) int { return cmp.Compare(x.pc, pc) })
		for ; i < len(p.labels) && p.labels[i].pc == pc; i++ {
			if p.labels[i].register == register {
				return p.labels[i].label
			}
		}
	}
	return label{}
}

func (l *State) typeError(action string, v Value, register int32) {
	if len(l.frames) > 0 {
		if name := l.frame().labelOf(register); name.kind != "" {
			l.fail("attempt to %s %s '%.200s' (a %s value)", action, name.kind, name.name, v.Type())
		}
	}
	l.fail("attempt to %s a %s value", action, v.Type())
}

// Rebind changes a global that exists, though the globals are read-only. It costs a run nothing.
func (l *State) Rebind(name, v Value) {
	left := l.stepsLeft
	l.stepsLeft = math.MaxInt32
	l.Globals.entries[l.findEntry(&l.Globals.dictionary, name)].value, l.stepsLeft = v, left
}
