package server

import (
	"os"
	"testing"
)

func TestADirectoryInMemoryIsNoticed(t *testing.T) {
	dir, err := os.MkdirTemp("/dev/shm", "") //nolint:usetesting // it must be in memory
	if err != nil {
		t.Skip(err)
	}
	defer os.RemoveAll(dir)
	h := start(t, dir, false)
	next(t, h.started)
	if h.stop(t); !h.volatile || inMemory("/proc") {
		t.Errorf("in memory: %t, and so is /proc: %t", h.volatile, inMemory("/proc"))
	}
}
