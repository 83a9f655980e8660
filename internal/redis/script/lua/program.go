package lua

// opcode is an instruction's operation. Below, R is the running function's
// registers, and V(x) is R[x], or the constant ^x if x is negative. A count of
// many means all the values up to the top of the stack.
type opcode uint8

const (
	opMove       opcode = iota // R[a] = V(b)
	opGetUpvalue               // R[a] = upvalue b
	opSetUpvalue               // upvalue a = V(b)
	opGetGlobal                // R[a] = globals[V(b)]
	opSetGlobal                // globals[V(a)] = V(b)
	opGetIndex                 // R[a] = R[b][V(c)]
	opSetIndex                 // R[a][V(b)] = V(c)
	opMethod                   // R[a], R[a+1] = R[b][V(c)], R[b]
	opNewTable                 // R[a] = a table with room for b items and c other keys
	opSetItems                 // R[a][c+i] = R[a+i], for i from 1 to b
	opAdd                      // R[a] = V(b) + V(c), and so on
	opSubtract
	opMultiply
	opDivide
	opModulo
	opPower
	opNegate // R[a] = -V(b), and so on
	opNot
	opLength
	opEqual // R[a] = V(b) == V(c), and so on
	opNotEqual
	opLess
	opLessOrEqual
	opConcat      // R[a] = R[b] .. ... .. R[c]
	opJump        // go to b
	opJumpIf      // go to b if V(a)
	opJumpUnless  // go to b unless V(a)
	opCall        // c results from R[a] on = R[a](b arguments from R[a+1] on)
	opTailCall    // as opCall, in the caller's place
	opReturn      // return b values from R[a] on
	opCountFrom   // check a numeric loop's start, limit and step in R[a] on; go to b
	opCountNext   // step the loop at R[a]; if it goes on, set R[a+3] and go to b
	opIterateNext // c values from R[a+3] on = R[a](R[a+1], R[a+2]); go to b unless the first is nil
	opClose       // move captured variables from R[a] on off the stack
	opClosure     // R[a] = a function of child b
	opVarargs     // c values from R[a] on = ...
)

func (op opcode) isArithmetic() bool { return op >= opAdd && op <= opPower }

const many = -1

type instruction struct {
	op      opcode
	line    int32
	a, b, c int32
}

// Program is a compiled function. It never changes, so States may share it.
type Program struct {
	chunk     string
	code      []instruction
	constants []Value
	children  []*Program
	captures  []capture
	labels    []operandLabel // in order of pc

	parameters, registers int
	variadic              bool
	// wantsArg says to gather the extra arguments in the local arg, as Lua 5.0 did.
	wantsArg bool
}

// capture says where the enclosing function has a variable: in a register or an upvalue.
type capture struct {
	index   int32
	isLocal bool
}

// label says how the source named a value, for error messages.
type label struct{ kind, name string }

type operandLabel struct {
	pc, register int32
	label
}

// Size returns about how many bytes p holds.
func (p *Program) Size() int {
	size := 192 + 20*cap(p.code) + valueBytes*cap(p.constants) + 8*cap(p.children) + 8*cap(p.captures) + 40*cap(p.labels)
	for _, constant := range p.constants {
		if s, ok := constant.Text(); ok {
			size += textBytes + len(s)
		}
	}
	for _, child := range p.children {
		size += child.Size()
	}
	return size
}
