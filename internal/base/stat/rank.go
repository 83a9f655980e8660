package stat

import (
	"slices"
	"time"
)

// NthLongest sorts some waits, and returns the nth longest, or zero if there are too few.
func NthLongest(waits []time.Duration, n int) time.Duration {
	if n > len(waits) {
		return 0
	}
	slices.Sort(waits)
	return waits[len(waits)-n]
}
