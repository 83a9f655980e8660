package library

import (
	"math"
	"math/bits"
	"strings"

	"github.com/spotkv/spotkv/internal/redis/script/lua"
)

// What compiling may cost, at worst, for each byte of source.
const (
	compileSteps = 16
	compileBytes = 256
)

var (
	metaToString  = lua.Constant("__tostring")
	metaProtected = lua.Constant("__metatable")
	fieldErr      = lua.Constant("err")
)

func baseFunctions(l *lua.State) Functions {
	nextEntry, nextItem := l.NewFunction(next), l.NewFunction(func(c lua.Call) int {
		i := lua.Int(c.Int(2) + 1)
		if v := c.RawGet(c.Table(1), i); !v.IsNil() {
			return c.Push(i, v)
		}
		return 0
	})
	return Functions{
		"assert": assert, "error": raise, "pcall": pcall, "xpcall": xpcall, "next": next, "select": selectArguments, "unpack": unpack,
		"getmetatable": getMetatable, "setmetatable": setMetatable, "tonumber": toNumber, "load": load,
		"collectgarbage": Refuse("collectgarbage"), "gcinfo": Refuse("gcinfo"),
		"pairs":    func(c lua.Call) int { return c.Push(nextEntry, c.Table(1).Value(), lua.Nil) },
		"ipairs":   func(c lua.Call) int { return c.Push(nextItem, c.Table(1).Value(), lua.Int(0)) },
		"tostring": func(c lua.Call) int { return c.Push(ToString(c.State, c.Any(1))) },
		"type":     func(c lua.Call) int { return c.Push(c.Share(c.Any(1).Type())) },
		"rawequal": func(c lua.Call) int { return c.Push(lua.Bool(c.RawEqual(c.Any(1), c.Any(2)))) },
		"rawget":   func(c lua.Call) int { return c.Push(c.RawGet(c.Table(1), c.Any(2))) },
		"rawset": func(c lua.Call) int {
			c.RawSet(c.Table(1), c.Any(2), c.Any(3))
			return c.Push(c.Arg(1))
		},
		"loadstring": func(c lua.Call) int {
			source := c.Text(1)
			return compile(c, lua.Optional(c, lua.Call.Text, 2, source), source)
		},
	}
}

// ToString is tostring.
func ToString(l *lua.State, v lua.Value) lua.Value {
	if handler := l.Metafield(v, metaToString); !handler.IsNil() {
		return l.Call(handler, v)
	}
	if _, ok := v.Text(); ok {
		return v
	}
	return l.String(l.Describe(v))
}

func assert(c lua.Call) int {
	if !c.Any(1).Truth() {
		c.Raise(withPosition(c, 1, c.BeforeNUL(lua.Optional(c, lua.Call.Text, 2, "assertion failed!"))))
	}
	return c.Push(c.From(1)...)
}

func raise(c lua.Call) int {
	level := optionalInt(c, 2, 1)
	if message, ok := c.ToText(c.Arg(1)); ok && level > 0 {
		c.Raise(withPosition(c, level, message))
	}
	c.Raise(c.Arg(1))
	return 0
}

func withPosition(c lua.Call, level int, message string) lua.Value {
	b := c.Buffer()
	b.Add(c.Where(level))
	b.Add(message)
	return b.Value()
}

// pcall gives the text of an error table, as Valkey's does for scripts older than those tables.
func pcall(c lua.Call) int {
	f, n := c.Any(1), c.Push(lua.True)
	raised, failed := c.Protect(func() { n += c.CallAll(f, c.From(2)...) })
	if !failed {
		return n
	}
	if raised.Table() != nil {
		text := c.Get(raised, fieldErr)
		if _, ok := c.ToText(text); ok {
			raised = text
		}
	}
	return c.Push(lua.False, raised)
}

// xpcall gives an error in the handler to the handler again, as often as the C stack would allow.
func xpcall(c lua.Call) int {
	const tries = 220
	handler, n := c.Any(2), c.Push(lua.True)
	raised, failed := c.Protect(func() { n += c.CallAll(c.Arg(1)) })
	if !failed {
		return n
	}
	for try := 0; try < tries && handler.Function() != nil; try++ {
		var result lua.Value
		if raised, failed = c.Protect(func() { result = c.Call(handler, raised) }); !failed {
			return c.Push(lua.False, result)
		}
	}
	return c.Push(lua.False, c.Share("error in error handling"))
}

func next(c lua.Call) int {
	if key, value := c.Next(c.Table(1), c.Arg(2)); !key.IsNil() {
		return c.Push(key, value)
	}
	return c.Push(lua.Nil)
}

func selectArguments(c lua.Call) int {
	if s, _ := c.Arg(1).Text(); strings.HasPrefix(s, "#") {
		return c.Push(lua.Int(c.N - 1))
	}
	i := c.Int(1)
	if i < 0 {
		i += c.N
	}
	c.Check(i >= 1, 1, "index out of range")
	return c.Push(c.From(i + 1)...)
}

func unpack(c lua.Call) int {
	t := c.Table(1)
	first, last := optionalInt(c, 2, 1), optionalInt(c, 3, c.Len(t))
	n := max(last-first+1, 0)
	c.Room(n, "too many results to unpack")
	for i := range n {
		c.Push(c.RawGet(t, lua.Int(first+i)))
	}
	return n
}

func getMetatable(c lua.Call) int {
	meta := c.Metatable(c.Any(1))
	if meta == nil {
		return c.Push(lua.Nil)
	}
	if shown := c.RawGet(meta, metaProtected); !shown.IsNil() {
		return c.Push(shown)
	}
	return c.Push(meta.Value())
}

func setMetatable(c lua.Call) int {
	t, meta := c.Table(1), c.Arg(2).Table()
	c.Check(meta != nil || (c.N >= 2 && c.Arg(2).IsNil()), 2, "nil or table expected")
	if !c.Metafield(c.Arg(1), metaProtected).IsNil() {
		c.Errorf("cannot change a protected metatable")
	}
	c.CheckWritable(t)
	t.Meta = meta
	return c.Push(c.Arg(1))
}

func toNumber(c lua.Call) int {
	var n float64
	var ok bool
	if base := optionalInt(c, 2, 10); base == 10 {
		n, ok = c.ToNumber(c.Any(1))
	} else {
		s := c.BeforeNUL(c.Text(1))
		c.Check(base >= 2 && base <= 36, 2, "base out of range")
		c.Spend(len(s))
		n, ok = parseUnsigned(strings.Trim(s, lua.Space), base)
	}
	if !ok {
		return c.Push(lua.Nil)
	}
	return c.Push(lua.Number(n))
}

// parseUnsigned reads as C's strtoul does: a negative number wraps, and a large one saturates.
func parseUnsigned(s string, base int) (float64, bool) {
	s, negative := strings.CutPrefix(s, "-")
	if !negative {
		s = strings.TrimPrefix(s, "+")
	}
	if base == 16 && len(s) > 2 && strings.EqualFold(s[:2], "0x") {
		s = s[2:]
	}
	var n, overflow uint64
	for i := range len(s) {
		digit := lua.DigitValue(s[i])
		if digit >= base {
			return 0, false
		}
		high, low := bits.Mul64(n, uint64(base))
		next, carry := bits.Add64(low, uint64(digit), 0)
		n, overflow = next, overflow|high|carry
	}
	if overflow != 0 {
		n = math.MaxUint64
	} else if negative {
		n = -n
	}
	return float64(n), s != ""
}

func load(c lua.Call) int {
	name, reader, source := lua.Optional(c, lua.Call.Text, 2, "=(load)"), c.Function(1), c.Buffer()
	raised, failed := c.Protect(func() {
		for piece := c.Call(reader); !piece.IsNil(); piece = c.Call(reader) {
			s, ok := c.ToText(piece)
			if !ok {
				c.Errorf("reader function must return a string")
			}
			if source.Add(s); s == "" {
				break
			}
		}
	})
	if failed {
		return c.Push(lua.Nil, raised)
	}
	text, _ := source.Value().Text()
	return compile(c, name, text)
}

func compile(c lua.Call, name, source string) int {
	if len(source) > MaxSourceBytes {
		c.Exceed("the chunk exceeds the limit of %d bytes", MaxSourceBytes)
	}
	c.Spend(300 + compileSteps*len(source))
	c.Allocate(2048 + compileBytes*len(source))
	program, err := lua.Compile(chunkName(c.BeforeNUL(name)), source)
	if err != nil {
		return c.Push(lua.Nil, c.String(err.Error()))
	}
	return c.Push(c.Load(program))
}

// chunkName returns how errors name a loaded chunk.
func chunkName(name string) string {
	const maxName, maxExcerpt = 59, 43
	if strings.HasPrefix(name, "=") || strings.HasPrefix(name, "@") {
		return name[1:min(len(name), 1+maxName)]
	}
	excerpt := name[:min(len(name), maxExcerpt)]
	if end := strings.IndexAny(excerpt, "\r\n"); end >= 0 {
		excerpt = excerpt[:end]
	}
	if len(excerpt) < len(name) {
		excerpt += "..."
	}
	return `[string "` + excerpt + `"]`
}
