package command

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
)

func TestTinyNumeralsAreReadAsStrconvReadsThem(t *testing.T) {
	numerals := []string{
		"-0e-320", "-1e-340", "2.4703282292062327e-324", "2.4703282292062328e-324", "2.2250738585072011e-308",
		"010e-320", "0b1e-320", "1/2e-320", "1..e-320", "+-1e-320", "1-e-320", ".e-320", "1.E-320", "+.5e-320",
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		numerals = append(numerals, fmt.Sprintf("%.*fe-%d", random.IntN(22), 20*random.Float64()-10, 300+random.IntN(30)))
	}
	for _, numeral := range numerals {
		got, err := parseDouble([]byte(numeral))
		if want, wantErr := strconv.ParseFloat(numeral, 64); math.Float64bits(got) != math.Float64bits(want) || (err == nil) != (wantErr == nil) {
			t.Errorf("%s gives %g and %v, want %g and %v", numeral, got, err, want, wantErr)
		}
	}
}

// The quick way is told from strconv's by the fractions that it allocates. test/faults/commands/tiny_scores.py measures the time.
func TestATinyScoreIsNotLeftToStrconv(t *testing.T) {
	tiny, plain := []byte("1e-320"), []byte("1e-20")
	allocations := func(text []byte) float64 { return testing.AllocsPerRun(100, func() { _, _ = parseDouble(text) }) }
	if allocations(tiny) <= allocations(plain) {
		t.Errorf("%s is read as %s is", tiny, plain)
	}
}
