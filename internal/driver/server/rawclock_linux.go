package server

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// sleepingClock runs on while the machine is suspended.
const sleepingClock = unix.CLOCK_BOOTTIME

// readClock does not tell Go's scheduler of its system call, which would wake a monitor thread.
func readClock(id int32, t *unix.Timespec) bool {
	_, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(id), uintptr(unsafe.Pointer(t)), 0)
	return errno == 0
}
