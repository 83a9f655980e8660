package server

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// readRawClock does not tell Go's scheduler of its system call, which would wake a monitor thread.
func readRawClock(t *unix.Timespec) bool {
	_, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC_RAW, uintptr(unsafe.Pointer(t)), 0)
	return errno == 0
}
