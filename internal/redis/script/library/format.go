package library

import (
	"math"
	"strconv"
	"strings"

	"github.com/spotkv/spotkv/internal/redis/script/lua"
)

// directive is one of C's printf conversions.
type directive struct {
	flags            string
	width, precision int // the precision is -1 if there is none
	verb             byte
}

func (d directive) has(flag byte) bool { return strings.IndexByte(d.flags, flag) >= 0 }

func format(c lua.Call) int {
	template, b, arg := c.Text(1), c.Buffer(), 1
	for {
		plain, rest, found := strings.Cut(template, "%")
		if b.Add(plain); !found {
			return c.Push(b.Value())
		}
		if strings.HasPrefix(rest, "%") {
			b.AddByte('%')
			template = rest[1:]
			continue
		}
		arg++
		c.Check(arg <= c.N, arg, "no value")
		c.Spend(12)
		var d directive
		switch d, template = readDirective(c, rest); d.verb {
		case 'c':
			s, _, _ := strings.Cut(d.pad("", string([]byte{byte(truncate32(c.Number(arg)))}), false), "\x00")
			b.Add(s)
		case 'd', 'i', 'o', 'u', 'x', 'X':
			b.Add(d.integer(c.Number(arg)))
		case 'e', 'E', 'f', 'g', 'G':
			n := c.Number(arg)
			// Go works out more than 18 digits, and any fixed point, in slow decimal arithmetic.
			_, exponent := math.Frexp(n)
			if c.Spend(30); d.verb == 'f' || d.precision > 17 {
				c.Spend(d.precision + 6*max(exponent, -exponent))
			}
			b.Add(d.float(n))
		case 'q':
			quote(c, &b, c.Text(arg))
		case 's':
			b.Add(d.text(c, c.Text(arg)))
		default:
			c.Errorf("invalid option '%%%s' to 'format'", strings.Trim(string([]byte{d.verb}), "\x00"))
		}
	}
}

func readDirective(c lua.Call, s string) (d directive, rest string) {
	rest = strings.TrimLeft(s, "-+ #0")
	if d.flags = s[:len(s)-len(rest)]; len(d.flags) > 5 {
		c.Spend(len(d.flags))
		c.Errorf("invalid format (repeated flags)")
	}
	number := func() (n int) {
		for digits := 0; rest != "" && lua.DigitValue(rest[0]) < 10; digits, rest = digits+1, rest[1:] {
			if n = 10*n + lua.DigitValue(rest[0]); digits == 2 {
				c.Errorf("invalid format (width or precision too long)")
			}
		}
		return n
	}
	if d.width, d.precision = number(), -1; strings.HasPrefix(rest, ".") {
		rest = rest[1:]
		d.precision = number()
	}
	if rest != "" {
		d.verb, rest = rest[0], rest[1:]
	}
	return d, rest
}

// pad fills the width, with zeros between the prefix and the body if they are allowed.
func (d directive) pad(prefix, body string, zeros bool) string {
	switch n := max(d.width-len(prefix)-len(body), 0); {
	case d.has('-'):
		return prefix + body + strings.Repeat(" ", n)
	case zeros && d.has('0'):
		return prefix + strings.Repeat("0", n) + body
	default:
		return strings.Repeat(" ", n) + prefix + body
	}
}

func (d directive) sign(negative bool) string {
	switch {
	case negative:
		return "-"
	case d.has('+'):
		return "+"
	case d.has(' '):
		return " "
	}
	return ""
}

func (d directive) cased(s string) string {
	if d.verb < 'a' {
		return strings.ToUpper(s)
	}
	return s
}

// truncate32 converts to a C int as x86 does.
func truncate32(n float64) int32 {
	if whole := lua.Truncate(n); whole == int64(int32(whole)) {
		return int32(whole)
	}
	return math.MinInt32
}

// unsigned converts to a C unsigned long as x86 does.
func unsigned(n float64) uint64 {
	if n >= 1<<63 {
		return uint64(lua.Truncate(n-1<<63)) ^ 1<<63
	}
	return uint64(lua.Truncate(n))
}

func (d directive) integer(n float64) string {
	magnitude, base, prefix := unsigned(n), 10, ""
	switch d.verb {
	case 'd', 'i':
		whole := lua.Truncate(n)
		magnitude, prefix = uint64(max(whole, -whole)), d.sign(whole < 0)
	case 'o':
		base = 8
	case 'x', 'X':
		if base = 16; d.has('#') && magnitude != 0 {
			prefix = "0x"
		}
	}
	digits := strconv.FormatUint(magnitude, base)
	if d.precision == 0 && magnitude == 0 {
		digits = ""
	}
	digits = strings.Repeat("0", max(d.precision-len(digits), 0)) + digits
	if d.verb == 'o' && d.has('#') && !strings.HasPrefix(digits, "0") {
		digits = "0" + digits
	}
	return d.cased(d.pad(prefix, digits, d.precision < 0))
}

func (d directive) float(n float64) string {
	sign, size := d.sign(math.Signbit(n)), math.Abs(n)
	if name := lua.NotFinite(size); name != "" {
		return d.cased(d.pad(sign, name, false))
	}
	verb, precision := d.verb|0x20, d.precision
	if precision < 0 {
		precision = 6
	}
	general := verb == 'g'
	if general {
		verb, precision = 'e', max(precision-1, 0)
		_, power, _ := strings.Cut(strconv.FormatFloat(size, verb, precision, 64), "e")
		if exponent, _ := strconv.Atoi(power); exponent >= -4 && exponent <= precision {
			verb, precision = 'f', precision-exponent
		}
	}
	digits, power, scientific := strings.Cut(strconv.FormatFloat(size, verb, precision, 64), "e")
	if d.has('#') && precision == 0 {
		digits += "."
	} else if general && !d.has('#') && precision > 0 {
		digits = strings.TrimSuffix(strings.TrimRight(digits, "0"), ".")
	}
	if scientific {
		digits += "e" + power
	}
	return d.cased(d.pad(sign, digits, true))
}

func (d directive) text(c lua.Call, s string) string {
	const wholeFrom = 100 // the C library copies a string this long without printf
	if d.precision >= 0 {
		s = s[:min(len(s), d.precision)]
	} else if len(s) >= wholeFrom {
		return s
	}
	return d.pad("", c.BeforeNUL(s), false)
}

func quote(c lua.Call, b *lua.Buffer, s string) {
	c.Spend(len(s))
	b.AddByte('"')
	for i := range len(s) {
		switch s[i] {
		case '\r':
			b.Add(`\r`)
		case 0:
			b.Add(`\000`)
		case '"', '\\', '\n':
			b.AddByte('\\')
			fallthrough
		default:
			b.AddByte(s[i])
		}
	}
	b.AddByte('"')
}
