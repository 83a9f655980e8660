package poller

import (
	"fmt"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// schedstatPath has the kernel's counts for the thread that opens it. A kernel that keeps none never makes a process tick.
var schedstatPath = []byte("/proc/thread-self/schedstat\x00")

// runQueue has, by thread, what the kernel had counted when that thread last took a look.
// Whichever thread takes a look stands for the process.
type runQueue map[int]runCounts

// runCounts is how long a thread has been ready to run without a processor, and how often it has been given one.
type runCounts struct {
	waited time.Duration
	runs   int64
}

// meanWait returns how long the calling thread has waited for each run since its last call, or zero.
func (q runQueue) meanWait() time.Duration {
	thread, now := readRunCounts()
	last := q[thread]
	q[thread] = now
	if now.runs <= last.runs {
		return 0
	}
	return max(now.waited-last.waited, 0) / time.Duration(now.runs-last.runs)
}

func readRunCounts() (thread int, counts runCounts) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	thread = unix.Gettid()
	fd, _, errno := unix.RawSyscall6(unix.SYS_OPENAT, 0, uintptr(unsafe.Pointer(&schedstatPath[0])), unix.O_RDONLY|unix.O_CLOEXEC, 0, 0, 0)
	if errno != 0 {
		return thread, counts
	}
	var text [64]byte
	_, _, _ = unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&text)), uintptr(len(text)))
	_, _, _ = unix.RawSyscall(unix.SYS_CLOSE, fd, 0, 0)
	var ran time.Duration
	_, _ = fmt.Sscan(string(text[:]), &ran, &counts.waited, &counts.runs)
	return thread, counts
}
