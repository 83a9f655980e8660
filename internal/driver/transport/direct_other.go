//go:build !linux

package transport

import "net"

// Nodes run on Linux. Elsewhere clients and commands work, but every write
// goes through a goroutine and a stuck connection lasts until TCP gives up.

type directIO struct{ tcp *net.TCPConn }

func newDirectIO(tcp *net.TCPConn) *directIO { return &directIO{tcp} }

func (d *directIO) tuneForFrames() error { return nil }

func (d *directIO) limitUnsent(int) error { return nil }

func (d *directIO) read(b []byte) (int, error) { return d.tcp.Read(b) }

func (d *directIO) tryWrite([]byte) (int, error) { return 0, nil }

func (d *directIO) tryRead([]byte) int { return 0 }

func (d *directIO) retransmitting() bool { return false }

func (d *directIO) tally() (tally, bool) { return tally{}, false }

func setSegmentSize(uintptr, int) error { return nil }
