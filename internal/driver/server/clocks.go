package server

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/driver/poller"
)

// biasEvery spaces the system calls. The fastest daemon slews by 8 ms in that time.
const biasEvery = 100 * time.Millisecond

// clocks reads the machine's clocks for a node. Linux speeds Go's monotonic clock up and slows
// it down along with the wall clock, and stops it while the machine is suspended.
type clocks struct {
	epoch time.Time
	// last is when the bias was read.
	last cluster.Now
}

// newClocks fails beyond the year 2157, where Go's times have no monotonic reading.
func newClocks() (clocks, error) {
	epoch := time.Now().Add(-time.Second)
	if epoch.String() == epoch.Round(0).String() {
		return clocks{}, errors.New("this machine's clock says " + epoch.Format(time.DateOnly) + ": set it right")
	}
	return clocks{epoch: epoch}, nil
}

// now reads Mono by itself, since Go's times may have lost their monotonic reading since the start.
func (c *clocks) now() cluster.Now {
	now := cluster.Now{Mono: time.Since(c.epoch), Wall: cluster.Millis(time.Now().UnixMilli()), Bias: c.last.Bias, Tick: poller.Tick()}
	if now.Mono-c.last.Mono < biasEvery && now.Wall.Sub(c.last.Wall).Abs() < biasEvery { // the wall clock tells of a wakening at once
		return now
	}
	var raw, sleeping, awake unix.Timespec
	ok := readClock(unix.CLOCK_MONOTONIC_RAW, &raw) && readClock(sleepingClock, &sleeping) && readClock(unix.CLOCK_MONOTONIC, &awake)
	// A thread that was held up between the readings would take that for bias.
	if ok && (time.Since(c.epoch)-now.Mono < time.Millisecond || c.last.Mono == 0) {
		now.Bias = time.Duration(raw.Nano()+sleeping.Nano()-awake.Nano()) - now.Mono
		c.last = now
	}
	return now
}
