package lua

import "slices"

// generator makes the program of one function. It hands out registers as a stack:
// the variables in scope come first, and then the values that a statement is working on.
type generator struct {
	*Program
	function *function
	// free is the first register that holds nothing.
	free int32
	// line goes into each instruction. It need be right only for those that can fail.
	line int32
	// pool has the operand of each constant, by its expression. So 0 and -0 are one, as in Valkey.
	pool map[expression]int32
	// capturedScopes counts the blocks under way that have captured variables.
	capturedScopes int
	loop           *loopExit
}

// loopExit is what a break must know of the innermost loop.
type loopExit struct {
	free           int32
	capturedScopes int
	breaks         jumps
}

// jumps are instructions that go to one place, which is not known yet.
type jumps []int32

func generate(chunk string, f *function) *Program {
	g := generator{function: f, pool: map[expression]int32{}, Program: &Program{chunk: chunk, parameters: len(f.parameters), variadic: f.variadic}}
	g.bind(f.parameters...)
	if f.arg != nil {
		g.bind(f.arg)
		g.wantsArg = f.arg.used && !f.usesVarargs
	}
	g.statements(f.body.statements)
	g.emit(opReturn, 0, 0, 0) // which also closes the captured variables
	return g.Program
}

func (g *generator) here() int32 { return int32(len(g.code)) }

func (g *generator) emit(op opcode, a, b, c int32) int32 {
	g.code = append(g.code, instruction{op, g.line, a, b, c})
	return g.here() - 1
}

func (g *generator) aim(js jumps, target int32) {
	for _, j := range js {
		g.code[j].b = target
	}
}

// holdUpTo makes a register the first free one.
func (g *generator) holdUpTo(free int32) {
	g.free, g.registers = free, max(g.registers, int(free))
}

// bind gives the next registers to variables.
func (g *generator) bind(variables ...*variable) {
	for _, v := range variables {
		v.register = g.free
		g.holdUpTo(g.free + 1)
	}
}

// scoped calls body for the code of a block, and then ends the block's variables.
func (g *generator) scoped(b *block, body func()) {
	first, outer := g.free, g.capturedScopes
	if b.captured {
		g.capturedScopes++
	}
	body()
	if b.captured {
		g.emit(opClose, first, 0, 0)
	}
	g.free, g.capturedScopes = first, outer
}

func (g *generator) block(b *block, variables ...*variable) {
	g.scoped(b, func() {
		g.bind(variables...)
		g.statements(b.statements)
	})
}

// looping calls body for the code of a loop, whose breaks go to its end.
func (g *generator) looping(body func()) {
	outer, exit := g.loop, &loopExit{free: g.free, capturedScopes: g.capturedScopes}
	g.loop = exit
	body()
	g.aim(exit.breaks, g.here())
	g.loop = outer
}

func (g *generator) statements(list []statement) {
	for _, s := range list {
		free := g.free
		switch s := s.(type) {
		case *declaration:
			g.bind(s.variables...) // first, since a local function may capture itself
			g.free = free
			g.pushList(s.values, int32(len(s.variables)))
			continue
		case *assignment:
			g.assignment(s)
		case *chain:
			g.open(s, 0)
		case *block:
			g.block(s)
		case *conditional:
			g.conditional(s)
		case *whileLoop:
			g.looping(func() { g.whileLoop(s) })
		case *repeatLoop:
			g.looping(func() { g.repeatLoop(s) })
		case *forLoop:
			g.looping(func() { g.forLoop(s) })
		case *returning:
			g.returning(s.values)
		case breaking:
			if g.capturedScopes > g.loop.capturedScopes {
				g.emit(opClose, g.loop.free, 0, 0)
			}
			g.loop.breaks = append(g.loop.breaks, g.emit(opJump, 0, 0, 0))
		}
		g.free = free
	}
}

func (g *generator) conditional(c *conditional) {
	var done jumps
	for i, branch := range c.cases {
		var skip jumps
		if branch.condition != nil {
			skip = g.jumpWhen(false, branch.condition, nil)
		}
		g.block(&branch.body)
		if i < len(c.cases)-1 {
			done = append(done, g.emit(opJump, 0, 0, 0))
		}
		g.aim(skip, g.here())
	}
	g.aim(done, g.here())
}

func (g *generator) whileLoop(loop *whileLoop) {
	start := g.here()
	g.loop.breaks = g.jumpWhen(false, loop.condition, nil)
	g.block(&loop.body)
	g.emit(opJump, 0, start, 0)
}

// repeatLoop has its condition in the scope of its body, so the variables end after that, whichever way it goes.
func (g *generator) repeatLoop(loop *repeatLoop) {
	start, first := g.here(), g.free
	g.scoped(&loop.body, func() {
		g.statements(loop.body.statements)
		if !loop.body.captured {
			g.aim(g.jumpWhen(false, loop.condition, nil), start)
			return
		}
		done := g.jumpWhen(true, loop.condition, nil)
		g.emit(opClose, first, 0, 0)
		g.emit(opJump, 0, start, 0)
		g.aim(done, g.here())
	})
}

func (g *generator) forLoop(loop *forLoop) {
	const stateRegisters = 3
	state, enter, step := g.free, opJump, opIterateNext
	if loop.counts {
		enter, step = opCountFrom, opCountNext
	}
	g.pushList(loop.values, stateRegisters)
	g.registers = max(g.registers, int(state)+2*stateRegisters) // an iterator is called on a copy
	g.line = loop.line
	entry := g.emit(enter, state, 0, 0)
	g.block(&loop.body, loop.variables...)
	g.line = loop.line
	g.aim(jumps{entry}, g.emit(step, state, entry+1, int32(len(loop.variables))))
}

func (g *generator) returning(values []expression) {
	first := g.free
	if len(values) == 1 {
		if register, ok := g.registerOf(values[0]); ok {
			g.emit(opReturn, register, 1, 0)
			return
		}
	}
	count := g.pushAll(values)
	if len(values) == 1 && asCall(values[0]) != nil {
		g.code[g.here()-1].op = opTailCall // a native function comes back to the opReturn
	}
	g.emit(opReturn, first, count, 0)
}

// destination is the target of an assignment, with its table and key worked out if it has them.
type destination struct {
	target     expression
	table, key operand
}

// assignment works out the tables and keys, then the values, and stores those from the right.
func (g *generator) assignment(a *assignment) {
	destinations := make([]destination, 0, 2)
	for i, target := range a.targets {
		d := destination{target: target}
		if c, ok := target.(*chain); ok {
			storedSooner := a.targets[i+1:]
			d.table = g.operandDespite(storedSooner, c.withoutLast())
			d.key = g.operandDespite(storedSooner, c.last().operand)
		}
		destinations = append(destinations, d)
	}
	first := g.free
	if last := len(a.targets) - 1; len(a.values) != len(a.targets) {
		g.pushList(a.values, int32(len(a.targets)))
	} else { // the last value is stored at once, and needs no register of its own
		for _, value := range a.values[:last] {
			g.push(value)
		}
		if register, ok := g.registerOf(a.targets[last]); ok {
			g.evaluate(a.values[last], register)
		} else {
			g.store(destinations[last], g.operand(a.values[last]).slot, a.line)
		}
		destinations = destinations[:last]
	}
	for i, d := range slices.Backward(destinations) {
		g.store(d, first+int32(i), a.line)
	}
}

// operandDespite is operand, but copies a variable that is among some targets.
func (g *generator) operandDespite(targets []expression, e expression) operand {
	if v, ok := bare(e).(*variable); ok && slices.Contains(targets, expression(v)) {
		return g.push(e)
	}
	return g.operand(e)
}

func (g *generator) store(d destination, value, line int32) {
	g.line = line
	switch target := d.target.(type) {
	case global:
		g.emit(opSetGlobal, g.constant(textLiteral(target.name)), value, 0)
	case *variable:
		if target.owner == g.function {
			g.emit(opMove, target.register, value, 0)
		} else {
			g.emit(opSetUpvalue, g.upvalue(target), value, 0)
		}
	default:
		g.describe(d.table)
		g.emit(opSetIndex, d.table.slot, d.key.slot, value)
	}
}
