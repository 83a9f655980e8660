package lua

import "fmt"

// Native is a function written in Go. It pushes its results, and returns how
// many. It must pay for any work and memory that grow with its input.
type Native func(Call) int

// Call is a native function's arguments, which are numbered from 1. Its methods
// convert them as the C libraries do, or raise an error.
type Call struct {
	*State
	base int
	// N is the number of arguments.
	N int
}

// Arg returns an argument, or nil if there are fewer.
func (c Call) Arg(i int) Value {
	if i > c.N {
		return Nil
	}
	return c.stack[c.base+i-1]
}

// From returns the arguments from one on, which must not be changed or kept.
func (c Call) From(i int) []Value { return c.stack[c.base+min(i-1, c.N) : c.base+c.N] }

// Pushed returns the value that was pushed at a position, counted from 1.
func (c Call) Pushed(i int) *Value { return &c.stack[c.base+c.N+i-1] }

// Check raises an error about an argument unless ok.
func (c Call) Check(ok bool, i int, problem string) {
	if ok {
		return
	}
	name := label{name: "?"}
	if n := len(c.frames); n > 1 {
		caller := &c.frames[n-2]
		if known := caller.labelOf(int32(c.frame().slot - caller.base)); known.kind != "" {
			name = known
		}
	}
	if name.kind == "method" {
		if i--; i == 0 {
			c.Errorf("calling '%.200s' on bad self (%s)", name.name, problem)
		}
	}
	c.Errorf("bad argument #%d to '%.200s' (%s)", i, name.name, problem)
}

func (c Call) expect(ok bool, i int, kind string) {
	if !ok {
		got := c.Arg(i).Type()
		if i > c.N {
			got = "no value"
		}
		c.Check(false, i, fmt.Sprintf("%s expected, got %s", kind, got))
	}
}

// Any returns an argument that must be there.
func (c Call) Any(i int) Value {
	c.Check(i <= c.N, i, "value expected")
	return c.Arg(i)
}

// Table returns a table argument.
func (c Call) Table(i int) *Table {
	t := c.Arg(i).Table()
	c.expect(t != nil, i, "table")
	return t
}

// Function returns a function argument.
func (c Call) Function(i int) Value {
	c.expect(c.Arg(i).Function() != nil, i, "function")
	return c.Arg(i)
}

// Text returns a string argument.
func (c Call) Text(i int) string {
	s, ok := c.ToText(c.Arg(i))
	c.expect(ok, i, "string")
	return s
}

// Number returns a number argument.
func (c Call) Number(i int) float64 {
	n, ok := c.ToNumber(c.Arg(i))
	c.expect(ok, i, "number")
	return n
}

// Long returns a number argument as a 64-bit integer.
func (c Call) Long(i int) int { return int(Truncate(c.Number(i))) }

// Int returns a number argument wrapped to 32 bits.
func (c Call) Int(i int) int { return int(int32(c.Long(i))) }

// Optional returns get(i), or otherwise if that argument is nil or missing.
func Optional[T any](c Call, get func(Call, int) T, i int, otherwise T) T {
	if c.Arg(i).IsNil() {
		return otherwise
	}
	return get(c, i)
}

// Room raises an error if n more values would be too many for a native function.
func (c Call) Room(n int, problem string) {
	if n > MaxValues || c.top-c.base+n > MaxValues {
		c.Errorf("%s", problem)
	}
}
