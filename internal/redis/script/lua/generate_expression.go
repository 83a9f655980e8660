package lua

import "slices"

// itemsPerBatch is how many of a constructor's items wait in registers before they are stored.
const itemsPerBatch = 64

// operand is a value that an instruction can use: a register or a constant, and its name for errors.
type operand struct {
	slot int32
	label
}

// bare returns an expression without its parentheses, for a place that takes one value.
func bare(e expression) expression {
	for {
		p, ok := e.(parenthesized)
		if !ok {
			return e
		}
		e = p.inner
	}
}

// constant returns the slot of a numeral, textLiteral or Value.
func (g *generator) constant(e expression) int32 {
	slot, known := g.pool[e]
	if known {
		return slot
	}
	value, _ := e.(Value)
	switch e := e.(type) {
	case numeral:
		value = Number(float64(e))
	case textLiteral:
		value = Constant(string(e))
	}
	slot = ^int32(len(g.constants))
	g.pool[e], g.constants = slot, append(g.constants, value)
	return slot
}

func (g *generator) upvalue(v *variable) int32 { return int32(slices.Index(g.function.upvalues, v)) }

// registerOf finds the register of an expression that is a variable of this function.
func (g *generator) registerOf(e expression) (register int32, ok bool) {
	if v, ok := bare(e).(*variable); ok && v.owner == g.function {
		return v.register, true
	}
	return 0, false
}

// nameOf says what errors call an expression's value.
func (g *generator) nameOf(e expression) label {
	switch e := bare(e).(type) {
	case global:
		return label{"global", e.name}
	case *variable:
		if e.owner == g.function {
			return label{"local", e.name}
		}
		return label{"upvalue", e.name}
	case *chain:
		return e.last().name()
	}
	return label{}
}

// name says what errors call a link's result.
func (k *link) name() label {
	if k.op != opGetIndex {
		return label{}
	}
	if key, ok := bare(k.operand).(textLiteral); ok {
		return label{"field", string(key)}
	}
	return label{"field", "?"}
}

// describe records the name of an operand of the next instruction.
func (g *generator) describe(o operand) {
	if o.kind != "" {
		g.labels = append(g.labels, operandLabel{g.here(), o.slot, o.label})
	}
}

// operand makes a value usable. A variable is used where it is, and so is read
// only by the instruction that takes it: in "a + f()", after the call.
func (g *generator) operand(e expression) operand {
	if register, ok := g.registerOf(e); ok {
		return operand{register, g.nameOf(e)}
	}
	switch e := bare(e).(type) {
	case numeral, textLiteral, Value:
		return operand{slot: g.constant(e)}
	}
	return g.push(e)
}

// push puts one value in the first free register, and holds that.
func (g *generator) push(e expression) operand {
	register := g.free
	g.evaluate(e, register)
	g.holdUpTo(register + 1)
	return operand{register, g.nameOf(e)}
}

// pushList pushes exactly so many values: it drops those beyond, and fills up from an open expression or with nil.
func (g *generator) pushList(list []expression, wanted int32) {
	end := g.free + wanted
	for i, e := range list {
		if i == len(list)-1 && isOpen(e) {
			g.open(e, max(end-g.free, 0))
		} else {
			g.push(e)
		}
	}
	for g.free < end {
		g.push(Nil)
	}
	g.free = end
}

// pushAll pushes every value of a list, and returns their count. If that is many,
// the next instruction must be the one that takes them.
func (g *generator) pushAll(list []expression) int32 {
	for i, e := range list {
		if i == len(list)-1 && isOpen(e) {
			g.open(e, many)
			return many
		}
		g.push(e)
	}
	return int32(len(list))
}

// open pushes some or many of the values of a call or "...".
func (g *generator) open(e expression, count int32) {
	first := g.free
	if call := asCall(e); call != nil {
		g.call(g.operand(call.withoutLast()), call.last(), first, count)
	} else {
		g.emit(opVarargs, first, 0, count)
	}
	g.holdUpTo(first + max(count, 0))
}

// evaluate puts one value in a register: the first free one, or a variable's. It
// works in the free ones, since the expression may use the variable's old value.
func (g *generator) evaluate(e expression, into int32) {
	work := g.free
	g.registers = max(g.registers, int(work)+1)
	result := work // where the value is when the switch is done
	switch e := bare(e).(type) {
	case numeral, textLiteral, Value:
		result = g.constant(e)
	case *variable:
		if result = e.register; e.owner != g.function {
			result = g.compute(opGetUpvalue, into, g.upvalue(e), 0)
		}
	case global:
		g.line = e.line
		result = g.compute(opGetGlobal, into, g.constant(textLiteral(e.name)), 0)
	case varargs:
		g.open(e, 1)
	case *function:
		result = g.compute(opClosure, into, g.child(e), 0)
	case *constructor:
		g.constructor(e)
	case *unary:
		x := g.operand(e.operand)
		g.line = e.line
		g.describe(x)
		result = g.compute(e.op, into, x.slot, x.slot)
	case *concatenation:
		result = g.concatenation(e, into)
	case *logical:
		g.logical(e)
	case *chain:
		result = g.chain(e, into)
	}
	if g.free = work; result != into {
		g.emit(opMove, into, result, 0)
	}
}

// compute emits an instruction that sets a register, and returns the register.
func (g *generator) compute(op opcode, into, b, c int32) int32 {
	g.emit(op, into, b, c)
	return into
}

// child compiles a function that is inside this one, and returns its number.
func (g *generator) child(f *function) int32 {
	p := generate(g.chunk, f)
	for _, v := range f.upvalues {
		if v.owner == g.function {
			p.captures = append(p.captures, capture{v.register, true})
		} else {
			p.captures = append(p.captures, capture{g.upvalue(v), false})
		}
	}
	g.children = append(g.children, p)
	return int32(len(g.children) - 1)
}

// chain keeps the value so far in the first free register. It returns where the
// result is, which is into unless the last link is a call.
func (g *generator) chain(c *chain, into int32) int32 {
	work := g.free
	// Valkey makes a constant of a numeral on the left of arithmetic only after those on the
	// right. The order shows, since whichever of 0 and -0 comes first stands for both.
	_, late := c.head.(numeral)
	late = late && c.links[0].op.isArithmetic()
	var value operand
	if !late {
		value = g.operand(c.head)
	}
	for i := range c.links {
		k, result := &c.links[i], work
		if k.op == opCall || k.op == opMethod {
			g.call(value, k, work, 1)
		} else {
			if i == len(c.links)-1 {
				result = into
			}
			right := g.operand(k.operand)
			if i == 0 && late {
				value = g.operand(c.head)
			}
			g.binary(value, right, k, result)
		}
		g.holdUpTo(work + 1)
		value = operand{result, k.name()}
	}
	return value.slot
}

func (g *generator) binary(left, right operand, k *link, into int32) {
	switch k.op {
	case opEqual, opNotEqual, opLess, opLessOrEqual: // whose errors name nothing
	case opGetIndex:
		g.describe(left)
	default:
		g.describe(left)
		g.describe(right)
	}
	if k.swapped {
		left, right = right, left
	}
	g.line = k.line
	g.emit(k.op, into, left.slot, right.slot)
}

// call calls a value or its method, with the registers from base on for the function, its arguments and then its results.
func (g *generator) call(value operand, k *link, base, results int32) {
	callee, self := operand{base, value.label}, int32(0)
	if k.op == opMethod {
		g.line = k.line
		g.describe(value)
		g.emit(opMethod, base, value.slot, g.constant(k.operand))
		callee.label, self = label{"method", string(k.operand.(textLiteral))}, 1
	} else if value.slot != base {
		g.emit(opMove, base, value.slot, 0)
	}
	g.holdUpTo(base + 1 + self)
	count := g.pushAll(k.arguments)
	if count != many {
		count += self
	}
	g.line = k.line
	g.describe(callee)
	g.emit(opCall, base, count, results)
}

func (g *generator) concatenation(c *concatenation, into int32) int32 {
	first := g.free
	for _, part := range c.parts {
		g.push(part)
	}
	for i, part := range c.parts {
		g.describe(operand{first + int32(i), g.nameOf(part)})
	}
	g.line = c.line
	return g.compute(opConcat, into, first, g.free-1)
}

// constructor leaves its table in the first free register.
func (g *generator) constructor(c *constructor) {
	table, fields, items, stored := g.free, c.fields, int32(c.items), int32(0)
	var rest expression // the last item, if it gives any number of values
	if n := len(fields) - 1; n >= 0 && fields[n].key == nil && isOpen(fields[n].value) {
		fields, rest, items = fields[:n], fields[n].value, items-1
	}
	g.emit(opNewTable, table, items, int32(len(fields))-items)
	g.holdUpTo(table + 1)
	for _, f := range fields {
		if f.key != nil {
			free := g.free
			key, value := g.operand(f.key), g.operand(f.value)
			g.line, g.free = f.line, free
			g.emit(opSetIndex, table, key.slot, value.slot)
		} else if item := g.push(f.value); item.slot-table == itemsPerBatch {
			g.emit(opSetItems, table, itemsPerBatch, stored)
			g.free, stored = table+1, stored+itemsPerBatch
		}
	}
	if rest != nil {
		g.open(rest, many)
		g.emit(opSetItems, table, many, stored)
	} else if items > stored {
		g.emit(opSetItems, table, items-stored, stored)
	}
}

func jumpOn(truth bool) opcode {
	if truth {
		return opJumpIf
	}
	return opJumpUnless
}

// logical leaves in the first free register the first operand that settles it, or else the last.
func (g *generator) logical(e *logical) {
	var settled jumps
	for i, o := range e.operands {
		g.evaluate(o, g.free)
		if i < len(e.operands)-1 {
			settled = append(settled, g.emit(jumpOn(e.isOr), g.free, 0, 0))
		}
	}
	g.aim(settled, g.here())
}

// jumpWhen adds to js the jumps that are taken if an expression has that truth. Otherwise the code goes on.
func (g *generator) jumpWhen(truth bool, e expression, js jumps) jumps {
	switch e := bare(e).(type) {
	case Value:
		if e.Truth() != truth {
			return js
		}
	case *unary:
		if e.op == opNot {
			return g.jumpWhen(!truth, e.operand, js)
		}
	case *logical:
		// Any operand but the last can settle it only one way: "or" as true, and "and" as false.
		var settled jumps
		last := len(e.operands) - 1
		for _, o := range e.operands[:last] {
			if e.isOr == truth {
				js = g.jumpWhen(truth, o, js)
			} else {
				settled = g.jumpWhen(e.isOr, o, settled)
			}
		}
		js = g.jumpWhen(truth, e.operands[last], js)
		g.aim(settled, g.here())
		return js
	}
	free := g.free
	js = append(js, g.emit(jumpOn(truth), g.operand(e).slot, 0, 0))
	g.free = free
	return js
}
