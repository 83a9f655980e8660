package server

import (
	"time"

	"golang.org/x/sys/unix"
)

// slewEvery spaces the system calls. The fastest daemon slews by 8 ms in that time.
const slewEvery = 100 * time.Millisecond

// slew follows how far a time daemon has moved Go's monotonic clock, which Linux
// speeds up and slows down along with the wall clock. The raw clock is left alone.
type slew struct {
	by, nextAt time.Duration
}

// at returns cluster.Now.Slewed, given the monotonic time since epoch.
func (s *slew) at(epoch time.Time, mono time.Duration) time.Duration {
	if mono < s.nextAt {
		return s.by
	}
	var raw unix.Timespec
	before := time.Since(epoch)
	ok := readRawClock(&raw)
	// A thread that was held up between the readings would take that for slew.
	if ok && (time.Since(epoch)-before < time.Millisecond || s.nextAt == 0) {
		s.by, s.nextAt = before-time.Duration(raw.Nano()), mono+slewEvery
	}
	return s.by
}
