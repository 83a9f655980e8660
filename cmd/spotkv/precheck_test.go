package main

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

func TestPrecheckEndsAtASignal(t *testing.T) {
	dir := t.TempDir()
	pipe := filepath.Join(dir, "replicas", "FORMAT") // which it waits to open
	if err := os.Mkdir(filepath.Dir(pipe), 0o700); err != nil {
		t.Fatal(err)
	} else if err := syscall.Mkfifo(pipe, 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	precheck := exec.CommandContext(ctx, os.Args[0], "precheck", "--dir", dir)
	precheck.Env = append(os.Environ(), asCommand+"=1")
	if err := precheck.Start(); err != nil {
		t.Fatal(err)
	}
	for files, _ := os.ReadDir(dir); len(files) < 2 && ctx.Err() == nil; files, _ = os.ReadDir(dir) { // until it has the lock
		time.Sleep(10 * time.Millisecond)
	}
	_ = precheck.Process.Signal(syscall.SIGTERM)
	if err := precheck.Wait(); err == nil || ctx.Err() != nil {
		t.Errorf("it ended with %v, after %v", err, ctx.Err())
	}
}
