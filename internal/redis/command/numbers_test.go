package command_test

import "testing"

// The answers are Valkey's.
func TestAnIncrementIsReadAsCReadsIt(t *testing.T) {
	const invalid, infinite = "-ERR value is not a valid float", "-ERR increment would produce NaN or Infinity"
	for numeral, want := range map[string]string{
		"1p3": invalid, "1P3": invalid, "0b1": invalid, "0x1_0": invalid, "0x": invalid, "infini": invalid,
		"0x10": "$16", "-0X1p3": "$-8", "1E3": "$1000", "infinity": infinite, "-INF": infinite,
	} {
		s := newShard(t)
		s.expect(want, "incrbyfloat", "absent", numeral)
		s.do("set", "stored", numeral)
		s.expect(want, "incrbyfloat", "stored", "0")
	}
}
