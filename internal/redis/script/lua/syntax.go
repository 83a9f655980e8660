package lua

import "slices"

// Compiling has two passes. The parser makes the tree below, in which each name
// is already a variable or a global, and finds every syntax error. The generator
// turns that into instructions, and cannot fail.
//
// Whatever the grammar repeats is a slice here, so a tree is no deeper than its
// source is nested, and both passes may recurse.

// expression is a numeral, textLiteral, Value (nil, true or false), varargs, global, parenthesized,
// *variable, *function, *constructor, *unary, *concatenation, *logical or *chain.
type expression any

type (
	numeral     float64
	textLiteral string
	varargs     struct{}

	global struct {
		name string
		line int32
	}

	// parenthesized gives one value, and cannot be assigned to.
	parenthesized struct{ inner expression }

	// variable is a local. Its declaration and all its uses are the same pointer.
	variable struct {
		name  string
		owner *function
		scope *block
		// hides is the variable that had this name before.
		hides    *variable
		used     bool
		register int32 // set by the generator
	}

	function struct {
		outer      *function
		parameters []*variable
		// arg holds a variadic function's extra arguments, as in Lua 5.0, unless it uses "...".
		arg                   *variable
		variadic, usesVarargs bool
		// upvalues are the outer variables that it or a function inside it uses.
		upvalues []*variable
		body     block
	}

	constructor struct {
		fields []field
		items  int // how many fields have no key
	}

	field struct {
		key, value expression
		line       int32
	}

	unary struct {
		op      opcode
		line    int32
		operand expression
	}

	concatenation struct {
		parts []expression
		line  int32
	}

	// logical is "a and b and c", or the same with "or".
	logical struct {
		isOr     bool
		operands []expression
	}

	// chain applies operations to a value from left to right, as in "t.f(x) * 2 < y".
	chain struct {
		head  expression
		links []link
	}

	// link is an opGetIndex, arithmetic or a comparison with its operand, an opCall with
	// its arguments, or an opMethod with both.
	link struct {
		op opcode
		// swapped puts the operand on the left, which makes > of <.
		swapped   bool
		line      int32
		operand   expression
		arguments []expression
	}
)

// endsIn returns e if it is a chain whose last link is one of some operations, and otherwise nil.
func endsIn(e expression, ops ...opcode) *chain {
	if c, ok := e.(*chain); ok && slices.Contains(ops, c.last().op) {
		return c
	}
	return nil
}

func asCall(e expression) *chain { return endsIn(e, opCall, opMethod) }

func (c *chain) last() *link { return &c.links[len(c.links)-1] }

// withoutLast returns the expression to which the last link applies.
func (c *chain) withoutLast() expression {
	if len(c.links) == 1 {
		return c.head
	}
	return &chain{c.head, c.links[:len(c.links)-1]}
}

// isOpen reports whether an expression gives any number of values at the end of a list.
func isOpen(e expression) bool {
	_, dots := e.(varargs)
	return dots || asCall(e) != nil
}

// statement is a breaking, a *chain that ends in a call, or a pointer to one of the other types below.
type statement any

type (
	// block is also the scope of its variables, which include those of its function or loop.
	block struct {
		statements []statement
		// captured means that a function inside it uses one of its variables.
		captured bool
	}

	declaration struct {
		variables []*variable
		values    []expression
	}

	assignment struct {
		targets, values []expression
		line            int32
	}

	// conditional runs the first of its cases that holds. That of an else has no condition.
	conditional struct{ cases []*guarded }

	guarded struct {
		condition expression
		body      block
	}

	whileLoop  guarded
	repeatLoop guarded

	// forLoop has three values: a start, limit and step if it counts, or else an iterator, its state and a key.
	forLoop struct {
		counts bool
		line   int32
		declaration
		body block
	}

	returning struct{ values []expression }
	breaking  struct{}
)
