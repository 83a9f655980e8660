package lua

import "slices"

// Function is a closure, or a function written in Go.
type Function struct {
	program  *Program
	upvalues []*upvalue
	native   Native
	identity
}

// upvalue is a captured variable. While it is in scope, it is on a stack.
type upvalue struct {
	value  *Value // in the stack, or closed
	index  int
	closed Value
}

// Thread is a coroutine, or the main one.
type Thread struct {
	stack []Value
	// top is the first free slot. In a Lua function it is past the registers,
	// except between an instruction that makes many values and the one that takes them.
	top    int
	frames []frame
	open   []*upvalue // in order of index
	identity
	status Status
	// resumedAt is the State's reentries while this coroutine may yield.
	resumedAt int
}

// frame is a call in progress.
type frame struct {
	function *Function
	slot     int // where the function was, and its results go
	base     int // the first register or argument
	varargs  int // how many extra arguments lie below base
	results  int // how many the caller wants, or many
	pc       int
	// tailCalls counts the frames that this one has replaced.
	tailCalls int
}

// Load returns a program as a function.
func (l *State) Load(p *Program) Value { return l.newFunction(Function{program: p}) }

// NewFunction returns a native function.
func (l *State) NewFunction(native Native) Value {
	l.Allocate(2 * functionBytes) // for what a Go closure holds
	return l.newFunction(Function{native: native})
}

func (l *State) newFunction(f Function) Value {
	l.Allocate(functionBytes)
	f.identity = l.newIdentity()
	return Value{ref: &f}
}

// IsNative reports whether f is written in Go.
func (f *Function) IsNative() bool { return f.native != nil }

func (th *Thread) frame() *frame { return &th.frames[len(th.frames)-1] }

// needSlots makes the stack at least that long. It may move the stack.
func (l *State) needSlots(n int) {
	if n > len(l.stack) {
		l.growStack(n + n/2)
	}
}

func (l *State) growStack(size int) {
	l.Reallocate(len(l.stack)*valueBytes, size*valueBytes)
	stack := make([]Value, size)
	copy(stack, l.stack)
	l.stack = stack
	for _, u := range l.open {
		u.value = &stack[u.index]
	}
}

// Push puts values on the stack, and returns how many.
func (l *State) Push(values ...Value) int {
	l.Spend(len(values))
	l.needSlots(l.top + len(values))
	l.top += copy(l.stack[l.top:], values)
	return len(values)
}

func (l *State) pushFrame(f frame) {
	if n := len(l.frames); n == maxFrames {
		l.fail("stack overflow")
	} else if n == cap(l.frames) {
		l.Reallocate(n*frameBytes, (2*n+2)*frameBytes)
		l.frames = append(make([]frame, 0, 2*n+2), l.frames...)
	}
	l.frames = append(l.frames, f)
}

// callee returns the function to run for the value in a slot, whose arguments
// reach to the top. For a value with __call, it makes that value the first argument.
func (l *State) callee(slot int) *Function {
	v := l.stack[slot]
	if f := v.Function(); f != nil {
		return f
	}
	handler := l.Metafield(v, metaCall)
	if handler.Function() == nil {
		register := noRegister
		if len(l.frames) > 0 {
			register = slot - l.frame().base
		}
		l.typeError("call", v, int32(register))
	}
	l.Push(Nil)
	l.Spend(l.top - slot)
	copy(l.stack[slot+1:l.top], l.stack[slot:])
	l.stack[slot] = handler
	return handler.Function()
}

// enter starts a call. A native function runs to its end, or until it yields.
func (l *State) enter(f *Function, slot, results int) {
	base, args := slot+1, l.top-slot-1
	if f.native != nil {
		l.Spend(callSteps)
		l.pushFrame(frame{function: f, slot: slot, base: base, results: results})
		if n := f.native(Call{l, base, args}); !l.yielding {
			l.leave(l.top-n, n)
		}
		return
	}
	p, varargs := f.program, 0
	l.Spend(callSteps + p.registers/8)
	l.needSlots(l.top + p.registers)
	fixed := min(args, p.parameters)
	if p.variadic {
		copy(l.stack[l.top:], l.stack[base:base+fixed])
		base, varargs = l.top, args-fixed
	}
	l.top = base + p.registers
	clear(l.stack[base+fixed : l.top])
	if p.wantsArg {
		arg := l.NewTable(varargs, 1)
		l.setItems(arg, 0, l.stack[base-varargs:base])
		l.RawSet(arg, fieldN, Int(varargs))
		l.stack[base+p.parameters] = arg.Value()
	}
	l.pushFrame(frame{function: f, slot: slot, base: base, varargs: varargs, results: results})
}

// leave ends the running call, whose n results start at a slot.
func (l *State) leave(from, n int) {
	f := l.frame()
	l.frames = l.frames[:len(l.frames)-1]
	l.deliver(f.slot, f.results, from, n)
}

// deliver copies n values, cut or padded with nil to the number wanted, and ends the stack there.
func (l *State) deliver(to, wanted, from, n int) {
	if wanted == many {
		wanted = n
	}
	l.Spend(wanted / 2)
	l.needSlots(to + wanted)
	l.top = to + wanted
	copied := copy(l.stack[to:l.top], l.stack[from:from+n])
	clear(l.stack[to+copied : l.top])
}

// callAt calls the value in a slot from Go, with the arguments above it.
func (l *State) callAt(slot, results int) {
	l.reenter()
	depth := len(l.frames)
	l.enter(l.callee(slot), slot, results)
	l.execute(depth)
	l.reentries--
}

func (l *State) reenter() {
	if l.Spend(callSteps); l.reentries >= maxReentries {
		l.fail("C stack overflow")
	}
	l.reentries++
}

// pushCall puts a function and its arguments on the stack, and returns the function's slot.
func (l *State) pushCall(f Value, args []Value) int {
	slot, top := l.top, l.top+1+len(args)
	l.Spend(top - slot)
	l.needSlots(top)
	l.stack[slot], l.top = f, top
	for i, arg := range args { // quicker than copy, for the usual few
		l.stack[slot+1+i] = arg
	}
	return slot
}

// Call calls a value and returns its first result.
func (l *State) Call(f Value, args ...Value) Value {
	slot := l.pushCall(f, args)
	l.callAt(slot, 1)
	l.top = slot
	return l.stack[slot]
}

// CallAll calls a value, leaves its results on the stack, and returns how many there are.
func (l *State) CallAll(f Value, args ...Value) int {
	slot := l.pushCall(f, args)
	l.callAt(slot, many)
	return l.top - slot
}

func (l *State) closure(p *Program, outer *frame) Value {
	l.Allocate(8 * len(p.captures))
	upvalues := make([]*upvalue, len(p.captures))
	for i, from := range p.captures {
		if from.isLocal {
			upvalues[i] = l.capture(outer.base + int(from.index))
		} else {
			upvalues[i] = outer.function.upvalues[from.index]
		}
	}
	return l.newFunction(Function{program: p, upvalues: upvalues})
}

// capture returns the one upvalue for a slot of the running function.
func (l *State) capture(index int) *upvalue {
	i := len(l.open)
	for ; i > 0 && l.open[i-1].index >= index; i-- {
		if l.Spend(1); l.open[i-1].index == index {
			return l.open[i-1]
		}
	}
	l.Allocate(upvalueBytes)
	u := &upvalue{value: &l.stack[index], index: index}
	l.open = slices.Insert(l.open, i, u)
	return u
}

func (th *Thread) closeUpvalues(from int) {
	for n := len(th.open); n > 0 && th.open[n-1].index >= from; n-- {
		u := th.open[n-1]
		u.closed, u.value, th.open = *u.value, &u.closed, th.open[:n-1]
	}
}
