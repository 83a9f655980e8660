//go:build unix

package threads

import (
	"syscall"
	"time"
)

// ProcessorTime returns how long the process has run, on all its threads.
func ProcessorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
