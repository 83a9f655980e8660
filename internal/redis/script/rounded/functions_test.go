package rounded

import (
	"math"
	"math/big"
	"math/rand/v2"
	"strconv"
	"testing"
)

func TestPowersOfTenAreExact(t *testing.T) {
	for n := -300; n <= 308; n++ {
		want, _ := strconv.ParseFloat("1e"+strconv.Itoa(n), 64)
		// 10^23 lies exactly between two float64s.
		if got := Pow(10, float64(n)); got != want && n != 23 {
			t.Errorf("10^%d is %v", n, got)
		}
		if got := Log10(want); got != float64(n) {
			t.Errorf("the logarithm of %v is %v", want, got)
		}
	}
}

func TestWholePowersAreTheNearest(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 5000 {
		x, n := 4*random.Float64()-2, 3+random.IntN(40)
		exact := big.NewFloat(1).SetPrec(64 * uint(n))
		for range n {
			exact.Mul(exact, big.NewFloat(x))
		}
		if want, _ := exact.Float64(); Pow(x, float64(n)) != want {
			t.Fatalf("%v^%d is %v, not %v", x, n, Pow(x, float64(n)), want)
		}
	}
}

func TestConstantsAreTheNearest(t *testing.T) {
	for name, pair := range map[string][2]float64{
		"exp": {Exp(1), math.E}, "log": {Log(10), math.Ln10}, "asin": {Asin(1), math.Pi / 2}, "acos": {Acos(0.5), math.Pi / 3}, "atan": {Atan(1), math.Pi / 4},
		"sin": {Sin(math.Pi), math.Pi - 0x1.921fb54442d18p1}, "cos": {Cos(math.Pi), -1},
		"sinh": {Sinh(1), (math.E - 1/math.E) / 2}, "cosh": {Cosh(1), (math.E + 1/math.E) / 2}, "tanh": {Tanh(1), (math.E*math.E - 1) / (math.E*math.E + 1)},
	} {
		if pair[0] != pair[1] {
			t.Errorf("%s: got %v, want %v", name, pair[0], pair[1])
		}
	}
}
