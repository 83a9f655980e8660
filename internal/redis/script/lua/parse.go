package lua

import "slices"

// Limits on a source, as in Valkey.
const (
	maxLocals   = 200
	maxUpvalues = 60
	maxNesting  = 200
)

// Compile returns the program for a source, or a SyntaxError. Chunk is its name in errors.
func Compile(chunk, source string) (program *Program, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			syntax, ok := cause.(SyntaxError)
			if !ok {
				panic(cause)
			}
			err = syntax
		}
	}()
	main := &function{variadic: true}
	p := parser{lexer: lexer{chunk: chunk, source: source, line: 1}, visible: map[string]*variable{}, place: place{function: main}}
	p.advance()
	p.block(&main.body)
	p.expect(tokenEnd)
	return generate(chunk, main), nil
}

// parser reads the grammar in section 8 of Lua 5.1's manual. It panics with a SyntaxError.
type parser struct {
	lexer
	place
	// visible has the innermost variable of each name, and declared all that are in scope.
	visible  map[string]*variable
	declared []*variable
	nesting  int
}

// place is where the parser is. The end of a block restores it.
type place struct {
	function *function
	scope    *block
	inLoop   bool
	// locals counts the function's variables that are in scope.
	locals int
}

func (p *parser) accept(kind string) bool {
	found := p.kind == kind
	if found {
		p.advance()
	}
	return found
}

func (p *parser) expect(kind string) {
	if !p.accept(kind) {
		p.fail("'%s' expected", kind)
	}
}

func (p *parser) name() string {
	name := p.text
	p.expect(tokenName)
	return name
}

func (p *parser) names() []string {
	names := []string{p.name()}
	for p.accept(",") {
		names = append(names, p.name())
	}
	return names
}

// endLine is the line on which what has just been read ends. Errors in it are reported there.
func (p *parser) endLine() int32 { return int32(p.previousLine) }

func (p *parser) nest() {
	if p.nesting++; p.nesting > maxNesting {
		p.fail("chunk has too many syntax levels")
	}
}

// scoped calls read with a block as the scope of new variables.
func (p *parser) scoped(b *block, read func()) {
	outside, declared := p.place, len(p.declared)
	p.scope = b
	p.nest()
	read()
	for _, v := range slices.Backward(p.declared[declared:]) {
		p.visible[v.name] = v.hides
	}
	p.place, p.declared = outside, p.declared[:declared]
	p.nesting--
}

// declare brings new variables into scope.
func (p *parser) declare(names ...string) []*variable {
	if p.locals += len(names); p.locals > maxLocals {
		p.fail("a function has more than %d local variables", maxLocals)
	}
	variables := make([]*variable, len(names))
	for i, name := range names {
		variables[i] = &variable{name: name, owner: p.function, scope: p.scope, hides: p.visible[name]}
		p.visible[name] = variables[i]
	}
	p.declared = append(p.declared, variables...)
	return variables
}

// reference reads a name as a variable or a global.
func (p *parser) reference() expression {
	name := p.name()
	v := p.visible[name]
	if v == nil {
		return global{name, p.endLine()}
	}
	v.used = true
	for f := p.function; f != v.owner && !slices.Contains(f.upvalues, v); f = f.outer {
		if len(f.upvalues) == maxUpvalues {
			p.fail("a function has more than %d upvalues", maxUpvalues)
		}
		f.upvalues, v.scope.captured = append(f.upvalues, v), true
	}
	return v
}

func (p *parser) block(b *block) { p.scoped(b, p.statements) }

func (p *parser) atBlockEnd() bool {
	switch p.kind {
	case "end", "else", "elseif", "until", tokenEnd:
		return true
	}
	return false
}

// statements reads those of the present scope. A return or a break must be the last.
func (p *parser) statements() {
	for last := false; !last && !p.atBlockEnd(); p.accept(";") {
		last = p.kind == "return" || p.kind == "break"
		s := p.statement()
		p.scope.statements = append(p.scope.statements, s)
	}
}

func (p *parser) statement() statement {
	switch line := int32(p.line); {
	case p.accept("local"):
		return p.declaration()
	case p.accept("if"):
		return p.conditional()
	case p.accept("for"):
		return p.forLoop()
	case p.accept("function"):
		return p.namedFunction(line)
	case p.accept("do"):
		b := &block{}
		p.block(b)
		p.expect("end")
		return b
	case p.accept("while"):
		loop := &whileLoop{condition: p.expression()}
		p.loopBody(&loop.body)
		return loop
	case p.accept("repeat"):
		loop := &repeatLoop{}
		p.scoped(&loop.body, func() {
			p.inLoop = true
			p.statements()
			p.expect("until")
			loop.condition = p.expression()
		})
		return loop
	case p.accept("return"):
		if p.atBlockEnd() || p.kind == ";" {
			return &returning{}
		}
		return &returning{p.expressions()}
	case p.accept("break"):
		if !p.inLoop {
			p.fail("no loop to break")
		}
		return breaking{}
	}
	first := p.prefixExpression()
	if call := asCall(first); call != nil {
		return call
	}
	return p.assignment(first)
}

func (p *parser) declaration() *declaration {
	if p.accept("function") { // which is in scope in its own body
		variables := p.declare(p.name())
		return &declaration{variables, []expression{p.functionBody()}}
	}
	names, d := p.names(), &declaration{}
	if p.accept("=") {
		d.values = p.expressions()
	}
	d.variables = p.declare(names...)
	return d
}

func (p *parser) conditional() *conditional {
	c := &conditional{}
	add := func(condition expression) {
		g := &guarded{condition: condition}
		p.block(&g.body)
		c.cases = append(c.cases, g)
	}
	for more := true; more; more = p.accept("elseif") {
		condition := p.expression()
		p.expect("then")
		add(condition)
	}
	if p.accept("else") {
		add(nil)
	}
	p.expect("end")
	return c
}

// loopBody reads from "do" to "end", and returns the loop's variables.
func (p *parser) loopBody(b *block, names ...string) (variables []*variable) {
	p.expect("do")
	p.scoped(b, func() {
		p.inLoop, variables = true, p.declare(names...)
		p.statements()
	})
	p.expect("end")
	return variables
}

func (p *parser) forLoop() *forLoop {
	names, loop := p.names(), &forLoop{}
	if loop.counts = len(names) == 1 && p.accept("="); loop.counts {
		start, step := p.expression(), expression(numeral(1))
		p.expect(",")
		limit := p.expression()
		if p.accept(",") {
			step = p.expression()
		}
		loop.line, loop.values = p.endLine(), []expression{start, limit, step}
	} else {
		p.expect("in")
		loop.line = int32(p.line)
		loop.values = p.expressions()
	}
	loop.variables = p.loopBody(&loop.body, names...)
	return loop
}

// namedFunction reads "function a.b:c() end" as the assignment that it stands for.
func (p *parser) namedFunction(line int32) *assignment {
	target := p.reference()
	for p.accept(".") {
		target = p.member(target)
	}
	var self []string
	if p.accept(":") {
		target, self = p.member(target), []string{"self"}
	}
	return &assignment{[]expression{target}, []expression{p.functionBody(self...)}, line}
}

// functionBody reads from "(" to "end". The function has some parameters before those that it lists.
func (p *parser) functionBody(names ...string) *function {
	f := &function{outer: p.function}
	p.expect("(")
	for more := p.kind != ")"; more; more = !f.variadic && p.accept(",") {
		if f.variadic = p.accept("..."); !f.variadic {
			names = append(names, p.name())
		}
	}
	p.expect(")")
	p.scoped(&f.body, func() {
		p.place = place{function: f, scope: &f.body}
		if f.parameters = p.declare(names...); f.variadic {
			f.arg = p.declare("arg")[0]
		}
		p.statements()
	})
	p.expect("end")
	return f
}

func (p *parser) assignment(first expression) *assignment {
	a := &assignment{}
	for target := first; ; target = p.prefixExpression() {
		_, isVariable := target.(*variable)
		if _, isGlobal := target.(global); !isVariable && !isGlobal && endsIn(target, opGetIndex) == nil {
			p.fail("syntax error")
		}
		if a.targets = append(a.targets, target); !p.accept(",") {
			break
		}
		if len(a.targets) == maxLocals {
			p.fail("an assignment has more than %d targets", maxLocals)
		}
	}
	p.expect("=")
	a.values = p.expressions()
	a.line = p.endLine()
	return a
}
