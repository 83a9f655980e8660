package library

import (
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/spotkv/spotkv/internal/redis/script/lua"
)

// jsonDecoder takes strings for bytes, and numbers as strtod does.
type jsonDecoder struct {
	*lua.State
	*jsonSettings
	all, rest string
}

func (j *jsonSettings) decode(c lua.Call) int {
	c.Check(c.N == 1, 1, "expected 1 argument")
	s := c.Text(1)
	if len(s) >= 2 && (s[0] == 0 || s[1] == 0) {
		c.Errorf("JSON parser does not support UTF-16 or UTF-32")
	}
	s = c.BeforeNUL(s)
	d := jsonDecoder{c.State, j, s, s}
	v := d.value(1)
	d.skipSpace()
	d.expect(d.rest == "", "the end")
	return c.Push(v)
}

func (d *jsonDecoder) expect(ok bool, what string) {
	if ok {
		return
	}
	found := "invalid token"
	if d.rest == "" {
		found = "T_END"
	}
	d.Errorf("Expected %s but found %s at character %d", what, found, len(d.all)-len(d.rest)+1)
}

func (d *jsonDecoder) skipSpace() {
	before := len(d.rest)
	for d.rest != "" && (d.rest[0] == ' ' || d.rest[0] == '\n' || d.rest[0] == '\t' || d.rest[0] == '\r') {
		d.rest = d.rest[1:]
	}
	d.Spend((before - len(d.rest)) / lua.ScanBytesPerStep)
}

func (d *jsonDecoder) accept(word string) (found bool) {
	d.skipSpace()
	d.rest, found = strings.CutPrefix(d.rest, word)
	return found
}

func (d *jsonDecoder) value(depth int) lua.Value {
	switch d.Spend(4); {
	case d.accept(`"`):
		return d.text()
	case d.accept("{"):
		return d.table(depth, "}", "comma or object end")
	case d.accept("["):
		return d.table(depth, "]", "comma or array end")
	case d.accept("true"):
		return lua.True
	case d.accept("false"):
		return lua.False
	case d.accept("null"):
		return lua.Null
	}
	n, size := d.ScanNumber(d.rest)
	d.expect(size > 0 && d.rest[0] != '.' && (d.decodeInvalid == 1 || isPlainNumeral(d.rest)), "value")
	d.rest = d.rest[size:]
	return lua.Number(n)
}

// isPlainNumeral reports whether a numeral has no plus sign, leading zero, hexadecimal or name.
func isPlainNumeral(s string) bool {
	s = strings.TrimPrefix(s, "-")
	if s[0] == '0' && len(s) > 1 {
		return s[1]|0x20 != 'x' && lua.DigitValue(s[1]) >= 10
	}
	return s[0] == '.' || lua.DigitValue(s[0]) < 10
}

func (d *jsonDecoder) table(depth int, closer, wanted string) lua.Value {
	recurseJSON(d.State, depth)
	if depth > d.decodeMaxDepth {
		d.Errorf("Found too many nested data structures (%d) at character %d", depth, len(d.all)-len(d.rest))
	}
	t := d.NewTable(0, 0)
	for i := 1; !d.accept(closer); i++ {
		d.expect(i == 1 || d.accept(","), wanted)
		key := lua.Int(i)
		if closer == "}" {
			d.expect(d.accept(`"`), "object key string")
			key = d.text()
			d.expect(d.accept(":"), "colon")
		}
		d.RawSet(t, key, d.value(depth+1))
	}
	return t.Value()
}

// text reads the rest of a string, after its opening quote.
func (d *jsonDecoder) text() lua.Value {
	b := d.Buffer()
	for {
		end := 0
		for end < len(d.rest) && d.rest[end] != '"' && d.rest[end] != '\\' {
			end++
		}
		d.Spend(1 + end/lua.ScanBytesPerStep)
		plain := d.rest[:end]
		d.rest = d.rest[end:]
		d.expect(d.rest != "", "the end of a string")
		if d.rest[0] == '"' {
			if d.rest = d.rest[1:]; b.Len() == 0 {
				return d.Share(plain)
			}
			b.Add(plain)
			return b.Value()
		}
		b.Add(plain)
		d.escape(&b)
	}
}

func (d *jsonDecoder) escape(b *lua.Buffer) {
	if len(d.rest) > 1 {
		if i := strings.IndexByte(jsonLetters, d.rest[1]); i >= 0 {
			b.AddByte(jsonEscaped[i])
			d.rest = d.rest[2:]
			return
		}
	}
	r := d.codeUnit()
	if utf16.IsSurrogate(r) {
		r = utf16.DecodeRune(r, d.codeUnit())
		d.expect(r != utf8.RuneError, "a surrogate pair")
	}
	b.Add(string(r))
}

func (d *jsonDecoder) codeUnit() rune {
	d.Spend(4)
	d.expect(len(d.rest) >= 6 && d.rest[:2] == `\u`, "an escape")
	n, err := strconv.ParseUint(d.rest[2:6], 16, 16)
	d.expect(err == nil, "four hexadecimal digits")
	d.rest = d.rest[6:]
	return rune(n)
}
