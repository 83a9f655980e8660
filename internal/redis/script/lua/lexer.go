package lua

import (
	"fmt"
	"strings"
)

// A token's kind is its own spelling, for keywords and symbols, or one of these.
const (
	tokenName   = "<name>"
	tokenString = "<string>"
	tokenNumber = "<number>"
	tokenEnd    = "<eof>"
)

var keywords = func() map[string]bool {
	set := map[string]bool{}
	for word := range strings.FieldsSeq("and break do else elseif end false for function if in local nil not or repeat return then true until while") {
		set[word] = true
	}
	return set
}()

type token struct {
	kind string
	text string // a name, or a string's value
	n    float64
}

// SyntaxError says why source is no program.
type SyntaxError string

func (e SyntaxError) Error() string { return string(e) }

type lexer struct {
	token
	chunk, source string
	start, at     int // the bounds of the token in source
	line          int
	previousLine  int // where the token before this one ended
}

func (x *lexer) fail(format string, args ...any) {
	near := x.source[x.start:x.at]
	if near == "" {
		near = tokenEnd
	}
	panic(SyntaxError(fmt.Sprintf("%s:%d: %s near '%.80s'", x.chunk, x.line, fmt.Sprintf(format, args...), near)))
}

// peek returns the byte that far ahead, or 0 past the end.
func (x *lexer) peek(ahead int) byte {
	if x.at+ahead < len(x.source) {
		return x.source[x.at+ahead]
	}
	return 0
}

func isDigit(c byte) bool   { return c >= '0' && c <= '9' }
func isWord(c byte) bool    { return c == '_' || DigitValue(c) < 36 }
func isNewline(c byte) bool { return c == '\n' || c == '\r' }

func (x *lexer) skipNewline() {
	if isNewline(x.peek(1)) && x.peek(1) != x.peek(0) {
		x.at++
	}
	x.at++
	x.line++
}

func (x *lexer) skipBlanks() {
	for x.start = x.at; x.at < len(x.source); x.start = x.at {
		switch c := x.peek(0); {
		case isNewline(c):
			x.skipNewline()
		case strings.IndexByte(Space, c) >= 0:
			x.at++
		case c == '-' && x.peek(1) == '-':
			x.at += 2
			if level, ok := x.bracket('['); ok {
				x.longString(level)
				continue
			}
			for x.at < len(x.source) && !isNewline(x.peek(0)) {
				x.at++
			}
		default:
			return
		}
	}
}

// advance reads the next token.
func (x *lexer) advance() {
	x.previousLine = x.line
	x.skipBlanks()
	c := x.peek(0)
	level, isLong := x.bracket('[')
	switch {
	case x.at == len(x.source):
		x.token = token{kind: tokenEnd}
	case isDigit(c) || (c == '.' && isDigit(x.peek(1))):
		x.token = token{kind: tokenNumber, n: x.numeral()}
	case isWord(c):
		for isWord(x.peek(0)) {
			x.at++
		}
		x.token = token{kind: tokenName, text: x.source[x.start:x.at]}
		if keywords[x.text] {
			x.kind = x.text
		}
	case c == '"' || c == '\'':
		x.token = token{kind: tokenString, text: x.quotedString(c)}
	case isLong:
		x.token = token{kind: tokenString, text: x.longString(level)}
	default:
		x.at++
		if x.peek(0) == '=' && strings.IndexByte("=~<>", c) >= 0 {
			x.at++
		}
		for c == '.' && x.peek(0) == '.' && x.at-x.start < 3 {
			x.at++
		}
		x.token = token{kind: x.source[x.start:x.at]}
	}
}

func (x *lexer) numeral() float64 {
	for isDigit(x.peek(0)) || x.peek(0) == '.' {
		x.at++
	}
	if x.peek(0)|0x20 == 'e' && (x.peek(1) == '+' || x.peek(1) == '-') {
		x.at += 2
	}
	for isWord(x.peek(0)) {
		x.at++
	}
	n, size := scanNumber(x.source[x.start:x.at])
	if size != x.at-x.start {
		x.fail("malformed number")
	}
	return n
}

// bracket reports whether a long bracket, such as [==[, is next, and counts its signs.
func (x *lexer) bracket(side byte) (level int, ok bool) {
	if x.peek(0) != side {
		return 0, false
	}
	for x.peek(1+level) == '=' {
		level++
	}
	return level, x.peek(1+level) == side
}

func (x *lexer) longString(level int) string {
	if x.at += level + 2; isNewline(x.peek(0)) {
		x.skipNewline()
	}
	var s []byte
	for x.at < len(x.source) {
		if closing, ok := x.bracket(']'); ok && closing == level {
			x.at += level + 2
			return string(s)
		}
		if c := x.peek(0); isNewline(c) {
			x.skipNewline()
			s = append(s, '\n')
		} else {
			x.at++
			s = append(s, c)
		}
	}
	x.start = x.at
	x.fail("unfinished long string")
	return ""
}

func (x *lexer) quotedString(quote byte) string {
	var s []byte
	for x.at++; x.at < len(x.source) && !isNewline(x.peek(0)); {
		c := x.peek(0)
		if x.at++; c == quote {
			return string(s)
		}
		if c == '\\' && x.at < len(x.source) {
			c = x.escape()
		}
		s = append(s, c)
	}
	x.fail("unfinished string")
	return ""
}

// escape reads what follows a backslash.
func (x *lexer) escape() byte {
	c := x.peek(0)
	if isNewline(c) {
		x.skipNewline()
		return '\n'
	}
	if isDigit(c) {
		n := 0
		for end := x.at + 3; x.at < end && isDigit(x.peek(0)); x.at++ {
			n = 10*n + DigitValue(x.peek(0))
		}
		if n > 255 {
			x.fail("escape sequence too large")
		}
		return byte(n)
	}
	x.at++
	if i := strings.IndexByte("abfnrtv", c); i >= 0 {
		return "\a\b\f\n\r\t\v"[i]
	}
	return c
}
