package resp

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
)

// Kind is a reply's type, as its first byte spells it.
type Kind byte

// The kinds that spotkv sends. RESP2's missing strings and arrays read as Nil.
const (
	Simple    Kind = '+'
	Failure   Kind = '-'
	Integer   Kind = ':'
	Bulk      Kind = '$'
	Array     Kind = '*'
	Nil       Kind = '_'
	Map       Kind = '%'
	Set       Kind = '~'
	Push      Kind = '>'
	Verbatim  Kind = '='
	Boolean   Kind = '#'
	Double    Kind = ','
	BigNumber Kind = '('
)

const maxDepth = 64

// ErrMalformed reports bytes that are no reply.
var ErrMalformed = errors.New("malformed reply")

// Value is a parsed reply.
type Value struct {
	Kind Kind
	Int  int64
	// Text is a string, an error's message, or how a Boolean, Double or BigNumber is spelled. It is part of the parsed bytes.
	Text []byte
	// Items are an array's or set's members, or a map's keys and values in turn.
	Items []Value
}

// Err returns an error reply as an Error, and nil for any other reply.
func (v Value) Err() error {
	if v.Kind == Failure {
		return Error(v.Text)
	}
	return nil
}

func (v Value) String() string {
	switch v.Kind {
	case Nil:
		return "nil"
	case Integer:
		return fmt.Sprint(v.Int)
	case Array, Map, Set, Push:
		return fmt.Sprintf("%c%v", v.Kind, v.Items)
	}
	return fmt.Sprintf("%c%q", v.Kind, v.Text)
}

// Parse reads the first reply in b. If b ends early, the error is io.ErrUnexpectedEOF.
func Parse(b []byte) (v Value, rest []byte, err error) { return parse(b, maxDepth) }

func parse(b []byte, depth int) (Value, []byte, error) {
	v, items, b, err := Token(b)
	if err != nil || items == 0 {
		return v, b, err
	}
	if depth == 0 {
		return v, nil, ErrMalformed
	}
	v.Items = make([]Value, 0, min(items, 1024))
	for range items {
		var item Value
		if item, b, err = parse(b, depth-1); err != nil {
			return v, nil, err
		}
		v.Items = append(v.Items, item)
	}
	return v, b, nil
}

// Cut splits off the first reply in b without building it.
func Cut(b []byte) (first, rest []byte, err error) {
	rest = b
	for left := 1; left > 0; left-- {
		var items int
		if _, items, rest, err = Token(rest); err != nil {
			return nil, nil, err
		}
		left += items
	}
	return b[:len(b)-len(rest)], rest, nil
}

// Token reads a scalar, or the header of a reply with that many items.
func Token(b []byte) (v Value, items int, rest []byte, err error) {
	end := bytes.IndexByte(b, '\n')
	if end < 0 {
		return v, 0, nil, io.ErrUnexpectedEOF
	}
	if end < 2 || b[end-1] != '\r' {
		return v, 0, nil, ErrMalformed
	}
	line, rest := b[1:end-1], b[end+1:]
	v.Kind = Kind(b[0])
	if v.Kind == Simple || v.Kind == Failure || v.Kind == Nil || v.Kind == Boolean || v.Kind == Double || v.Kind == BigNumber {
		v.Text = line
		return v, 0, rest, nil
	}
	n, ok := ParseInt(line)
	switch {
	case !ok:
	case v.Kind == Integer:
		v.Int = n
		return v, 0, rest, nil
	case n == -1:
		return Value{Kind: Nil}, 0, rest, nil
	case n < 0:
	case n > int64(len(rest)):
		return v, 0, nil, io.ErrUnexpectedEOF
	case v.Kind == Array || v.Kind == Set || v.Kind == Push:
		return v, int(n), rest, nil
	case v.Kind == Map:
		return v, 2 * int(n), rest, nil
	case v.Kind == Bulk || v.Kind == Verbatim:
		if int(n)+2 > len(rest) {
			return v, 0, nil, io.ErrUnexpectedEOF
		}
		v.Text = rest[:n:n]
		return v, 0, rest[n+2:], nil
	}
	return v, 0, nil, ErrMalformed
}

// ParseInt reads a decimal as Redis does: no plus sign, spaces or leading zeros.
func ParseInt(b []byte) (int64, bool) {
	digits, negative := bytes.CutPrefix(b, []byte{'-'})
	if len(digits) == 0 || len(digits) > 19 || (digits[0] == '0' && len(b) > 1) {
		return 0, false
	}
	var n uint64
	for _, d := range digits {
		if d < '0' || d > '9' {
			return 0, false
		}
		n = n*10 + uint64(d-'0')
	}
	if negative {
		return -int64(n), n <= 1<<63
	}
	return int64(n), n <= math.MaxInt64
}
