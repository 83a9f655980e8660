package loadgen

import (
	"context"
	"math/rand/v2"
	"runtime"
	"time"

	"github.com/spotkv/spotkv/internal/lab/precise"
)

// longestSleep is how late Pace may see that its context has ended.
const longestSleep = 20 * time.Millisecond

// Pace calls emit at random times from start, on average as many times a second as
// rate gives for the time since then, until ctx ends.
// The times do not depend on how long emit takes: when it falls
// behind it catches up, and due still says when each call should have come.
func Pace(ctx context.Context, start time.Time, rate func(time.Duration) float64, rng *rand.Rand, emit func(due time.Time)) {
	for elapsed := 0.0; ; {
		elapsed += rng.ExpFloat64() / rate(time.Duration(elapsed*float64(time.Second)))
		due := start.Add(time.Duration(elapsed * float64(time.Second)))
		if time.Until(due) > 0 {
			// Goroutines that emit woke run on this thread now, instead of waiting for another to wake.
			runtime.Gosched()
		}
		for wait := time.Until(due); wait > 0 && ctx.Err() == nil; wait = time.Until(due) {
			precise.SleepUntil(due.Add(-max(wait-longestSleep, 0)))
		}
		if ctx.Err() != nil {
			return
		}
		emit(due)
	}
}
