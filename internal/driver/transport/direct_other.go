//go:build !linux

package transport

import "syscall"

// Nodes run on Linux. Elsewhere clients and commands work, but every write
// goes through a goroutine and a stuck connection lasts until TCP gives up.

type directIO struct{}

func newDirectIO(syscall.Conn) *directIO { return &directIO{} }

func (d *directIO) tuneForFrames() error { return nil }

func (d *directIO) limitUnsent(int) error { return nil }

func (d *directIO) retransmitting() bool { return false }

func (d *directIO) tally() (tally, bool) { return tally{}, false }

func (d *directIO) path() (path, bool) { return path{}, false }

func setSegmentSize(uintptr, int) error { return nil }
