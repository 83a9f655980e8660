package backup

import "testing"

func TestOnlyAThinLinkGetsLessReadAhead(t *testing.T) {
	for mbit, want := range map[int64]int{0: mostAheadBytes, 1: leastAheadBytes, 40: leastAheadBytes, 100: 37_500, 10_000: mostAheadBytes} {
		if got := aheadBytes(mbit * 1e6 / 8); got != want {
			t.Errorf("at %d Mbit/s it is %d bytes, not %d", mbit, got, want)
		}
	}
}
