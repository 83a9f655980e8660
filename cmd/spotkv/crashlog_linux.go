package main

import (
	"os"

	"golang.org/x/sys/unix"
)

// unblockCrashes keeps a process that crashes from waiting for the reader of its standard error, if that is a pipe.
// Go writes a crash's stacks to descriptor 2 itself, so that becomes one which drops what does not fit. It is opened
// anew, since a copy would share that setting with the pipe's other writers. The result is for all other output, and waits as before.
func unblockCrashes() (*os.File, error) {
	info, err := os.Stderr.Stat()
	if err != nil || info.Mode()&os.ModeNamedPipe == 0 {
		return os.Stderr, err
	}
	dropping, err := unix.Open("/proc/self/fd/2", unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return os.Stderr, err
	}
	defer unix.Close(dropping)
	waiting, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return os.Stderr, err
	}
	return os.NewFile(uintptr(waiting), os.Stderr.Name()), unix.Dup3(dropping, unix.Stderr, 0)
}
