package command

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"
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

// Each is timed by its quickest of many short runs, which a busy machine does not lengthen.
func TestATinyScoreIsNotLeftToStrconv(t *testing.T) {
	least := [2]time.Duration{time.Hour, time.Hour}
	for range 2000 {
		for i, parse := range []func(){
			func() { _, _ = parseDouble([]byte("1e-320")) },
			func() { _, _ = strconv.ParseFloat("1e-320", 64) },
		} {
			began := time.Now()
			parse()
			least[i] = min(least[i], time.Since(began))
		}
	}
	if 2*least[0] > least[1] {
		t.Errorf("it takes %v, and strconv %v", least[0], least[1])
	}
}
