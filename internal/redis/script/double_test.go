package script

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
)

func TestDoublesReadBack(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	all := []float64{math.MaxFloat64, math.SmallestNonzeroFloat64}
	for exponent := -1074; exponent < 1024; exponent++ {
		all = append(all, math.Ldexp(1, exponent))
	}
	for range 200_000 {
		all = append(all, math.Float64frombits(random.Uint64()))
	}
	for _, n := range all {
		if back, _ := strconv.ParseFloat(formatDouble(n), 64); back != n && !math.IsNaN(n) {
			t.Fatalf("%v is spelled %s", n, formatDouble(n))
		}
	}
}
