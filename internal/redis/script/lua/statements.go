package lua

import "slices"

// Compile returns a program, or a SyntaxError. The chunk's name starts the
// messages of its errors. Time and memory are linear in the source's length,
// which the caller must bound.
func Compile(chunk, source string) (program *Program, err error) {
	defer func() {
		switch failure := recover().(type) {
		case nil:
		case SyntaxError:
			err = failure
		default:
			panic(failure)
		}
	}()
	c := compiler{
		lexer:   lexer{chunk: chunk, source: source, line: 1},
		builder: &builder{Program: &Program{chunk: chunk, variadic: true}},
		scope:   map[string]*variable{},
	}
	c.advance()
	c.statements()
	c.expect(tokenEnd)
	c.emit(opReturn, 0, 0, 0)
	return c.Program, nil
}

func (c *compiler) accept(kind string) bool {
	found := c.kind == kind
	if found {
		c.advance()
	}
	return found
}

func (c *compiler) expect(kind string) {
	if !c.accept(kind) {
		c.fail("'%s' expected", kind)
	}
}

func (c *compiler) name() string {
	name := c.text
	c.expect(tokenName)
	return name
}

func (c *compiler) names() []string {
	names := []string{c.name()}
	for c.accept(",") {
		names = append(names, c.name())
	}
	return names
}

// following returns the kind of the token after this one.
func (c *compiler) following() string {
	ahead := c.lexer
	ahead.advance()
	return ahead.kind
}

func (c *compiler) descend() {
	if c.depth++; c.depth >= maxNesting {
		c.fail("chunk has too many syntax levels")
	}
}

func (c *compiler) atBlockEnd() bool {
	return c.kind == "end" || c.kind == "else" || c.kind == "elseif" || c.kind == "until" || c.kind == tokenEnd
}

func (c *compiler) statements() {
	c.descend()
	for last := false; !last && !c.atBlockEnd(); {
		last = c.kind == "return" || c.kind == "break"
		c.statement()
		c.accept(";")
		c.free = int32(len(c.locals))
	}
	c.depth--
}

// block reads statements in a scope of their own, which starts with these locals.
func (c *compiler) block(names ...string) {
	outer := len(c.locals)
	c.declare(names...)
	c.reserve(int32(len(names)))
	c.statements()
	c.endScope(outer)
}

func (c *compiler) statement() {
	switch {
	case c.accept("if"):
		c.ifStatement()
	case c.accept("while"):
		c.inLoop(c.whileLoop)
	case c.accept("repeat"):
		c.inLoop(c.repeatLoop)
	case c.accept("for"):
		c.inLoop(c.forLoop)
	case c.accept("do"):
		c.block()
		c.expect("end")
	case c.accept("function"):
		c.functionStatement()
	case c.accept("local"):
		c.localStatement()
	case c.accept("return"):
		c.returnStatement()
	case c.accept("break"):
		if c.loop == nil {
			c.fail("no loop to break")
		}
		c.emit(opClose, c.loop.firstRegister, 0, 0)
		c.loop.breaks = append(c.loop.breaks, c.emit(opJump, 0, 0, 0))
	default:
		if e := c.suffixed(); e.kind == isCall {
			c.spread(e, 0)
		} else {
			c.assignment(e)
		}
	}
}

// condition reads an expression, and returns the jump that is taken if it is false.
func (c *compiler) condition() int32 {
	test := c.direct(c.expression()).index
	c.release(test)
	return c.emit(opJumpUnless, test, 0, 0)
}

func (c *compiler) ifStatement() {
	var exits []int32
	for more := true; more; more = c.accept("elseif") {
		skip := c.condition()
		c.expect("then")
		if c.block(); c.kind != "end" {
			exits = append(exits, c.emit(opJump, 0, 0, 0))
		}
		c.land(skip)
	}
	if c.accept("else") {
		c.block()
	}
	c.expect("end")
	c.land(exits...)
}

func (c *compiler) inLoop(read func()) {
	outer := c.loop
	c.loop = &loop{firstRegister: c.free}
	read()
	c.land(c.loop.breaks...)
	c.loop = outer
}

func (c *compiler) loopBody(names ...string) {
	c.expect("do")
	c.block(names...)
	c.expect("end")
}

func (c *compiler) whileLoop() {
	start := c.here()
	exit := c.condition()
	c.loopBody()
	c.emit(opJump, 0, start, 0)
	c.land(exit)
}

func (c *compiler) repeatLoop() {
	start, outer := c.here(), len(c.locals)
	c.statements()
	c.expect("until")
	test := c.direct(c.expression()).index
	c.endScope(outer)
	c.emit(opJumpUnless, test, start, 0)
}

func (c *compiler) forLoop() {
	state, line, names := c.free, int32(c.line), c.names()
	enter, next := opJump, opIterateNext
	if len(names) == 1 && c.accept("=") {
		enter, next = opCountFrom, opCountNext
		c.push(c.expression())
		c.expect(",")
		c.push(c.expression())
		step := constant(Int(1))
		if c.accept(",") {
			step = c.expression()
		}
		c.push(step)
	} else {
		c.expect("in")
		last, count := c.expressionList()
		c.adjust(last, count, 3)
		c.reserve(3) // for the call of the iterator
		c.free = state + 3
	}
	c.declare("(for)", "(for)", "(for)")
	entry := c.emit(enter, state, 0, 0)
	c.loopBody(names...)
	c.land(entry)
	c.code[c.emit(next, state, entry+1, int32(len(names)))].line = line
	c.endScope(int(state))
}

// adjust ends a list of count expressions so that it leaves that many values.
func (c *compiler) adjust(last operand, count, values int32) {
	var end int32
	if last.isMultiple() {
		n := max(values-count+1, 0)
		c.spread(last, n)
		end = c.free - n
	} else {
		end = c.push(last).index
		for range values - count {
			c.push(constant(Nil))
		}
	}
	c.free = end - (count - 1) + values
}

func (c *compiler) functionStatement() {
	target := c.resolve(c.name())
	for c.kind == "." {
		target = c.field(target)
	}
	if c.kind == ":" {
		target = c.field(target)
		c.store(target, c.function("self"))
	} else {
		c.store(target, c.function())
	}
}

func (c *compiler) localStatement() {
	if c.accept("function") {
		c.declare(c.name())
		register := c.reserve(1)
		c.move(register, c.function())
		return
	}
	names, last, count := c.names(), constant(Nil), int32(1)
	if c.accept("=") {
		last, count = c.expressionList()
	}
	c.adjust(last, count, int32(len(names)))
	c.declare(names...)
}

func (c *compiler) returnStatement() {
	first, open := c.free, false
	if !c.atBlockEnd() && c.kind != ";" {
		last, count := c.expressionList()
		if open = c.pushAll(last); last.kind == isCall && count == 1 {
			c.code[last.index].op = opTailCall
		}
	}
	c.emit(opReturn, first, c.countFrom(first, open), 0)
}

// assignment evaluates all targets and values, and then stores from right to left.
func (c *compiler) assignment(target operand) {
	var targets []operand
	for {
		if target.kind < isLocal || len(targets) == maxNesting {
			c.fail("syntax error")
		}
		if target.kind == isLocal {
			c.protect(targets, target.index)
		}
		if targets = append(targets, target); !c.accept(",") {
			break
		}
		target = c.suffixed()
	}
	c.expect("=")
	last, count := c.expressionList()
	if int(count) == len(targets) {
		c.store(target, last)
		targets = targets[:count-1]
	} else {
		c.adjust(last, count, int32(len(targets)))
	}
	for _, target := range slices.Backward(targets) {
		c.store(target, operand{kind: isRegister, index: c.free - 1})
	}
}

// protect gives earlier targets a copy of a local that will be assigned before them.
func (c *compiler) protect(targets []operand, local int32) {
	spare := int32(-1)
	for i := range targets {
		for _, use := range []*int32{&targets[i].index, &targets[i].key} {
			if targets[i].kind == isIndexed && *use == local {
				if spare < 0 {
					spare = c.push(operand{kind: isLocal, index: local}).index
				}
				*use = spare
			}
		}
	}
}
