package lua

// execute runs Lua functions until only depth frames are left, or the coroutine
// yields. A call between Lua functions takes no Go stack.
func (l *State) execute(depth int) {
	for len(l.frames) > depth && !l.yielding {
		l.executeFrame()
	}
}

// executeFrame runs the top frame until it calls or returns.
func (l *State) executeFrame() {
	th, level := l.Thread, len(l.frames)-1
	f := th.frames[level].function
	p, base, pc := f.program, th.frames[level].base, th.frames[level].pc
	// Whatever calls out may move the stack, so no pointer into it outlives a call.
	get := func(x int32) Value {
		if x < 0 {
			return p.constants[^x]
		}
		return th.stack[base+int(x)]
	}
	// A call that has just returned many values has left the top for the next instruction.
	if pc == 0 || p.code[pc-1].c != many {
		th.top = base + p.registers
	}
	for {
		in := &p.code[pc]
		pc++
		th.frames[level].pc = pc
		l.Spend(1)
		a := base + int(in.a)
		var result Value
		switch in.op {
		case opMove:
			result = get(in.b)
		case opGetUpvalue:
			result = *f.upvalues[in.b].value
		case opSetUpvalue:
			*f.upvalues[in.a].value = get(in.b)
			continue
		case opGetGlobal:
			result = l.index(l.Globals.Value(), get(in.b), noRegister)
		case opSetGlobal:
			l.assign(l.Globals.Value(), get(in.a), get(in.b), noRegister)
			continue
		case opGetIndex:
			result = l.index(get(in.b), get(in.c), in.b)
		case opSetIndex:
			l.assign(get(in.a), get(in.b), get(in.c), in.a)
			continue
		case opMethod:
			th.stack[a+1] = get(in.b)
			result = l.index(get(in.b), get(in.c), in.b)
		case opNewTable:
			result = l.NewTable(int(in.b), int(in.c)).Value()
		case opSetItems:
			l.setItems(th.stack[a].Table(), int(in.c), th.stack[a+1:th.end(a+1, in.b)])
			th.top = base + p.registers
			continue
		case opAdd, opSubtract, opMultiply, opDivide, opModulo, opNegate:
			x, leftOK := get(in.b).Number()
			if y, rightOK := get(in.c).Number(); leftOK && rightOK {
				result = Number(arithmetic(in.op, x, y))
				break
			}
			fallthrough
		case opPower:
			result = l.calculate(in, get(in.b), get(in.c))
		case opNot:
			result = Bool(!get(in.b).Truth())
		case opLength:
			result = Int(l.length(get(in.b), in.b))
		case opEqual, opNotEqual:
			result = Bool(l.equal(get(in.b), get(in.c)) == (in.op == opEqual))
		case opLess, opLessOrEqual:
			result = Bool(l.order(in.op, get(in.b), get(in.c)))
		case opConcat:
			result = l.concat(base, in.b, in.c)
		case opJump:
			pc = int(in.b)
			continue
		case opJumpIf, opJumpUnless:
			if get(in.a).Truth() == (in.op == opJumpIf) {
				pc = int(in.b)
			}
			continue
		case opCall, opTailCall:
			th.top = th.end(a+1, in.b)
			if callee := l.callee(a); in.op == opTailCall && !callee.IsNative() {
				l.replaceFrame(callee, a)
			} else {
				l.enter(callee, a, int(in.c))
			}
			return
		case opReturn:
			th.closeUpvalues(base)
			l.leave(a, th.end(a, in.b)-a)
			return
		case opCountFrom:
			l.startCount(th.stack[a : a+3])
			pc = int(in.b)
			continue
		case opCountNext:
			state := th.stack[a : a+4]
			limit, step := state[1].n, state[2].n
			if i := state[0].n + step; (step > 0 && i <= limit) || (!(step > 0) && i >= limit) {
				state[0].n, state[3], pc = i, Number(i), int(in.b)
			}
			continue
		case opIterateNext:
			copy(th.stack[a+3:a+6], th.stack[a:])
			th.top = a + 6
			l.callAt(a+3, int(in.c))
			if th.top = base + p.registers; !th.stack[a+3].IsNil() {
				th.stack[a+2], pc = th.stack[a+3], int(in.b)
			}
			continue
		case opClose:
			th.closeUpvalues(a)
			continue
		case opClosure:
			result = l.closure(p.children[in.b], &th.frames[level])
		case opVarargs:
			n := th.frames[level].varargs
			if l.deliver(a, int(in.c), base-n, n); in.c != many {
				th.top = base + p.registers
			}
			continue
		}
		th.stack[a] = result
	}
}

// end returns the slot after a count of values, which may be many.
func (th *Thread) end(first int, count int32) int {
	if count == many {
		return th.top
	}
	return first + int(count)
}

// replaceFrame makes a tail call of the function in a slot.
func (l *State) replaceFrame(callee *Function, slot int) {
	caller := *l.frame()
	l.closeUpvalues(caller.base)
	l.frames = l.frames[:len(l.frames)-1]
	l.deliver(caller.slot, many, slot, l.top-slot)
	l.enter(callee, caller.slot, caller.results)
	l.frame().tailCalls = caller.tailCalls + 1
}

// startCount converts a numeric loop's start, limit and step, and goes back one step.
func (l *State) startCount(state []Value) {
	for i, name := range [...]string{"initial value", "limit", "step"} {
		n, ok := l.ToNumber(state[i])
		if !ok {
			l.fail("'for' %s must be a number", name)
		}
		state[i] = Number(n)
	}
	state[0].n -= state[2].n
}
