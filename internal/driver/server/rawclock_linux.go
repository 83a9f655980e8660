package server

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// sleepingClock runs on while the machine is suspended.
const sleepingClock = unix.CLOCK_BOOTTIME

// readClock does not tell Go's scheduler of its system call, which would wake a monitor thread.
func readClock(id int32, t *unix.Timespec) bool {
	_, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(id), uintptr(unsafe.Pointer(t)), 0)
	return errno == 0
}

// readKernel leaves out what it cannot learn, which at worst leaves a downtime uncounted.
func readKernel() (k cluster.Kernel) {
	if id, err := os.ReadFile("/proc/sys/kernel/random/boot_id"); err == nil {
		k.Boot = cluster.Hash(id)
	}
	state, err := unix.Adjtimex(&unix.Timex{}) // which changes nothing
	k.Synchronized = err == nil && state != unix.TIME_ERROR
	return k
}
