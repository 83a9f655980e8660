// Package loadgen has the parts that the simulated application and the
// benchmark share: arrival times, key choice, values and a Redis connection.
package loadgen

import (
	"context"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late Linux wakes a sleeper, on purpose.
const timerSlack = 50 * time.Microsecond

// Pace calls emit at random times from start, rate times a second on average,
// until ctx ends. The times do not depend on how long emit takes: when it falls
// behind it catches up, and due still says when each call should have come.
func Pace(ctx context.Context, start time.Time, rate float64, rng *rand.Rand, emit func(due time.Time)) {
	for elapsed := 0.0; ; {
		elapsed += rng.ExpFloat64() / rate
		due := start.Add(time.Duration(elapsed * float64(time.Second)))
		if time.Until(due) > 0 {
			// Goroutines that emit woke run on this thread now, instead of waiting for another to wake.
			runtime.Gosched()
		}
		for wait := time.Until(due); wait > 0 && ctx.Err() == nil; wait = time.Until(due) {
			// Go's own timers wake up to a millisecond late in an idle process.
			timeout := unix.NsecToTimeval(int64(min(max(wait-timerSlack, time.Microsecond), 20*time.Millisecond)))
			_, _ = unix.Select(0, nil, nil, nil, &timeout) // an early return goes round again
		}
		if ctx.Err() != nil {
			return
		}
		emit(due)
	}
}
