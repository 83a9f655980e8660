package lua

import (
	"math"
	"strconv"
	"strings"
)

// Space is the bytes that C takes for white space.
const Space = " \t\n\v\f\r"

// BeforeNUL returns as much of s as a C function would see.
func (l *State) BeforeNUL(s string) string {
	l.Spend(len(s) / CopyBytesPerStep)
	s, _, _ = strings.Cut(s, "\x00")
	return s
}

// Truncate converts to an integer as x86 does, where whatever does not fit is the lowest.
func Truncate(n float64) int64 {
	if n >= -(1<<63) && n < 1<<63 {
		return int64(n)
	}
	return math.MinInt64
}

// NotFinite returns how C prints an infinity or a NaN, and "" for other numbers.
func NotFinite(n float64) string {
	name := "-inf"
	if math.IsNaN(n) {
		name = "-nan"
	} else if !math.IsInf(n, 0) {
		return ""
	}
	if math.Signbit(n) {
		return name
	}
	return name[1:]
}

// FormatNumber prints as C's %.14g does.
func (l *State) FormatNumber(n float64) string {
	if whole := Truncate(n); float64(whole) == n && n != 0 && math.Abs(n) < 1e14 {
		l.Spend(allocateSteps)
		return strconv.FormatInt(whole, 10)
	}
	l.Spend(formatSteps)
	if name := NotFinite(n); name != "" {
		return name
	}
	return strconv.FormatFloat(n, 'g', 14, 64)
}

// ToText returns a string, or a number as a string.
func (l *State) ToText(v Value) (string, bool) {
	if n, ok := v.Number(); ok {
		return l.FormatNumber(n), true
	}
	return v.Text()
}

// ToNumber returns a number, or the number that a string spells.
func (l *State) ToNumber(v Value) (float64, bool) {
	s, ok := v.Text()
	if !ok {
		return v.Number()
	}
	l.Spend(len(s) / ScanBytesPerStep)
	s = strings.Trim(l.BeforeNUL(s), Space)
	n, size := l.ScanNumber(s)
	return n, size > 0 && size == len(s)
}

// ScanNumber reads the number at the start of s as C's strtod does, and returns
// its size in bytes, or 0 if there is none.
func (l *State) ScanNumber(s string) (n float64, size int) {
	n, size = scanNumber(s)
	l.Spend(6 + size)
	// Long or extreme numerals are converted in decimal arithmetic.
	if _, exponent := math.Frexp(n); size > 19 || exponent < -1000 {
		l.Spend(100 + 8*max(exponent, -exponent))
	} else if math.IsInf(n, 0) || (n == 0 && strings.ContainsAny(s[:size], "eE")) {
		l.Spend(8000)
	}
	return n, size
}

func scanNumber(s string) (float64, int) {
	i, sign := 0, 1.0
	accept := func(word string) bool {
		found := len(s)-i >= len(word) && strings.EqualFold(s[i:i+len(word)], word)
		if found {
			i += len(word)
		}
		return found
	}
	digits := func(base int) int {
		from := i
		for i < len(s) && DigitValue(s[i]) < base {
			i++
		}
		return i - from
	}
	if accept("-") {
		sign = -1
	} else {
		accept("+")
	}
	start, base, exponentMark := i, 10, "e"
	switch {
	case accept("inf"):
		accept("inity")
		return math.Inf(int(sign)), i
	case accept("nan"):
		end := i
		if accept("(") {
			for digits(36) > 0 || accept("_") {
				continue
			}
			if accept(")") {
				end = i
			}
		}
		return math.Copysign(math.NaN(), sign), end
	case accept("0x"):
		base, exponentMark = 16, "p"
	}
	count := digits(base)
	if accept(".") {
		count += digits(base)
	}
	if count == 0 {
		if base == 16 {
			return math.Copysign(0, sign), start + 1
		}
		return 0, 0
	}
	end := i
	if accept(exponentMark) {
		_ = accept("-") || accept("+")
		if digits(10) > 0 {
			end = i
		}
	}
	numeral := s[start:end]
	if base == 16 && !strings.ContainsAny(numeral, "pP") {
		numeral += "p0"
	}
	n, _ := strconv.ParseFloat(numeral, 64) // out of range gives an infinity, as in C
	return math.Copysign(n, sign), end
}

// DigitValue returns a digit's value in bases up to 36, and 36 for any other byte.
func DigitValue(c byte) int {
	switch {
	case c >= '0' && c <= '9':
		return int(c - '0')
	case c|0x20 >= 'a' && c|0x20 <= 'z':
		return int(c|0x20-'a') + 10
	}
	return 36
}
