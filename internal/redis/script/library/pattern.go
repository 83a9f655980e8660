package library

import (
	"strings"

	"github.com/spotkv/spotkv/internal/redis/script/lua"
)

const (
	maxCaptures = 32
	// maxChoices bounds the repetitions and captures in one match, and so the
	// goroutine's stack. A gsub that calls a function has returned from its match.
	maxChoices = 5000

	noMatch = -1
	// A capture's size is one of these while it is open, or if it is of a position.
	unfinished, ofPosition = -1, -2
)

type span struct{ start, size int }

// matcher matches by backtracking, and pays for each byte that it tries. A
// fault in the pattern is an error only once matching gets there.
type matcher struct {
	*lua.State
	subject, pattern string
	whole            string // the latest match
	captures         []span
}

func newMatcher(c lua.Call, subject, pattern string) matcher {
	c.Spend(4)
	return matcher{State: c.State, subject: subject, pattern: c.BeforeNUL(pattern)}
}

func (m *matcher) cutAnchor() (found bool) {
	m.pattern, found = strings.CutPrefix(m.pattern, "^")
	return found
}

// matchAt returns the end of a match that starts at an offset, or noMatch.
func (m *matcher) matchAt(start int) int {
	m.captures = m.captures[:0]
	end := m.match(start, m.pattern, 0)
	if end != noMatch {
		m.whole = m.subject[start:end]
	}
	return end
}

// match matches the rest of the pattern, p, from an offset.
func (m *matcher) match(at int, p string, depth int) int {
	m.Spend(1)
	if m.Recurse(depth); depth == maxChoices {
		m.Errorf("pattern too complex")
	}
	for p != "" && at != noMatch {
		m.Spend(1)
		switch {
		case p[0] == '(':
			return m.openCapture(at, p[1:], depth+1)
		case p[0] == ')':
			return m.closeCapture(at, p[1:], depth+1)
		case p == "$":
			if at < len(m.subject) {
				return noMatch
			}
			return at
		case p[0] == '%' && len(p) > 1 && (p[1] == 'b' || p[1] == 'f' || lua.DigitValue(p[1]) < 10):
			at, p = m.special(at, p[1], p[2:])
			continue
		}
		class := m.class(p)
		if p = p[len(class):]; p != "" && (p[0] == '*' || p[0] == '+' || p[0] == '-' || p[0] == '?') {
			if p[0] != '?' {
				return m.repetition(at, class, p[0], p[1:], depth+1)
			}
			if p = p[1:]; m.accepts(class, at) {
				if end := m.match(at+1, p, depth+1); end != noMatch {
					return end
				}
			}
		} else if at++; !m.accepts(class, at-1) {
			return noMatch
		}
	}
	return at
}

func (m *matcher) repetition(at int, class string, kind byte, rest string, depth int) int {
	if kind == '-' {
		for ; ; at++ {
			if end := m.match(at, rest, depth); end != noMatch || !m.accepts(class, at) {
				return end
			}
		}
	}
	longest := at
	for m.accepts(class, longest) {
		longest++
	}
	if kind == '+' {
		at++
	}
	for ; longest >= at; longest-- {
		if end := m.match(longest, rest, depth); end != noMatch {
			return end
		}
	}
	return noMatch
}

// special matches %b, %f or a reference to a capture, and returns what is left of both strings.
func (m *matcher) special(at int, kind byte, p string) (int, string) {
	switch kind {
	case 'b':
		if len(p) < 2 {
			m.Errorf("unbalanced pattern")
		}
		return m.balanced(at, p[0], p[1]), p[2:]
	case 'f':
		if !strings.HasPrefix(p, "[") {
			m.Errorf("missing '[' after '%%f' in pattern")
		}
		set := m.class(p)
		if inSet(set, m.byteAt(at-1)) || !inSet(set, m.byteAt(at)) {
			at = noMatch
		}
		return at, p[len(set):]
	}
	i := int(kind) - '1'
	if i < 0 || i >= len(m.captures) || m.captures[i].size == unfinished {
		m.Errorf("invalid capture index")
	}
	earlier := m.captures[i]
	m.Spend(earlier.size / lua.CopyBytesPerStep)
	if earlier.size == ofPosition || !strings.HasPrefix(m.subject[at:], m.subject[earlier.start:][:earlier.size]) {
		return noMatch, p
	}
	return at + earlier.size, p
}

// byteAt is 0 outside the subject.
func (m *matcher) byteAt(i int) byte {
	if i < 0 || i >= len(m.subject) {
		return 0
	}
	return m.subject[i]
}

func (m *matcher) balanced(at int, opener, closer byte) int {
	if m.byteAt(at) != opener {
		return noMatch
	}
	for open, i := 1, at+1; i < len(m.subject); i++ {
		switch m.Spend(1); m.subject[i] {
		case closer:
			if open--; open == 0 {
				return i + 1
			}
		case opener:
			open++
		}
	}
	return noMatch
}

func (m *matcher) openCapture(at int, p string, depth int) int {
	n, size := len(m.captures), unfinished
	if n == maxCaptures {
		m.Errorf("too many captures")
	}
	if strings.HasPrefix(p, ")") {
		p, size = p[1:], ofPosition
	}
	m.captures = append(m.captures, span{at, size})
	end := m.match(at, p, depth)
	if end == noMatch {
		m.captures = m.captures[:n]
	}
	return end
}

func (m *matcher) closeCapture(at int, p string, depth int) int {
	i := len(m.captures) - 1
	for i >= 0 && m.captures[i].size != unfinished {
		i--
	}
	if i < 0 {
		m.Errorf("invalid pattern capture")
	}
	m.captures[i].size = at - m.captures[i].start
	end := m.match(at, p, depth)
	if end == noMatch {
		m.captures[i].size = unfinished
	}
	return end
}

// class returns the start of p that stands for one byte: itself, an escape or a set.
func (m *matcher) class(p string) string {
	switch p[0] {
	case '%':
		if len(p) == 1 {
			m.Errorf("malformed pattern (ends with '%%')")
		}
		return p[:2]
	case '[':
		i := 1
		if strings.HasPrefix(p, "[^") {
			i++
		}
		for first := i; i < len(p) && (p[i] != ']' || i == first); i++ {
			if p[i] == '%' {
				i++
			}
		}
		if m.Spend(i / 2); i >= len(p) {
			m.Errorf("malformed pattern (missing ']')")
		}
		return p[:i+1]
	}
	return p[:1]
}

// accepts reports whether the subject has a byte of a class at an offset.
func (m *matcher) accepts(class string, at int) bool {
	if m.Spend(1 + len(class)/lua.ScanBytesPerStep); at >= len(m.subject) {
		return false
	}
	switch c := m.subject[at]; class[0] {
	case '.':
		return true
	case '%':
		return inEscape(class[1], c)
	case '[':
		return inSet(class, c)
	default:
		return c == class[0]
	}
}

func inSet(set string, c byte) bool {
	members, negated := strings.CutPrefix(set[1:], "^")
	for i, end := 0, len(members)-1; i < end; i++ {
		found := members[i] == c
		if members[i] == '%' {
			i++
			found = inEscape(members[i], c)
		} else if members[i+1] == '-' && i+2 < end {
			found = members[i] <= c && c <= members[i+2]
			i += 2
		}
		if found {
			return !negated
		}
	}
	return negated
}

// inEscape reports whether % and a letter stand for c, in the C locale.
func inEscape(letter, c byte) bool {
	var in bool
	switch digit := lua.DigitValue(c); switchCase(letter, 'A') {
	case 'a':
		in = digit >= 10 && digit < 36
	case 'c':
		in = c < ' ' || c == 0x7f
	case 'd':
		in = digit < 10
	case 'l':
		in = c-'a' < 26
	case 'p':
		in = c > ' ' && c < 0x7f && digit == 36
	case 's':
		in = c == ' ' || (c >= '\t' && c <= '\r')
	case 'u':
		in = c-'A' < 26
	case 'w':
		in = digit < 36
	case 'x':
		in = digit < 16
	case 'z':
		in = c == 0
	default:
		return letter == c
	}
	return in == (letter >= 'a')
}

// capture returns one of the latest match's captures. With none, the first is the whole match.
func (m *matcher) capture(i int) lua.Value {
	if i >= len(m.captures) {
		if i > 0 {
			m.Errorf("invalid capture index")
		}
		return m.Share(m.whole)
	}
	c := m.captures[i]
	switch c.size {
	case unfinished:
		m.Errorf("unfinished capture")
	case ofPosition:
		return lua.Int(c.start + 1)
	}
	return m.Share(m.subject[c.start:][:c.size])
}

func (m *matcher) pushCaptures(n int) int {
	for i := range n {
		m.Push(m.capture(i))
	}
	return n
}

func (m *matcher) pushMatch() int { return m.pushCaptures(max(len(m.captures), 1)) }
