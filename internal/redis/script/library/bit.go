package library

import (
	"fmt"
	"math"
	"math/bits"

	"github.com/spotkv/spotkv/internal/redis/script/lua"
)

func bitFunctions() Functions {
	unary := func(f func(uint32) uint32) lua.Native {
		return func(c lua.Call) int { return pushBits(c, f(toBits(c, 1))) }
	}
	fold := func(f func(a, b uint32) uint32) lua.Native {
		return func(c lua.Call) int {
			result := toBits(c, 1)
			c.Spend(c.N)
			for i := 2; i <= c.N; i++ {
				result = f(result, toBits(c, i))
			}
			return pushBits(c, result)
		}
	}
	shift := func(f func(a uint32, by int) uint32) lua.Native {
		return func(c lua.Call) int { return pushBits(c, f(toBits(c, 1), int(toBits(c, 2)&31))) }
	}
	return Functions{
		"tohex":   toHex,
		"tobit":   unary(func(a uint32) uint32 { return a }),
		"bnot":    unary(func(a uint32) uint32 { return ^a }),
		"bswap":   unary(bits.ReverseBytes32),
		"band":    fold(func(a, b uint32) uint32 { return a & b }),
		"bor":     fold(func(a, b uint32) uint32 { return a | b }),
		"bxor":    fold(func(a, b uint32) uint32 { return a ^ b }),
		"lshift":  shift(func(a uint32, by int) uint32 { return a << by }),
		"rshift":  shift(func(a uint32, by int) uint32 { return a >> by }),
		"arshift": shift(func(a uint32, by int) uint32 { return uint32(int32(a) >> by) }),
		"rol":     shift(bits.RotateLeft32),
		"ror":     shift(func(a uint32, by int) uint32 { return bits.RotateLeft32(a, -by) }),
	}
}

// toBits rounds by adding a number whose last place is 1, and takes the low bits of the sum.
func toBits(c lua.Call, i int) uint32 {
	if n := c.Number(i); !math.IsNaN(n) {
		return uint32(math.Float64bits(n + (1<<52 + 1<<51)))
	}
	return 0
}

func pushBits(c lua.Call, b uint32) int { return c.Push(lua.Int(int(int32(b)))) }

func toHex(c lua.Call) int {
	b, digits, layout := toBits(c, 1), 8, "%08x"
	if c.N > 1 {
		digits = int(int32(toBits(c, 2)))
	}
	if digits < 0 {
		digits, layout = -digits, "%08X"
	}
	c.Spend(10)
	return c.Push(c.String(fmt.Sprintf(layout, b)[8-min(digits, 8):]))
}
