package library

import (
	"math"

	"github.com/spotkv/spotkv/internal/redis/script/lua"
)

const (
	// maxPackDepth is the depth at which a table is packed as nil.
	maxPackDepth = 16
	// maxUnpackDepth bounds the goroutine's stack.
	maxUnpackDepth = 4000
)

// MessagePack's first bytes. Each wider form of a type follows the narrowest.
const (
	packFixMap, packFixArray, packFixString = 0x80, 0x90, 0xa0
	packNil, packFalse, packTrue            = 0xc0, 0xc2, 0xc3
	packFloat32, packFloat64                = 0xca, 0xcb
	packUint8, packInt8, packString8        = 0xcc, 0xd0, 0xd9
	packArray16, packMap16, packNegative    = 0xdc, 0xde, 0xe0
)

func msgpackLibrary(l *lua.State) lua.Value {
	return Seal(l, Functions{
		"pack": func(c lua.Call) int {
			c.Check(c.N > 0, 0, "MessagePack pack needs input.")
			p := packer{c.State, c.Buffer()}
			for i := 1; i <= c.N; i++ {
				p.value(c.Arg(i), 0)
			}
			return c.Push(p.out.Value())
		},
		"unpack":       func(c lua.Call) int { return unpackStream(c, 0, 0) },
		"unpack_one":   func(c lua.Call) int { return unpackStream(c, 1, optionalInt(c, 2, 0)) },
		"unpack_limit": func(c lua.Call) int { return unpackStream(c, c.Int(2), optionalInt(c, 3, 0)) },
	}, Fields{"_NAME": lua.Constant("cmsgpack"), "_VERSION": lua.Constant("lua-cmsgpack 0.4.0")})
}

type packer struct {
	*lua.State
	out lua.Buffer
}

func (p *packer) add(first byte, n uint64, size int) {
	p.out.AddByte(first)
	addInteger(&p.out, n, size, true)
}

// header starts a string, array or map, in the short form if n is under its limit.
func (p *packer) header(n int, short byte, limit int, first16 byte) {
	switch {
	case n < limit:
		p.out.AddByte(short | byte(n))
	case n <= math.MaxUint8 && short == packFixString:
		p.add(packString8, uint64(n), 1)
	case n <= math.MaxUint16:
		p.add(first16, uint64(n), 2)
	default:
		p.add(first16+1, uint64(n), 4)
	}
}

func (p *packer) value(v lua.Value, depth int) {
	p.Spend(4)
	if s, ok := v.Text(); ok {
		p.header(len(s), packFixString, 32, packString8+1)
		p.out.Add(s)
		return
	}
	switch n, isNumber := v.Number(); {
	case isNumber:
		p.number(n)
	case v.Table() != nil && depth < maxPackDepth:
		p.table(v.Table(), depth+1)
	case !v.IsBool():
		p.out.AddByte(packNil)
	case v.Truth():
		p.out.AddByte(packTrue)
	default:
		p.out.AddByte(packFalse)
	}
}

func (p *packer) number(n float64) {
	switch whole := lua.Truncate(n); {
	case float64(whole) != n && float64(float32(n)) == n:
		p.add(packFloat32, uint64(math.Float32bits(float32(n))), 4)
	case float64(whole) != n:
		p.add(packFloat64, doubleBits(n), 8)
	case whole >= -32 && whole <= math.MaxInt8:
		p.out.AddByte(byte(whole))
	default:
		first, size, magnitude := byte(packUint8), 1, uint64(whole)
		if whole < 0 {
			first, magnitude = packInt8, uint64(^whole)<<1
		}
		for magnitude>>(8*size) != 0 {
			first, size = first+1, 2*size
		}
		p.add(first, uint64(whole), size)
	}
}

func (p *packer) table(t *lua.Table, depth int) {
	count, highest, isArray := 0, 0.0, true
	for key := range p.Pairs(t) {
		n, ok := key.Number()
		count, highest, isArray = count+1, max(highest, n), isArray && ok && n > 0 && n == math.Floor(n)
	}
	if isArray && highest == float64(count) {
		p.header(count, packFixArray, 16, packArray16)
		for i := range count {
			p.value(p.RawGet(t, lua.Int(i+1)), depth)
		}
		return
	}
	p.header(count, packFixMap, 16, packMap16)
	for key, value := range p.Pairs(t) {
		p.value(key, depth)
		p.value(value, depth)
	}
}

// unpackStream pushes up to limit values from an offset, after the offset at
// which it stopped. With neither, it pushes only the values, and all of them.
func unpackStream(c lua.Call, limit, offset int) int {
	s, all, n := c.Text(1), limit == 0 && offset == 0, 0
	if offset < 0 || limit < 0 {
		c.Errorf("Invalid request to unpack with offset of %d and limit of %d.", offset, len(s))
	} else if offset > len(s) {
		c.Errorf("Start offset %d greater than input length %d.", offset, len(s))
	}
	u := unpacker{c.State, s[offset:]}
	for c.Push(lua.Int(-1)); u.rest != "" && (all || n < limit); n++ {
		c.Room(1, "stack overflow (too many return values at once; use unpack_one or unpack_limit instead.)")
		c.Push(u.value(0))
	}
	if all {
		return n
	}
	if u.rest != "" {
		*c.Pushed(1) = lua.Int(len(s) - len(u.rest))
	}
	return 1 + n
}

type unpacker struct {
	*lua.State
	rest string
}

func (u *unpacker) take(n int) string {
	if n > len(u.rest) {
		u.Errorf("Missing bytes in input.")
	}
	s := u.rest[:n]
	u.rest = u.rest[n:]
	return s
}

func (u *unpacker) integer(size int) uint64 { return readInteger(u.take(size), true) }

func (u *unpacker) value(depth int) lua.Value {
	if u.Spend(3); depth == maxUnpackDepth {
		u.Errorf("stack overflow (the input is nested too deeply)")
	}
	switch first := u.take(1)[0]; {
	case first < packFixMap || first >= packNegative:
		return lua.Int(int(int8(first)))
	case first < packFixString:
		return u.table(uint64(first&0xf), first < packFixArray, depth)
	case first < packNil:
		return u.Share(u.take(int(first & 0x1f)))
	case first == packNil:
		return lua.Nil
	case first == packFalse || first == packTrue:
		return lua.Bool(first == packTrue)
	case first == packFloat32:
		return lua.Number(float64(math.Float32frombits(uint32(u.integer(4)))))
	case first == packFloat64:
		return lua.Number(math.Float64frombits(u.integer(8)))
	case first-packUint8 < 4:
		return lua.Number(float64(int64(u.integer(1 << (first - packUint8))))) // the C library's is signed, too
	case first-packInt8 < 4:
		size := 1 << (first - packInt8)
		return lua.Number(signed(u.integer(size), size))
	case first-packString8 < 3:
		return u.Share(u.take(int(u.integer(1 << (first - packString8)))))
	case first >= packArray16:
		return u.table(u.integer(2<<(first&1)), first >= packMap16, depth)
	}
	u.Errorf("Bad data format in input.")
	return lua.Nil
}

func (u *unpacker) table(n uint64, isMap bool, depth int) lua.Value {
	u.Recurse(depth)
	items := 0
	if !isMap && n <= uint64(len(u.rest)) {
		items = int(n) // so that a nil among them leaves # as a constructor's would
	}
	t := u.NewTable(items, 0)
	for i := range n {
		key := lua.Number(float64(i + 1))
		if isMap {
			key = u.value(depth + 1)
		}
		u.RawSet(t, key, u.value(depth+1))
	}
	return t.Value()
}
