package loop

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// kernelAlarm is a timerfd, which wakes the process as a packet does. One of Go's own timers
// wakes it twice, to get within a millisecond and then for the rest, and also wakes the
// runtime's monitor thread, which then polls.
type kernelAlarm struct {
	fd   uintptr
	file *os.File
}

// NewAlarm returns one that may also ring once at the start. Stop waits for a ring that is under way.
func NewAlarm(ring func()) Alarm {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return goAlarm(ring) // the process has no descriptor to spare
	}
	a := kernelAlarm{uintptr(fd), os.NewFile(uintptr(fd), "alarm")}
	raw, _ := a.file.SyscallConn() // fails only on a nil file
	// Go's poller reports each expiry, so the count of them need not be read. Stop ends this.
	go func() { _ = raw.Read(func(uintptr) bool { ring(); return false }) }()
	return a
}

func (a kernelAlarm) Reset(d time.Duration) bool {
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(d), 1))} // zero would disarm it
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, a.fd, 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
	return errno == 0
}

func (a kernelAlarm) Stop() bool { return a.file.Close() == nil }
