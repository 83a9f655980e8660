package lua

import (
	"math"
	"strings"

	"github.com/spotkv/spotkv/internal/redis/script/rounded"
)

// maxMetaChain bounds a chain of __index or __newindex tables.
const maxMetaChain = 100

var (
	metaIndex    = Constant("__index")
	metaNewIndex = Constant("__newindex")
	metaCall     = Constant("__call")
	fieldN       = Constant("n")

	metaNames = [...]Value{
		opAdd: Constant("__add"), opSubtract: Constant("__sub"), opMultiply: Constant("__mul"), opDivide: Constant("__div"),
		opModulo: Constant("__mod"), opPower: Constant("__pow"), opNegate: Constant("__unm"), opConcat: Constant("__concat"),
		opEqual: Constant("__eq"), opLess: Constant("__lt"), opLessOrEqual: Constant("__le"),
	}
)

// Metatable returns a value's metatable, or nil.
func (l *State) Metatable(v Value) *Table {
	switch x := v.ref.(type) {
	case *Table:
		return x.Meta
	case *text:
		return l.StringMeta
	}
	return nil
}

// Metafield returns a field of a value's metatable.
func (l *State) Metafield(v, name Value) Value {
	if meta := l.Metatable(v); meta != nil {
		return l.RawGet(meta, name)
	}
	return Nil
}

// Get is v[key].
func (l *State) Get(v, key Value) Value { return l.index(v, key, noRegister) }

func (l *State) index(v, key Value, register int32) Value {
	for range maxMetaChain {
		t := v.Table()
		if t != nil {
			if found := l.RawGet(t, key); !found.IsNil() {
				return found
			}
		}
		handler := l.Metafield(v, metaIndex)
		switch {
		case handler.Function() != nil:
			return l.Call(handler, v, key)
		case !handler.IsNil():
			v, register = handler, noRegister
		case t == nil:
			l.typeError("index", v, register)
		default:
			return Nil
		}
	}
	l.fail("loop in gettable")
	return Nil
}

func (l *State) assign(v, key, value Value, register int32) {
	for range maxMetaChain {
		handler := l.Metafield(v, metaNewIndex)
		if t := v.Table(); t != nil {
			if handler.IsNil() || !l.RawGet(t, key).IsNil() {
				l.RawSet(t, key, value)
				return
			}
			l.checkKey(key)
		} else if handler.IsNil() {
			l.typeError("index", v, register)
		}
		if handler.Function() != nil {
			l.Call(handler, v, key, value)
			return
		}
		v, register = handler, noRegister
	}
	l.fail("loop in settable")
}

func arithmetic(op opcode, x, y float64) float64 {
	switch op {
	case opAdd:
		return x + y
	case opSubtract:
		return x - y
	case opMultiply:
		return x * y
	case opDivide:
		return x / y
	case opModulo:
		return x - float64(math.Floor(x/y)*y) // the conversion forbids a fused multiply-add
	case opPower:
		return rounded.Pow(x, y)
	}
	return -x
}

// calculate is an arithmetic instruction on any values.
func (l *State) calculate(in *instruction, a, b Value) Value {
	x, leftOK := l.ToNumber(a)
	y, rightOK := l.ToNumber(b)
	if leftOK && rightOK {
		if in.op == opPower {
			l.Spend(rounded.PowSteps(x, y))
		}
		return Number(arithmetic(in.op, x, y))
	}
	handler := l.eitherHandler(in.op, a, b)
	if handler.IsNil() && leftOK {
		l.typeError("perform arithmetic on", b, in.c)
	} else if handler.IsNil() {
		l.typeError("perform arithmetic on", a, in.b)
	}
	return l.Call(handler, a, b)
}

func (l *State) eitherHandler(op opcode, a, b Value) Value {
	if handler := l.Metafield(a, metaNames[op]); !handler.IsNil() {
		return handler
	}
	return l.Metafield(b, metaNames[op])
}

// compareByHandler calls the metamethod for a comparison, if both values have the same one.
func (l *State) compareByHandler(op opcode, a, b Value) (result, ok bool) {
	handler := l.Metafield(a, metaNames[op])
	if handler.IsNil() || !l.RawEqual(handler, l.Metafield(b, metaNames[op])) {
		return false, false
	}
	return l.Call(handler, a, b).Truth(), true
}

func (l *State) equal(a, b Value) bool {
	same := l.RawEqual(a, b)
	if !same && a.Table() != nil && b.Table() != nil {
		same, _ = l.compareByHandler(opEqual, a, b)
	}
	return same
}

func (l *State) order(op opcode, a, b Value) bool {
	if x, ok := a.Number(); ok {
		if y, ok := b.Number(); ok {
			return x < y || (op == opLessOrEqual && x == y)
		}
	}
	if a.Type() != b.Type() {
		l.fail("attempt to compare %s with %s", a.Type(), b.Type())
	}
	if x, ok := a.Text(); ok {
		y, _ := b.Text()
		l.Spend(1 + min(len(x), len(y))/CopyBytesPerStep)
		sign := strings.Compare(x, y)
		return sign < 0 || (op == opLessOrEqual && sign == 0)
	}
	result, ok := l.compareByHandler(op, a, b)
	if !ok && op == opLessOrEqual {
		result, ok = l.compareByHandler(opLess, b, a)
		result = !result
	}
	if !ok {
		l.fail("attempt to compare two %s values", a.Type())
	}
	return result
}

func (l *State) length(v Value, register int32) int {
	if t := v.Table(); t != nil {
		return l.Len(t)
	}
	s, ok := v.Text()
	if !ok {
		l.typeError("get length of", v, register)
	}
	return len(s)
}

func joinable(v Value) bool {
	switch v.ref.(type) {
	case *text, number:
		return true
	}
	return false
}

// concat joins a range of registers from the right, and may overwrite them.
func (l *State) concat(base int, first, last int32) Value {
	at := func(register int32) *Value { return &l.stack[base+int(register)] }
	for last > first {
		from := last
		for joinable(*at(last)) && from > first && joinable(*at(from - 1)) {
			from--
		}
		if from < last {
			*at(from), last = l.join(l.stack[base+int(from):base+int(last)+1]), from
			continue
		}
		handler := l.eitherHandler(opConcat, *at(last - 1), *at(last))
		if handler.IsNil() {
			if !joinable(*at(last - 1)) {
				last--
			}
			l.typeError("concatenate", *at(last), last)
		}
		result := l.Call(handler, *at(last - 1), *at(last))
		last--
		*at(last) = result
	}
	return *at(first)
}

func (l *State) join(values []Value) Value {
	parts, size := make([]string, 0, 8), 0
	for _, v := range values {
		s, _ := l.ToText(v)
		parts, size = append(parts, s), size+len(s)
	}
	l.Spend(2 * len(parts))
	l.Allocate(size)
	return l.Share(strings.Join(parts, ""))
}
