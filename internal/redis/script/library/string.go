package library

import (
	"strings"

	"github.com/spotkv/spotkv/internal/redis/script/lua"
)

func stringFunctions() Functions {
	patterns := patternCache{}
	return Functions{
		"byte": toBytes, "char": fromBytes, "rep": repeat, "format": format, "dump": Refuse("string.dump"),
		"gmatch": patterns.matchAll, "gfind": patterns.matchAll, "gsub": patterns.substitute,
		"find":    func(c lua.Call) int { return patterns.search(c, true) },
		"match":   func(c lua.Call) int { return patterns.search(c, false) },
		"len":     func(c lua.Call) int { return c.Push(lua.Int(len(c.Text(1)))) },
		"sub":     func(c lua.Call) int { return c.Push(c.Share(slice(c.Text(1), c.Long(2), optionalLong(c, 3, -1)))) },
		"reverse": mapBytes(func(s string, i int) byte { return s[len(s)-1-i] }),
		"lower":   mapBytes(func(s string, i int) byte { return switchCase(s[i], 'A') }),
		"upper":   mapBytes(func(s string, i int) byte { return switchCase(s[i], 'a') }),
	}
}

// switchCase changes the case of a letter in the alphabet that starts at a.
func switchCase(c, a byte) byte {
	if c-a < 26 {
		return c ^ 0x20
	}
	return c
}

func mapBytes(at func(s string, i int) byte) lua.Native {
	return func(c lua.Call) int {
		s, b := c.Text(1), c.Buffer()
		c.Spend(len(s) / 2)
		b.Grow(len(s))
		for i := range len(s) {
			b.AddByte(at(s, i))
		}
		return c.Push(b.Value())
	}
}

// absolute turns a position that counts from the end into one from the start.
func absolute(position int, s string) int {
	if position < 0 {
		return max(position+len(s)+1, 0)
	}
	return position
}

func slice(s string, first, last int) string {
	if first, last = max(absolute(first, s), 1), min(absolute(last, s), len(s)); first > last {
		return ""
	}
	return s[first-1 : last]
}

func toBytes(c lua.Call) int {
	s := c.Text(1)
	first := absolute(optionalLong(c, 2, 1), s)
	s = slice(s, first, optionalLong(c, 3, first))
	c.Room(len(s), "stack overflow (string slice too long)")
	for i := range len(s) {
		c.Push(lua.Int(int(s[i])))
	}
	return len(s)
}

func fromBytes(c lua.Call) int {
	b := c.Buffer()
	c.Spend(c.N)
	for i := 1; i <= c.N; i++ {
		n := c.Int(i)
		c.Check(n >= 0 && n <= 255, i, "invalid value")
		b.AddByte(byte(n))
	}
	return c.Push(b.Value())
}

func repeat(c lua.Call) int {
	s, n := c.Text(1), max(c.Int(2), 0)
	c.Allocate(len(s) * n)
	return c.Push(c.Share(strings.Repeat(s, n)))
}

// search is find, which gives positions, and match.
func (cache patternCache) search(c lua.Call, positions bool) int {
	s, pattern := c.Text(1), c.Text(2)
	from := min(max(absolute(optionalLong(c, 3, 1), s)-1, 0), len(s))
	c.Spend(len(pattern) / lua.ScanBytesPerStep)
	if positions && (c.Arg(4).Truth() || !strings.ContainsAny(c.BeforeNUL(pattern), "^$*+?.([%-")) {
		if at := findPlain(c, s, pattern, from); at >= 0 {
			return c.Push(lua.Int(at+1), lua.Int(at+len(pattern)))
		}
		return c.Push(lua.Nil)
	}
	pattern, anchored := strings.CutPrefix(pattern, "^")
	m := cache.matcher(c.State, s, pattern)
	defer m.release()
	switch {
	case !m.find(from, anchored):
		return c.Push(lua.Nil)
	case positions:
		return c.Push(lua.Int(m.start+1), lua.Int(m.end)) + m.pushCaptures(m.captures)
	}
	return m.pushMatch()
}

// findPlain is strings.Index, whose worst case could not be paid for as it goes.
func findPlain(c lua.Call, s, wanted string, from int) int {
	for ; !strings.HasPrefix(s[from:], wanted); from++ {
		if len(s)-from <= len(wanted) {
			return -1
		}
		skip := strings.IndexByte(s[from+1:], wanted[0])
		if skip < 0 {
			skip = len(s) - from - 1
		}
		c.Spend(1 + (skip+len(wanted))/lua.CopyBytesPerStep)
		from += skip
	}
	return from
}

// matchAll is gmatch. Its iterator loads the pattern for each match, and so holds no memory for it.
func (cache patternCache) matchAll(c lua.Call) int {
	s, pattern, from := c.Text(1), c.Text(2), 0
	return c.Push(c.NewFunction(func(c lua.Call) int {
		m := cache.matcher(c.State, s, pattern)
		defer m.release()
		if !m.find(from, false) {
			return 0
		}
		from = m.resume()
		return m.pushMatch()
	}))
}

// resume returns where to look for the next match, which is a byte further on after an empty one.
func (m *matcher) resume() int { return max(m.end, m.start+1) }

func (cache patternCache) substitute(c lua.Call) int {
	s, with := c.Text(1), c.Arg(3)
	pattern, anchored := strings.CutPrefix(c.Text(2), "^")
	limit := optionalInt(c, 4, len(s)+1)
	if anchored {
		limit = min(limit, 1)
	}
	template, isText := c.ToText(with)
	c.Check(isText || with.Table() != nil || with.Function() != nil, 3, "string/function/table expected")
	m, b := cache.matcher(c.State, s, pattern), c.Buffer()
	defer m.release()
	count, copied := 0, 0
	for from := 0; count < limit && m.find(from, anchored); from = m.resume() {
		b.Add(s[copied:m.start])
		if count, copied = count+1, m.end; isText {
			m.expand(&b, template)
		} else {
			b.Add(m.replacement(with))
		}
	}
	if count == 0 {
		return c.Push(c.Share(s), lua.Int(0))
	}
	b.Add(s[copied:])
	return c.Push(b.Value(), lua.Int(count))
}

// expand adds a template in which %0 to %9 stand for the match and its captures.
func (m *matcher) expand(b *lua.Buffer, template string) {
	for {
		plain, rest, found := strings.Cut(template, "%")
		m.Spend(len(plain) / lua.CopyBytesPerStep)
		if b.Add(plain); !found {
			return
		}
		switch {
		case rest == "":
			b.AddByte(0) // C reads the string's terminator
			return
		case rest[0] == '0':
			b.Add(m.whole())
		case lua.DigitValue(rest[0]) < 10:
			s, _ := m.ToText(m.capture(int(rest[0] - '1')))
			b.Add(s)
		default:
			b.AddByte(rest[0])
		}
		template = rest[1:]
	}
}

// replacement asks a table or a function what to put in a match's place.
func (m *matcher) replacement(with lua.Value) string {
	var v lua.Value
	if with.Table() != nil {
		v = m.Get(with, m.capture(0))
	} else {
		args := make([]lua.Value, 0, 4)
		for i := range max(m.captures, 1) {
			args = append(args, m.capture(i))
		}
		v = m.Call(with, args...)
	}
	if !v.Truth() {
		return m.whole()
	}
	s, ok := m.ToText(v)
	if !ok {
		m.Errorf("invalid replacement value (a %s)", v.Type())
	}
	return s
}
