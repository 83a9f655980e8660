package lua

// The reference compiler's limits. They also bound this one's recursion and searches.
const (
	maxRegisters = 250
	maxLocals    = 200
	maxUpvalues  = 60
	maxNesting   = 200
)

// operand is an expression whose last step is put off until its use is known.
// So a local is read when its operator runs, after the other operand: a call
// there that changes the local is seen, as in the reference interpreter.
type operand struct {
	kind       operandKind
	index, key int32
	value      Value
	label      label
}

type operandKind uint8

const (
	isConstant operandKind = iota // value
	isRegister                    // R[index], which is no variable
	isPending                     // the result of instruction index, whose a is not set yet
	isCall                        // the results of instruction index
	isVarargs                     // likewise
	isLocal                       // R[index]; this kind and those below can be assigned to
	isUpvalue                     // upvalue index
	isGlobal                      // globals[V(key)]
	isIndexed                     // R[index][V(key)]
)

func constant(v Value) operand { return operand{kind: isConstant, value: v} }

func (e operand) isMultiple() bool { return e.kind == isCall || e.kind == isVarargs }

// variable is a local in scope.
type variable struct {
	name     string
	owner    *builder
	register int32
	shadows  *variable
	captured bool
	used     bool
}

// builder is a function that is being compiled. Its locals fill the lowest
// registers, and temporaries are a stack above them.
type builder struct {
	*Program
	parent   *builder
	locals   []*variable
	upvalues []*variable
	free     int32 // the first unused register
	known    map[any]int32
	loop     *loop
	// usesVarargs says that ... occurs.
	usesVarargs bool
}

type loop struct {
	firstRegister int32
	breaks        []int32
}

// compiler turns source into instructions in one pass.
type compiler struct {
	lexer
	*builder
	scope map[string]*variable
	depth int
}

func (c *compiler) here() int32 { return int32(len(c.code)) }

func (c *compiler) emit(op opcode, a, b, third int32) int32 {
	c.code = append(c.code, instruction{op, int32(c.previousLine), a, b, third})
	return c.here() - 1
}

func (c *compiler) pending(op opcode, b, third int32) operand {
	return operand{kind: isPending, index: c.emit(op, 0, b, third)}
}

// land makes jumps go to the next instruction.
func (c *compiler) land(jumps ...int32) {
	for _, pc := range jumps {
		c.code[pc].b = c.here()
	}
}

// note records the name of a register that the next instruction uses.
func (c *compiler) note(register int32, name label) {
	if name.kind != "" {
		c.labels = append(c.labels, operandLabel{c.here(), register, name})
	}
}

// reserve takes n registers, and returns the first.
func (c *compiler) reserve(n int32) int32 {
	if c.free += n; c.free >= maxRegisters {
		c.fail("function or expression too complex")
	}
	c.registers = max(c.registers, int(c.free))
	return c.free - n
}

// release gives back those of these V operands that are temporaries.
func (c *compiler) release(operands ...int32) {
	for _, x := range operands {
		if int(x) >= len(c.locals) {
			c.free--
		}
	}
}

// intern returns a constant as a V operand. As in the reference compiler, 0 and
// -0 are one constant: whichever comes first.
func (c *compiler) intern(v Value) int32 {
	key := v.ref
	if n, ok := v.Number(); ok {
		key = n
	} else if s, ok := v.Text(); ok {
		key = s
	}
	index, ok := c.known[key]
	if !ok {
		if c.known == nil {
			c.known = map[any]int32{}
		}
		index = int32(len(c.constants))
		c.known[key], c.constants = index, append(c.constants, v)
	}
	return ^index
}

// read makes e one value that is no variable.
func (c *compiler) read(e operand) operand {
	result := e
	switch e.kind {
	case isLocal:
		result.kind = isRegister
	case isUpvalue:
		result = c.pending(opGetUpvalue, e.index, 0)
	case isGlobal:
		result = c.pending(opGetGlobal, e.key, 0)
	case isIndexed:
		c.release(e.index, e.key)
		c.note(e.index, e.label)
		result, e.label = c.pending(opGetIndex, e.index, e.key), label{"field", "?"}
		if e.key < 0 {
			if name, ok := c.constants[^e.key].Text(); ok {
				e.label.name = name
			}
		}
	case isCall:
		result = operand{kind: isRegister, index: c.code[e.index].a}
	case isVarargs:
		result.kind = isPending
	}
	result.label = e.label
	return result
}

// consume reads e and gives back its register.
func (c *compiler) consume(e operand) operand {
	if e = c.read(e); e.kind == isRegister {
		c.release(e.index)
	}
	return e
}

// move puts a consumed operand in a register.
func (c *compiler) move(register int32, e operand) operand {
	switch {
	case e.kind == isConstant:
		c.emit(opMove, register, c.intern(e.value), 0)
	case e.kind == isPending:
		c.code[e.index].a = register
	case e.index != register:
		c.emit(opMove, register, e.index, 0)
	}
	return operand{kind: isRegister, index: register, label: e.label}
}

// push puts e in a new temporary.
func (c *compiler) push(e operand) operand {
	e = c.consume(e)
	return c.move(c.reserve(1), e)
}

// inRegister puts e in a register, unless it is in one.
func (c *compiler) inRegister(e operand) operand {
	if e = c.read(e); e.kind == isRegister {
		return e
	}
	return c.push(e)
}

// direct makes e a V operand, which is then its index.
func (c *compiler) direct(e operand) operand {
	if e.kind == isConstant {
		e.index = c.intern(e.value)
		return e
	}
	return c.inRegister(e)
}

// spread pushes n of a call's results or of the varargs, or many.
func (c *compiler) spread(e operand, n int32) {
	if e.kind == isVarargs {
		c.code[e.index].a = c.reserve(1)
	}
	c.code[e.index].c = n
	if n != many {
		c.reserve(n - 1)
	}
}

func (c *compiler) store(target, e operand) {
	if target.kind == isLocal {
		c.move(target.index, c.consume(e))
		return
	}
	value := c.direct(e).index
	switch target.kind {
	case isUpvalue:
		c.emit(opSetUpvalue, target.index, value, 0)
	case isGlobal:
		c.emit(opSetGlobal, target.key, value, 0)
	default:
		c.note(target.index, target.label)
		c.emit(opSetIndex, target.index, target.key, value)
	}
	c.release(value)
}

// declare brings locals into scope, in the registers that follow the others.
func (c *compiler) declare(names ...string) {
	for _, name := range names {
		if len(c.locals) == maxLocals {
			c.fail("a function has more than %d local variables", maxLocals)
		}
		v := &variable{name: name, owner: c.builder, register: int32(len(c.locals)), shadows: c.scope[name]}
		c.scope[name], c.locals = v, append(c.locals, v)
	}
}

// endScope takes all but the first n locals out of scope.
func (c *compiler) endScope(n int) {
	captured := false
	for i := len(c.locals) - 1; i >= n; i-- {
		v := c.locals[i]
		c.scope[v.name], captured = v.shadows, captured || v.captured
	}
	if captured {
		c.emit(opClose, int32(n), 0, 0)
	}
	c.locals, c.free = c.locals[:n], int32(n)
}

func (c *compiler) resolve(name string) operand {
	v := c.scope[name]
	if v == nil {
		return operand{kind: isGlobal, key: c.intern(Constant(name)), label: label{"global", name}}
	}
	if v.used = true; v.owner == c.builder {
		return operand{kind: isLocal, index: v.register, label: label{"local", name}}
	}
	v.captured = true
	return operand{kind: isUpvalue, index: c.upvalue(c.builder, v), label: label{"upvalue", name}}
}

// upvalue returns the index under which a function has an outer variable.
func (c *compiler) upvalue(f *builder, v *variable) int32 {
	for i, known := range f.upvalues {
		if known == v {
			return int32(i)
		}
	}
	if len(f.upvalues) == maxUpvalues {
		c.fail("a function has more than %d upvalues", maxUpvalues)
	}
	from := capture{v.register, true}
	if v.owner != f.parent {
		from = capture{c.upvalue(f.parent, v), false}
	}
	f.upvalues, f.captures = append(f.upvalues, v), append(f.captures, from)
	return int32(len(f.upvalues) - 1)
}
