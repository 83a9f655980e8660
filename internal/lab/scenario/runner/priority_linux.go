package runner

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// takePriority lets this process run before the machines that it has started, until undo. A real application has
// processors of its own. Among a hundred busy processes the generator would get too little, and be where requests wait.
// It takes root, and without that it changes nothing: the report then shows the generator's lag.
func takePriority() (undo func()) {
	const (
		lead = 15
		// The system call gives a priority as this less the niceness.
		niceBase = 20
	)
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	if err != nil {
		return func() {}
	}
	setNiceness(niceBase - priority - lead)
	return func() { setNiceness(niceBase - priority) }
}

// setNiceness visits every thread, since Linux keeps one for each. Later threads inherit it.
func setNiceness(nice int) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			_ = unix.Setpriority(unix.PRIO_PROCESS, id, nice)
		}
	}
}
