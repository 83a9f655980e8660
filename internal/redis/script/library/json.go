package library

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/spotkv/spotkv/internal/redis/script/lua"
)

// maxJSONDepth bounds the settings for depth, and so the goroutine's stack.
const maxJSONDepth = 4000

// recurseJSON pays for one more level of nesting.
func recurseJSON(l *lua.State, depth int) {
	l.Recurse(depth)
	if depth > maxJSONDepth {
		l.Exceed("the JSON is nested more than %d deep", maxJSONDepth)
	}
}

// jsonSettings are what cjson's functions of the same names set. A switch is 0 or 1.
type jsonSettings struct {
	encodeMaxDepth, decodeMaxDepth, precision int
	convertSparse, sparseRatio, sparseSafe    int
	// encodeInvalid may also be 2, to write null for an infinity or NaN.
	encodeInvalid, decodeInvalid, keepBuffer int
}

var defaultJSON = jsonSettings{
	encodeMaxDepth: 1000, decodeMaxDepth: 1000, precision: 14, sparseRatio: 2, sparseSafe: 10, decodeInvalid: 1, keepBuffer: 1,
}

// setting reads one argument into a setting, if it is given, and returns the setting.
type setting func(c lua.Call, arg int) lua.Value

func integerSetting(value *int, low, high int) setting {
	return func(c lua.Call, arg int) lua.Value {
		if !c.Arg(arg).IsNil() {
			n := c.Int(arg)
			c.Spend(20)
			c.Check(n >= low && n <= high, 1, fmt.Sprintf("expected integer between %d and %d", low, high))
			*value = n
		}
		return lua.Int(*value)
	}
}

func switchSetting(value *int, choices int) setting {
	names := []string{"off", "on", "null"}[:choices]
	return func(c lua.Call, arg int) lua.Value {
		if v := c.Arg(arg); v.IsBool() && v.Truth() {
			*value = 1
		} else if v.IsBool() {
			*value = 0
		} else if !v.IsNil() {
			choice := slices.Index(names, c.BeforeNUL(c.Text(arg)))
			c.Check(choice >= 0, arg, "invalid option")
			*value = choice
		}
		if *value > 1 {
			return c.Share(names[*value])
		}
		return lua.Bool(*value == 1)
	}
}

func configure(settings ...setting) lua.Native {
	return func(c lua.Call) int {
		c.Check(c.N <= len(settings), len(settings)+1, "found too many arguments")
		for i, s := range settings {
			c.Push(s(c, i+1))
		}
		return len(settings)
	}
}

func (s *Settings) jsonLibrary(l *lua.State) lua.Value {
	j := &s.json
	return Seal(l, Functions{
		"encode": j.encode, "decode": j.decode, "new": Refuse("cjson.new"),
		"encode_max_depth":        configure(integerSetting(&j.encodeMaxDepth, 1, math.MaxInt32)),
		"decode_max_depth":        configure(integerSetting(&j.decodeMaxDepth, 1, math.MaxInt32)),
		"encode_number_precision": configure(integerSetting(&j.precision, 1, 14)),
		"encode_keep_buffer":      configure(switchSetting(&j.keepBuffer, 2)),
		"encode_invalid_numbers":  configure(switchSetting(&j.encodeInvalid, 3)),
		"decode_invalid_numbers":  configure(switchSetting(&j.decodeInvalid, 2)),
		"encode_sparse_array": configure(switchSetting(&j.convertSparse, 2),
			integerSetting(&j.sparseRatio, 0, math.MaxInt32), integerSetting(&j.sparseSafe, 0, math.MaxInt32)),
	}, Fields{"null": lua.Null, "_NAME": lua.Constant("cjson"), "_VERSION": lua.Constant("2.1.0")})
}

// The bytes that JSON escapes with a letter, and their letters.
const jsonEscaped, jsonLetters = "\"\\/\b\f\n\r\t", `"\/bfnrt`

type jsonEncoder struct {
	*lua.State
	*jsonSettings
	out lua.Buffer
}

func (j *jsonSettings) encode(c lua.Call) int {
	c.Check(c.N == 1, 1, "expected 1 argument")
	e := jsonEncoder{c.State, j, c.Buffer()}
	e.value(c.Arg(1), 1)
	return c.Push(e.out.Value())
}

func (e *jsonEncoder) value(v lua.Value, depth int) {
	e.Spend(2)
	if s, ok := v.Text(); ok {
		e.text(s)
		return
	}
	switch n, isNumber := v.Number(); {
	case isNumber:
		e.number(n)
	case v.Table() != nil:
		e.table(v.Table(), depth)
	case v.IsBool():
		e.out.Add(strconv.FormatBool(v.Truth()))
	case v.IsNil() || v == lua.Null:
		e.out.Add("null")
	default:
		e.Errorf("Cannot serialise %s: type not supported", v.Type())
	}
}

func (e *jsonEncoder) text(s string) {
	const hex = "0123456789abcdef"
	e.Spend(len(s) / lua.ScanBytesPerStep)
	e.out.Grow(len(s) + 2)
	e.out.AddByte('"')
	copied := 0
	for i := range len(s) {
		c := s[i]
		if c >= ' ' && c != '"' && c != '\\' && c != '/' && c != 0x7f {
			continue
		}
		e.out.Add(s[copied:i])
		copied = i + 1
		if letter := strings.IndexByte(jsonEscaped, c); letter >= 0 {
			e.out.Add(`\`)
			e.out.AddByte(jsonLetters[letter])
		} else {
			e.out.Add(`\u00`)
			e.out.AddByte(hex[c>>4])
			e.out.AddByte(hex[c&0xf])
		}
	}
	e.out.Add(s[copied:])
	e.out.AddByte('"')
}

func (e *jsonEncoder) number(n float64) {
	switch finite := lua.NotFinite(n) == ""; {
	case finite && e.precision != defaultJSON.precision:
		e.Spend(20)
		e.out.Add(strconv.FormatFloat(n, 'g', e.precision, 64))
	case math.IsNaN(n) && e.encodeInvalid == 1:
		e.out.Add("nan")
	case finite || e.encodeInvalid == 1:
		e.out.Add(e.FormatNumber(n))
	case e.encodeInvalid == 2:
		e.out.Add("null")
	default:
		e.Errorf("Cannot serialise number: must not be NaN or Inf")
	}
}

// arrayLength returns a table's highest key, or 0 if it is to be an object.
func (e *jsonEncoder) arrayLength(t *lua.Table) int {
	highest, count := 0, 0
	for key := range e.Pairs(t) {
		n, ok := key.Number()
		if !ok || n < 1 || n > math.MaxInt32 || n != math.Floor(n) {
			return 0
		}
		count, highest = count+1, max(highest, int(n))
	}
	if e.sparseRatio > 0 && highest > count*e.sparseRatio && highest > e.sparseSafe {
		if e.convertSparse == 0 {
			e.Errorf("Cannot serialise table: excessively sparse array")
		}
		return 0
	}
	return highest
}

func (e *jsonEncoder) table(t *lua.Table, depth int) {
	recurseJSON(e.State, depth)
	if depth > e.encodeMaxDepth {
		e.Errorf("Cannot serialise, excessive nesting (%d)", depth)
	}
	if n := e.arrayLength(t); n > 0 {
		for i := range n {
			e.out.AddByte("[,"[min(i, 1)])
			e.value(e.RawGet(t, lua.Int(i+1)), depth+1)
		}
		e.out.AddByte(']')
		return
	}
	e.out.AddByte('{')
	separator := ""
	for key, value := range e.Pairs(t) {
		e.out.Add(separator)
		if s, ok := key.Text(); ok {
			e.text(s)
		} else if n, ok := key.Number(); ok {
			e.out.AddByte('"')
			e.number(n)
			e.out.AddByte('"')
		} else {
			e.Errorf("Cannot serialise %s: table key must be a number or string", key.Type())
		}
		e.out.AddByte(':')
		e.value(value, depth+1)
		separator = ","
	}
	e.out.AddByte('}')
}
