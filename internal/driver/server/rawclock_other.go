//go:build !linux

package server

import "golang.org/x/sys/unix"

func readRawClock(t *unix.Timespec) bool {
	return unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, t) == nil
}
