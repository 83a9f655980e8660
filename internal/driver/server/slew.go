package server

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// slewEvery spaces the system calls. The fastest daemon slews by 8 ms in that time.
const slewEvery = 100 * time.Millisecond

// slew follows how Go's monotonic clock parts from the hardware's count. Linux speeds it up and
// slows it down along with the wall clock, and stops it while the machine is suspended.
type slew struct {
	by, slept time.Duration
	// readAt is by the wall clock, so that a wakening is noticed at once.
	readAt cluster.Millis
}

// now returns the clocks at t.
func (s *slew) now(epoch, t time.Time) cluster.Now {
	wall := cluster.Millis(t.UnixMilli())
	if wall.Sub(s.readAt).Abs() >= slewEvery {
		var raw, sleeping unix.Timespec
		before := time.Since(epoch)
		ok := readClock(unix.CLOCK_MONOTONIC_RAW, &raw) && readClock(sleepingClock, &sleeping)
		// A thread that was held up between the readings would take that for slew.
		if ok && (time.Since(epoch)-before < time.Millisecond || s.readAt == 0) {
			s.by, s.slept, s.readAt = before-time.Duration(raw.Nano()), time.Duration(sleeping.Nano())-before, wall
		}
	}
	return cluster.Now{Mono: t.Sub(epoch), Wall: wall, Slewed: s.by, Slept: s.slept}
}
