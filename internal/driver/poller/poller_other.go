//go:build !linux

package poller

import "net"

// Nodes run on Linux. Elsewhere Go's poller does all the waiting, and no process ticks.

// NewAlarm returns one of Go's timers.
func NewAlarm(ring func()) Alarm { return GoAlarm(ring) }

// Conn is a TCP connection.
type Conn struct{ *net.TCPConn }

// Take takes over a connection.
func Take(tcp *net.TCPConn) (*Conn, error) { return &Conn{tcp}, nil }

// TryRead reads nothing.
func (*Conn) TryRead([]byte) (int, error) { return 0, nil }

// TryWrite writes nothing.
func (*Conn) TryWrite([]byte) (int, error) { return 0, nil }

// Notifies says that OnInput does not work on this system.
const Notifies = false

// OnInput does nothing.
func (*Conn) OnInput(func()) {}

// HasInput is never true.
func (*Conn) HasInput() bool { return false }
