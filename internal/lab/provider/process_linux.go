package provider

import (
	"errors"
	"fmt"
	"iter"
	"os"
	"runtime"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func dieWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }

func awaitStop(pid int) {
	for errors.Is(unix.Waitid(unix.P_PID, pid, &unix.Siginfo{}, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil), unix.EINTR) {
		continue
	}
}

// runFirst gives the calling goroutine a thread that ends with it, and that takes a processor from any
// ordinary thread at once. That takes root, and without it the thread stays ordinary.
func runFirst() {
	const priority = 10
	runtime.LockOSThread()
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: priority, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0)
}

// keepToCores leaves the calling thread only the first n of its processors, in some order.
func keepToCores(n int, order func([]int) iter.Seq2[int, int]) error {
	var allowed, kept unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	if allowed.Count() < n {
		return fmt.Errorf("the machines are to share %d cores, but this box has %d", n, allowed.Count())
	}
	var cpus []int
	for cpu := 0; len(cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	for _, cpu := range order(cpus) {
		if kept.Count() < n {
			kept.Set(cpu)
		}
	}
	return unix.SchedSetaffinity(0, &kept)
}

// workOf returns what a process has used so far, or nothing if it has ended.
func workOf(pid int) (w Work) {
	// This is clock_getcpuclockid: the process's clock of scheduled time.
	const scheduledTime = 2
	var spent unix.Timespec
	if unix.ClockGettime(int32(^pid<<3|scheduledTime), &spent) == nil {
		w.CPU = time.Duration(spent.Nano())
	}
	counters, _ := os.ReadFile(fmt.Sprintf("/proc/%d/io", pid))
	_, written, _ := strings.Cut(string(counters), "\nwrite_bytes:")
	_, _ = fmt.Sscan(written, &w.Written)
	return w
}
