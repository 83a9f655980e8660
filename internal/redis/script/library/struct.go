package library

import (
	"math"
	"strings"

	"github.com/spotkv/spotkv/internal/redis/script/lua"
)

// layout reads a format of the struct library, with the sizes of 64-bit Linux.
type layout struct {
	lua.Call
	rest      string
	bigEndian bool
	maxAlign  int
	// lenient skips unknown letters and digits, as struct.size does.
	lenient bool

	// The option that next has read, and its size in bytes.
	option byte
	size   int
}

func newLayout(c lua.Call) layout { return layout{Call: c, rest: c.BeforeNUL(c.Text(1)), maxAlign: 1} }

func (f *layout) count(otherwise int) int {
	if f.rest == "" || lua.DigitValue(f.rest[0]) >= 10 {
		return otherwise
	}
	n := 0
	for ; f.rest != "" && lua.DigitValue(f.rest[0]) < 10; f.rest = f.rest[1:] {
		f.Spend(1)
		if n = 10*n + lua.DigitValue(f.rest[0]); n > math.MaxInt32 {
			f.Errorf("integral size overflow")
		}
	}
	return n
}

// next reads up to an option that stands for data, and reports whether there is one.
func (f *layout) next() bool {
	const maxIntegerBytes = 32
	for f.rest != "" {
		f.Spend(4)
		f.option, f.rest = f.rest[0], f.rest[1:]
		if i := strings.IndexByte("sxbBhHflLTd", f.option); i >= 0 {
			f.size = int("01112248888"[i] - '0')
			return true
		}
		switch f.option {
		case 'c':
			f.size = f.count(1)
			return true
		case 'i', 'I':
			if f.size = f.count(4); f.size > maxIntegerBytes {
				f.Errorf("integral size %d is larger than limit of %d", f.size, maxIntegerBytes)
			}
			return true
		case '<', '>':
			f.bigEndian = f.option == '>'
		case '!':
			if f.maxAlign = f.count(8); f.maxAlign == 0 || f.maxAlign&(f.maxAlign-1) != 0 {
				f.Errorf("alignment %d is not a power of 2", f.maxAlign)
			}
		case ' ':
		default:
			if !f.lenient || lua.DigitValue(f.option) == 36 {
				f.Check(false, 1, "invalid format option '"+string([]byte{f.option})+"'")
			}
		}
	}
	return false
}

// padding returns how many bytes go before the option's data at an offset.
func (f *layout) padding(offset int) int {
	if f.size == 0 || f.option == 'c' {
		return 0
	}
	align := min(f.size, f.maxAlign)
	return (align - offset&(align-1)) & (align - 1)
}

// addInteger adds the low bytes of n, with zeros above the eighth.
func addInteger(b *lua.Buffer, n uint64, size int, bigEndian bool) {
	for i := range size {
		if bigEndian {
			i = size - 1 - i
		}
		b.AddByte(byte(n >> (8 * i)))
	}
}

func readInteger(s string, bigEndian bool) (n uint64) {
	for i := range len(s) {
		if !bigEndian {
			i = len(s) - 1 - i
		}
		n = n<<8 | uint64(s[i])
	}
	return n
}

// signed extends the sign of an integer of that many bytes.
func signed(n uint64, size int) float64 {
	if mask := ^uint64(0) << ((8*size - 1) & 63); n&mask != 0 {
		n |= mask
	}
	return float64(int64(n))
}

func structPack(c lua.Call) int {
	f, b := newLayout(c), c.Buffer()
	for arg := 2; f.next(); arg++ {
		addInteger(&b, 0, f.padding(b.Len()), false)
		switch c.Spend(min(f.size, 32) / 2); f.option {
		case 'x':
			b.AddByte(0)
			arg--
		case 'f':
			addInteger(&b, uint64(math.Float32bits(float32(c.Number(arg)))), f.size, f.bigEndian)
		case 'd':
			addInteger(&b, doubleBits(c.Number(arg)), f.size, f.bigEndian)
		case 'c', 's':
			s := c.Text(arg)
			if c.Check(len(s) >= f.size, arg+1, "string too short"); f.size > 0 {
				s = s[:f.size]
			}
			if b.Add(s); f.option == 's' {
				b.AddByte(0)
			}
		default:
			addInteger(&b, unsigned(c.Number(arg)), f.size, f.bigEndian)
		}
	}
	return c.Push(b.Value())
}

// doubleBits drops the low bit that Go sets in its NaN and C does not.
func doubleBits(n float64) uint64 {
	b := math.Float64bits(n)
	if b<<1 == math.Float64bits(math.NaN())<<1 {
		b--
	}
	return b
}

func structUnpack(c lua.Call) int {
	f, data, at, n := newLayout(c), c.Text(2), optionalLong(c, 3, 1)-1, 0
	c.Check(at != -1, 3, "offset must be 1 or greater")
	take := func(size int) string {
		c.Check(at >= 0 && size >= 0 && size <= len(data) && at <= len(data)-size, 2, "data string too short")
		at += size
		return data[at-size : at]
	}
	for f.next() {
		at += f.padding(at)
		s := take(f.size)
		c.Room(2, "stack overflow (too many results)")
		var v lua.Value
		switch c.Spend(min(f.size, 32) / 4); f.option {
		case 'x':
			continue
		case 'f':
			v = lua.Number(float64(math.Float32frombits(uint32(readInteger(s, f.bigEndian)))))
		case 'd':
			v = lua.Number(math.Float64frombits(readInteger(s, f.bigEndian)))
		case 's':
			if s = c.BeforeNUL(data[at:]); len(s) == len(data)-at {
				c.Errorf("unfinished string in data")
			}
			v, at = c.Share(s), at+len(s)+1
		case 'c':
			if f.size == 0 { // the value before is the size, and gives way to the string
				size, ok := c.ToNumber(*c.Pushed(n))
				if n == 0 || !ok {
					c.Errorf("format 'c0' needs a previous size")
				}
				*c.Pushed(n) = c.Share(take(int(unsigned(size))))
				continue
			}
			v = c.Share(s)
		case 'b', 'h', 'i', 'l':
			v = lua.Number(signed(readInteger(s, f.bigEndian), f.size))
		default:
			v = lua.Number(float64(readInteger(s, f.bigEndian)))
		}
		n += c.Push(v)
	}
	return n + c.Push(lua.Int(at+1))
}

func structSize(c lua.Call) int {
	f, total := newLayout(c), 0
	for f.lenient = true; f.next(); {
		c.Check(f.option != 's', 1, "option 's' has no fixed size")
		c.Check(f.option != 'c' || f.size > 0, 1, "option 'c0' has no fixed size")
		total += f.padding(total) + f.size
	}
	return c.Push(lua.Int(total))
}
