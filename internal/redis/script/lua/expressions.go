package lua

import (
	"math"
	"math/bits"
)

// binaryOperator binds to its left and its right with these strengths.
type binaryOperator struct {
	left, right int
	op          opcode
	swapped     bool
}

const unaryStrength = 8

var (
	binaryOperators = map[string]binaryOperator{
		"or": {1, 1, opJumpIf, false}, "and": {2, 2, opJumpUnless, false},
		"==": {3, 3, opEqual, false}, "~=": {3, 3, opNotEqual, false},
		"<": {3, 3, opLess, false}, "<=": {3, 3, opLessOrEqual, false},
		">": {3, 3, opLess, true}, ">=": {3, 3, opLessOrEqual, true},
		"..": {5, 4, opConcat, false},
		"+":  {6, 6, opAdd, false}, "-": {6, 6, opSubtract, false},
		"*": {7, 7, opMultiply, false}, "/": {7, 7, opDivide, false}, "%": {7, 7, opModulo, false},
		"^": {10, 9, opPower, false},
	}
	unaryOperators = map[string]opcode{"-": opNegate, "not": opNot, "#": opLength}
)

func (c *compiler) expression() operand { return c.operators(0) }

// operators reads an expression, up to an operator that binds no more strongly than that.
func (c *compiler) operators(strength int) (e operand) {
	c.descend()
	if op, ok := unaryOperators[c.kind]; ok {
		c.advance()
		e = c.unary(op, c.operators(unaryStrength))
	} else {
		e = c.simple()
	}
	for o := binaryOperators[c.kind]; o.left > strength; o = binaryOperators[c.kind] {
		c.advance()
		switch o.op {
		case opJumpIf, opJumpUnless:
			e = c.shortCircuit(o, e)
		case opConcat:
			e = c.concatenation(o, e)
		default:
			e = c.binary(o, e)
		}
	}
	c.depth--
	return e
}

func (c *compiler) unary(op opcode, e operand) operand {
	if n, ok := e.value.Number(); ok && op == opNegate {
		return constant(Number(-n))
	}
	e = c.direct(e)
	c.release(e.index)
	c.note(e.index, e.label)
	return c.pending(op, e.index, e.index)
}

func (c *compiler) shortCircuit(o binaryOperator, left operand) operand {
	result := c.push(left).index
	jump := c.emit(o.op, result, 0, 0)
	c.move(result, c.consume(c.operators(o.right)))
	c.land(jump)
	return operand{kind: isRegister, index: result}
}

// concatenation joins a whole chain in one instruction.
func (c *compiler) concatenation(o binaryOperator, left operand) operand {
	left = c.push(left)
	right := c.read(c.operators(o.right))
	if right.kind == isPending && c.code[right.index].op == opConcat && c.code[right.index].b == left.index+1 {
		c.code[right.index].b = left.index
		c.labels = append(c.labels, operandLabel{right.index, left.index, left.label})
		c.release(left.index)
		return right
	}
	right = c.push(right)
	return c.operation(opConcat, left, right)
}

func (c *compiler) binary(o binaryOperator, left operand) operand {
	x, foldable := left.value.Number()
	if foldable = foldable && o.op <= opPower; !foldable {
		left = c.direct(left)
	}
	right := c.operators(o.right)
	if y, ok := right.value.Number(); ok && foldable && (y != 0 || (o.op != opDivide && o.op != opModulo)) {
		if n := arithmetic(o.op, x, y); !math.IsNaN(n) {
			return constant(Number(n))
		}
	}
	right = c.direct(right)
	if left = c.direct(left); o.swapped {
		left, right = right, left
	}
	return c.operation(o.op, left, right)
}

func (c *compiler) operation(op opcode, left, right operand) operand {
	c.release(left.index, right.index)
	if op <= opPower || op == opConcat {
		c.note(left.index, left.label)
		c.note(right.index, right.label)
	}
	return c.pending(op, left.index, right.index)
}

func (c *compiler) simple() (e operand) {
	switch c.kind {
	case tokenNumber:
		e = constant(Number(c.n))
	case tokenString:
		e = constant(Constant(c.text))
	case "nil":
		e = constant(Nil)
	case "true", "false":
		e = constant(Bool(c.kind == "true"))
	case "...":
		if c.usesVarargs = true; !c.variadic {
			c.fail("cannot use '...' outside a vararg function")
		}
		e = operand{kind: isVarargs, index: c.emit(opVarargs, 0, 0, 1)}
	case "{":
		return c.constructor()
	case "function":
		c.advance()
		return c.function()
	default:
		return c.suffixed()
	}
	c.advance()
	return e
}

// suffixed reads a name or a bracketed expression, and the fields and calls after it.
func (c *compiler) suffixed() (e operand) {
	switch {
	case c.kind == tokenName:
		e = c.resolve(c.name())
	case c.accept("("):
		e = c.expression()
		c.expect(")")
		e = c.read(e)
	default:
		c.fail("unexpected symbol")
	}
	for {
		switch c.kind {
		case ".":
			e = c.field(e)
		case "[":
			e = c.inRegister(e)
			e.kind, e.key = isIndexed, c.subscript()
		case ":":
			c.advance()
			name, object := c.name(), c.inRegister(e)
			c.release(object.index)
			c.note(object.index, object.label)
			function := c.reserve(2)
			c.emit(opMethod, function, object.index, c.intern(Constant(name)))
			e = c.call(operand{index: function, label: label{"method", name}})
		case "(", "{", tokenString:
			e = c.call(c.push(e))
		default:
			return e
		}
	}
}

// field reads ".name", or ":name" in a function's name.
func (c *compiler) field(table operand) operand {
	e := c.inRegister(table)
	c.advance()
	e.kind, e.key = isIndexed, c.intern(Constant(c.name()))
	return e
}

// subscript reads "[key]", and returns a V operand.
func (c *compiler) subscript() int32 {
	c.advance()
	key := c.direct(c.expression())
	c.expect("]")
	return key.index
}

func (c *compiler) call(function operand) operand {
	line, open := c.line, false
	switch c.kind {
	case "{", tokenString:
		c.push(c.simple())
	case "(":
		if c.line != c.previousLine {
			c.fail("ambiguous syntax (function call x new statement)")
		}
		if c.advance(); c.kind != ")" {
			last, _ := c.expressionList()
			open = c.pushAll(last)
		}
		c.expect(")")
	default:
		c.fail("function arguments expected")
	}
	c.note(function.index, function.label)
	pc := c.emit(opCall, function.index, c.countFrom(function.index+1, open), 1)
	c.code[pc].line, c.free = int32(line), function.index+1
	return operand{kind: isCall, index: pc}
}

// expressionList pushes all but the last expression, which it returns.
func (c *compiler) expressionList() (last operand, count int32) {
	for last, count = c.expression(), 1; c.accept(","); count++ {
		c.push(last)
		last = c.expression()
	}
	return last, count
}

// pushAll pushes all of e's values, and reports whether their number is unknown.
func (c *compiler) pushAll(e operand) (open bool) {
	if e.isMultiple() {
		c.spread(e, many)
	} else {
		c.push(e)
	}
	return e.isMultiple()
}

func (c *compiler) countFrom(register int32, open bool) int32 {
	if open {
		return many
	}
	return c.free - register
}

// itemsPerBatch is how many of a constructor's items wait in registers to be stored.
const itemsPerBatch = 50

func (c *compiler) constructor() operand {
	table := c.reserve(1)
	pc := c.emit(opNewTable, table, 0, 0)
	var items, stored, keys int32
	flush := func(open bool) {
		c.emit(opSetItems, table, c.countFrom(table+1, open), stored)
		stored, c.free = items, table+1
	}
	c.advance()
	for more := c.kind != "}"; more; {
		var item operand
		keyed := c.kind == "[" || (c.kind == tokenName && c.following() == "=")
		if keyed {
			c.keyedField(table)
			keys++
		} else {
			item = c.expression()
		}
		more = (c.accept(",") || c.accept(";")) && c.kind != "}"
		switch {
		case keyed:
		case !more && item.isMultiple():
			flush(c.pushAll(item))
		default:
			c.push(item)
			if items++; items-stored == itemsPerBatch {
				flush(false)
			}
		}
	}
	c.expect("}")
	if items > stored {
		flush(false)
	}
	c.code[pc].b, c.code[pc].c = roundSize(items), roundSize(keys)
	return operand{kind: isRegister, index: table}
}

func (c *compiler) keyedField(table int32) {
	target := operand{kind: isIndexed, index: table}
	if c.kind == "[" {
		target.key = c.subscript()
	} else {
		target.key = c.intern(Constant(c.name()))
	}
	c.expect("=")
	c.store(target, c.expression())
	c.release(target.key)
}

// roundSize rounds up to four significant bits, which is all that the reference
// compiler keeps of a constructor's size.
func roundSize(n int32) int32 {
	shift := max(bits.Len32(uint32(n))-4, 0)
	return (n + 1<<shift - 1) >> shift << shift
}

// function reads parameters and a body.
func (c *compiler) function(parameters ...string) operand {
	c.builder = &builder{Program: &Program{chunk: c.chunk}, parent: c.builder}
	c.expect("(")
	for more := c.kind != ")"; more; more = !c.variadic && c.accept(",") {
		if c.variadic = c.accept("..."); !c.variadic {
			parameters = append(parameters, c.name())
		}
	}
	c.expect(")")
	if c.parameters = len(parameters); c.variadic {
		parameters = append(parameters, "arg")
	}
	c.declare(parameters...)
	c.reserve(int32(len(parameters)))
	c.statements()
	c.expect("end")
	c.wantsArg = c.variadic && !c.usesVarargs && c.locals[c.parameters].used
	c.emit(opReturn, 0, 0, 0)
	c.endScope(0)
	child := c.Program
	c.builder = c.parent
	c.children = append(c.children, child)
	return c.pending(opClosure, int32(len(c.children)-1), 0)
}
