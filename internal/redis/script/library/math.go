package library

import (
	"math"

	"github.com/spotkv/spotkv/internal/redis/script/lua"
	"github.com/spotkv/spotkv/internal/redis/script/rounded"
)

const radiansPerDegree = float64(math.Pi) / 180

func (s *Settings) mathLibrary(l *lua.State) lua.Value {
	functions := Functions{
		"fmod": remainder, "mod": remainder, "random": s.drawRandom,
		"max": extreme(func(a, b float64) bool { return a > b }),
		"min": extreme(func(a, b float64) bool { return a < b }),
		"pow": func(c lua.Call) int {
			x, y := c.Number(1), c.Number(2)
			c.Spend(rounded.PowSteps(x, y))
			return c.Push(lua.Number(rounded.Pow(x, y)))
		},
		"atan2": func(c lua.Call) int {
			c.Spend(rounded.Steps)
			return c.Push(lua.Number(rounded.Atan2(c.Number(1), c.Number(2))))
		},
		"ldexp": func(c lua.Call) int { return c.Push(lua.Number(math.Ldexp(c.Number(1), c.Int(2)))) },
		"frexp": func(c lua.Call) int {
			fraction, exponent := math.Frexp(c.Number(1))
			return c.Push(lua.Number(fraction), lua.Int(exponent))
		},
		"modf": func(c lua.Call) int {
			whole, fraction := math.Modf(c.Number(1))
			if math.IsInf(whole, 0) {
				fraction = math.Copysign(0, whole)
			}
			return c.Push(lua.Number(whole), lua.Number(fraction))
		},
		"randomseed": func(c lua.Call) int {
			s.source, s.seeded = nil, uint64(uint32(c.Int(1)))<<16|0x330e
			return 0
		},
	}
	add := func(steps int, all map[string]func(float64) float64) {
		for name, f := range all {
			functions[name] = func(c lua.Call) int {
				c.Spend(steps)
				return c.Push(lua.Number(f(c.Number(1))))
			}
		}
	}
	add(0, map[string]func(float64) float64{
		"abs": math.Abs, "ceil": math.Ceil, "floor": math.Floor, "sqrt": math.Sqrt,
		"deg": func(x float64) float64 { return x / radiansPerDegree },
		"rad": func(x float64) float64 { return x * radiansPerDegree },
	})
	add(rounded.Steps, map[string]func(float64) float64{
		"exp": rounded.Exp, "log": rounded.Log, "log10": rounded.Log10, "sin": rounded.Sin, "cos": rounded.Cos, "tan": rounded.Tan,
		"asin": rounded.Asin, "acos": rounded.Acos, "atan": rounded.Atan, "sinh": rounded.Sinh, "cosh": rounded.Cosh, "tanh": rounded.Tanh,
	})
	return Seal(l, functions, Fields{"pi": lua.Number(math.Pi), "huge": lua.Number(math.Inf(1))})
}

func remainder(c lua.Call) int {
	x, y := c.Number(1), c.Number(2)
	switch {
	case math.IsNaN(x) || math.IsNaN(y):
		return c.Push(lua.Number(x + y))
	case y == 0 || math.IsInf(x, 0):
		return c.Push(lua.Number(rounded.Invalid))
	}
	_, high := math.Frexp(x)
	_, low := math.Frexp(y)
	c.Spend(2 * max(high-low, 0)) // it is long division
	return c.Push(lua.Number(math.Mod(x, y)))
}

func extreme(beats func(a, b float64) bool) lua.Native {
	return func(c lua.Call) int {
		best := c.Number(1)
		c.Spend(c.N)
		for i := 2; i <= c.N; i++ {
			if n := c.Number(i); beats(n, best) {
				best = n
			}
		}
		return c.Push(lua.Number(best))
	}
}

// draw returns 31 bits. After a seed it is POSIX's lrand48, which gives what Valkey does.
func (s *Settings) draw() uint64 {
	if s.source != nil {
		return s.source.Uint64() >> 33
	}
	s.seeded = (s.seeded*0x5deece66d + 0xb) & (1<<48 - 1)
	return s.seeded >> 17
}

func (s *Settings) drawRandom(c lua.Call) int {
	r, low := float64(s.draw()%math.MaxInt32)/math.MaxInt32, 1
	switch c.N {
	case 0:
		return c.Push(lua.Number(r))
	case 1:
	case 2:
		low = c.Int(1)
	default:
		c.Errorf("wrong number of arguments")
	}
	high := c.Int(c.N)
	c.Check(low <= high, c.N, "interval is empty")
	return c.Push(lua.Number(math.Floor(r*float64(int32(high-low+1))) + float64(low)))
}
