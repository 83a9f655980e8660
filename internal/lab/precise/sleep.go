// Package precise sleeps to within tens of microseconds. Go's own timers wake up
// to a millisecond late in an idle process.
package precise

import (
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late Linux wakes a sleeper, on purpose.
const timerSlack = 50 * time.Microsecond

// SleepUntil holds the calling thread until a time, and never returns before it.
func SleepUntil(t time.Time) {
	for wait := time.Until(t); wait > 0; wait = time.Until(t) {
		timeout := unix.NsecToTimeval(int64(max(wait-timerSlack, time.Microsecond)))
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // an early return goes round again
	}
}
