package lua

import (
	"math"
	"slices"

	"github.com/spotkv/spotkv/internal/redis/script/rounded"
)

// precedence is a row of the table in section 2.5.6 of the manual. A higher one binds more tightly.
type precedence uint8

const (
	notAnOperator precedence = iota
	disjunctive
	conjunctive
	comparative
	concatenative
	additive
	multiplicative
	prefixed
	exponential
)

type binaryOperator struct {
	precedence
	op      opcode
	swapped bool
}

var binaryOperators = map[string]binaryOperator{
	"or": {precedence: disjunctive}, "and": {precedence: conjunctive},
	"==": {comparative, opEqual, false}, "~=": {comparative, opNotEqual, false},
	"<": {comparative, opLess, false}, "<=": {comparative, opLessOrEqual, false},
	">": {comparative, opLess, true}, ">=": {comparative, opLessOrEqual, true},
	"..": {concatenative, opConcat, false},
	"+":  {additive, opAdd, false}, "-": {additive, opSubtract, false},
	"*": {multiplicative, opMultiply, false}, "/": {multiplicative, opDivide, false}, "%": {multiplicative, opModulo, false},
	"^": {exponential, opPower, false},
}

func (p *parser) expression() expression { return p.operation(disjunctive) }

func (p *parser) expressions() []expression {
	list := []expression{p.expression()}
	for p.accept(",") {
		list = append(list, p.expression())
	}
	return list
}

// operation reads an expression whose binary operators have at least a precedence.
func (p *parser) operation(least precedence) expression {
	p.nest()
	left := p.operand()
	for o := binaryOperators[p.kind]; o.precedence >= least; o = binaryOperators[p.kind] {
		p.advance()
		tighter := o.precedence + 1
		if o.precedence == concatenative || o.precedence == exponential {
			tighter-- // they group to the right
		}
		right := p.operation(tighter)
		left = o.apply(left, right, p.endLine())
	}
	p.nesting--
	return left
}

func (o binaryOperator) apply(left, right expression, line int32) expression {
	switch o.precedence {
	case disjunctive, conjunctive:
		isOr := o.precedence == disjunctive
		if l, ok := left.(*logical); ok && l.isOr == isOr {
			l.operands = append(l.operands, right)
			return l
		}
		return &logical{isOr, []expression{left, right}}
	case concatenative:
		if c, ok := right.(*concatenation); ok {
			c.parts = slices.Insert(c.parts, 0, left)
			return c
		}
		return &concatenation{[]expression{left, right}, line}
	case comparative:
	default:
		if n, ok := calculated(o.op, left, right); ok {
			return n
		}
	}
	return extended(left, link{op: o.op, swapped: o.swapped, line: line, operand: right})
}

// calculated does arithmetic on two numerals, if that is cheap and gives a finite number.
func calculated(op opcode, left, right expression) (numeral, bool) {
	const cheapSteps = 40
	x, leftOK := left.(numeral)
	y, rightOK := right.(numeral)
	if !leftOK || !rightOK || (op == opPower && rounded.PowSteps(float64(x), float64(y)) > cheapSteps) {
		return 0, false
	}
	n := arithmetic(op, float64(x), float64(y))
	return numeral(n), !math.IsNaN(n) && !math.IsInf(n, 0)
}

func extended(e expression, next link) *chain {
	c, ok := e.(*chain)
	if !ok {
		c = &chain{head: e}
	}
	c.links = append(c.links, next)
	return c
}

func (p *parser) operand() expression {
	switch t := p.token; {
	case t.kind == tokenName || t.kind == "(":
		return p.prefixExpression()
	case p.accept(tokenNumber):
		return numeral(t.n)
	case p.accept(tokenString):
		return textLiteral(t.text)
	case p.accept("nil"):
		return Nil
	case p.accept("true"), p.accept("false"):
		return Bool(t.kind == "true")
	case p.accept("{"):
		return p.constructor()
	case p.accept("function"):
		return p.functionBody()
	case p.accept("not"):
		return p.unary(opNot)
	case p.accept("#"):
		return p.unary(opLength)
	case p.accept("-"):
		return p.unary(opNegate)
	case t.kind != "...":
		p.fail("unexpected symbol")
	case !p.function.variadic:
		p.fail("cannot use '...' outside a vararg function")
	}
	p.advance()
	p.function.usesVarargs = true
	return varargs{}
}

func (p *parser) unary(op opcode) expression {
	operand := p.operation(prefixed)
	if n, ok := operand.(numeral); ok && op == opNegate {
		return -n
	}
	return &unary{op, p.endLine(), operand}
}

// prefixExpression reads a name or parentheses, and the indexes and calls that follow.
func (p *parser) prefixExpression() (e expression) {
	switch {
	case p.kind == tokenName:
		e = p.reference()
	case p.accept("("):
		e = p.expression()
		if _, isNumeral := e.(numeral); !isNumeral {
			e = parenthesized{e}
		}
		p.expect(")")
	default:
		p.fail("unexpected symbol")
	}
	for {
		switch {
		case p.accept("."):
			e = p.member(e)
		case p.accept("["):
			key := p.expression()
			p.expect("]")
			e = extended(e, link{op: opGetIndex, operand: key, line: p.endLine()})
		case p.accept(":"):
			e = p.call(e, link{op: opMethod, operand: textLiteral(p.name())})
		case p.kind == "(" || p.kind == "{" || p.kind == tokenString:
			e = p.call(e, link{op: opCall})
		default:
			return e
		}
	}
}

// member reads the name after a dot.
func (p *parser) member(of expression) expression {
	key := textLiteral(p.name())
	return extended(of, link{op: opGetIndex, operand: key, line: p.endLine()})
}

// call reads the arguments of a call.
func (p *parser) call(callee expression, call link) expression {
	switch call.line = int32(p.line); {
	case p.kind == "{" || p.kind == tokenString:
		call.arguments = []expression{p.operand()}
	case p.kind != "(":
		p.fail("function arguments expected")
	case p.line != p.previousLine:
		p.fail("ambiguous syntax (function call x new statement)")
	default:
		if p.advance(); p.kind != ")" {
			call.arguments = p.expressions()
		}
		p.expect(")")
	}
	return extended(callee, call)
}

// constructor reads the rest of a table, after its "{".
func (p *parser) constructor() *constructor {
	c := &constructor{}
	for more := true; more && p.kind != "}"; more = p.accept(",") || p.accept(";") {
		var key expression
		switch {
		case p.accept("["):
			key = p.expression()
			p.expect("]")
			p.expect("=")
		case p.kind == tokenName && p.followedBy("="):
			key = textLiteral(p.name())
			p.advance()
		default:
			c.items++
		}
		value := p.expression()
		c.fields = append(c.fields, field{key, value, p.endLine()})
	}
	p.expect("}")
	return c
}

// followedBy reports whether the token after the present one is of a kind.
func (p *parser) followedBy(kind string) bool {
	ahead := p.lexer
	ahead.advance()
	return ahead.kind == kind
}
