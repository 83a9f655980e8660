// Package lua is an interpreter of Lua 5.1 that pays for all work and memory
// before it uses them, so that its limits hold whatever a program does. It has
// no libraries, reads no clock and starts no goroutine.
//
// Where the language leaves a choice open, such as the order of a table's keys,
// the outcome depends only on the program, because programs store it.
package lua

import "fmt"

// Value is any Lua value. The zero Value is nil.
type Value struct {
	// ref is nil, a bool, number{}, null{}, a *text, *Table, *Function or *Thread.
	ref any
	n   float64
}

type (
	number struct{}
	null   struct{}
)

// text is a string. One that goroutines share must have its hash already.
type text struct {
	s    string
	hash uint64 // zero until it is needed
}

// Values without contents. Null is the userdata that stands for JSON's null.
var (
	Nil   Value
	False = Bool(false)
	True  = Bool(true)
	Null  = Value{ref: null{}}
)

// Bool returns a boolean.
func Bool(b bool) Value { return Value{ref: b} }

// Number returns a number.
func Number(n float64) Value { return Value{number{}, n} }

// Int returns a whole number.
func Int(n int) Value { return Number(float64(n)) }

// Constant returns a string that no run pays for, and that all States may share.
func Constant(s string) Value { return Value{ref: &text{s, hashText(s)}} }

// IsNil reports whether v is nil.
func (v Value) IsNil() bool { return v.ref == nil }

// Truth reports whether v is neither nil nor false.
func (v Value) Truth() bool {
	if b, ok := v.ref.(bool); ok {
		return b
	}
	return v.ref != nil
}

// IsBool reports whether v is true or false.
func (v Value) IsBool() bool { _, ok := v.ref.(bool); return ok }

// Number returns v if it is a number. It converts nothing.
func (v Value) Number() (float64, bool) { _, ok := v.ref.(number); return v.n, ok }

// Text returns v if it is a string. It converts nothing.
func (v Value) Text() (string, bool) {
	if t, ok := v.ref.(*text); ok {
		return t.s, true
	}
	return "", false
}

// Table returns v if it is a table, and otherwise nil.
func (v Value) Table() *Table { t, _ := v.ref.(*Table); return t }

// Function returns v if it is a function, and otherwise nil.
func (v Value) Function() *Function { f, _ := v.ref.(*Function); return f }

// Thread returns v if it is a coroutine, and otherwise nil.
func (v Value) Thread() *Thread { t, _ := v.ref.(*Thread); return t }

// Type returns what Lua's type function does.
func (v Value) Type() string {
	switch v.ref.(type) {
	case nil:
		return "nil"
	case bool:
		return "boolean"
	case number:
		return "number"
	case *text:
		return "string"
	case *Table:
		return "table"
	case *Function:
		return "function"
	case *Thread:
		return "thread"
	}
	return "userdata"
}

// identity numbers a run's tables, functions and coroutines. It stands in for
// an address, which would differ from one run to the next.
type identity uint32

func (id identity) serial() identity { return id }

func (v Value) identity() identity {
	if object, ok := v.ref.(interface{ serial() identity }); ok {
		return object.serial()
	}
	return 0
}

// Describe returns what tostring does for a value with no __tostring.
func (l *State) Describe(v Value) string {
	if s, ok := l.ToText(v); ok {
		return s
	}
	l.Spend(formatSteps)
	switch v.ref.(type) {
	case nil:
		return "nil"
	case bool:
		return fmt.Sprint(v.ref)
	case null:
		return "userdata: (nil)"
	}
	return fmt.Sprintf("%s: 0x%012x", v.Type(), v.identity())
}

// RawEqual compares without metamethods.
func (l *State) RawEqual(a, b Value) bool {
	switch x := a.ref.(type) {
	case number:
		n, ok := b.Number()
		return ok && n == a.n
	case *text:
		y, ok := b.ref.(*text)
		return ok && (x == y || l.sameText(x, y))
	}
	return a.ref == b.ref
}

func (l *State) sameText(x, y *text) bool {
	if len(x.s) != len(y.s) || (x.hash != 0 && y.hash != 0 && x.hash != y.hash) {
		return false
	}
	l.Spend(len(x.s) / CopyBytesPerStep)
	return x.s == y.s
}
