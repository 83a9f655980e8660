package command_test

import "testing"

// The answers are Valkey's.
func TestAnIncrementIsReadAsCReadsIt(t *testing.T) {
	const invalid, infinite = "-ERR value is not a valid float", "-ERR increment would produce NaN or Infinity"
	for numeral, want := range map[string]string{
		"1p3": invalid, "1P3": invalid, "0b1": invalid, "0x1_0": invalid, "0x": invalid, "infini": invalid,
		"0x10": "$16", "-0X1p3": "$-8", "1E3": "$1000", "infinity": infinite, "-INF": infinite,
		"0x1p-16445": "$0", "-1e-4950": "$0", "0x1.00000000000000001p-16446": "$0", "0x1p-16446": invalid, "1e-4951": invalid,
		"1e-999999999": invalid, "1e999999999": invalid, "0e99999999999999999999": "$0", "0xe": "$14",
		"0e99999999999999999999ab": invalid, "0e-99999999999999999999": "$0",
	} {
		s := newShard(t)
		s.expect(want, "incrbyfloat", "absent", numeral)
		s.do("set", "stored", numeral)
		s.expect(want, "incrbyfloat", "stored", "0")
	}
}

func TestASumMayBeSubnormal(t *testing.T) {
	s := newShard(t)
	s.do("set", "tiny", "0x1p-16382")
	s.expect("$0", "incrbyfloat", "tiny", "-0x1.fp-16383")
}
