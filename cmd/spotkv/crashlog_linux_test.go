package main

import (
	"context"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The pipe has room for the node's first lines, and not for the stacks of its crash.
func TestACrashDoesNotWaitForTheReaderOfTheLog(t *testing.T) {
	t.Parallel()
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	if _, err := unix.FcntlInt(writer.Fd(), unix.F_SETPIPE_SZ, 1); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	node := exec.CommandContext(ctx, os.Args[0], "node", "--dir", t.TempDir(), "--listen", "127.0.0.1:0", "--pool", "p", "--zone", "z")
	node.Env = append(os.Environ(), asCommand+"=1")
	node.Stderr = writer
	if err := node.Start(); err != nil {
		t.Fatal(err)
	}
	if _, err := reader.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	if err := node.Process.Signal(syscall.SIGABRT); err != nil {
		t.Fatal(err)
	}
	_ = node.Wait()
	if ctx.Err() != nil {
		t.Error("the process has not ended")
	}
}
