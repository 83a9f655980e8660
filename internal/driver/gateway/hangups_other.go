//go:build !linux

package gateway

import (
	"net"

	"github.com/spotkv/spotkv/internal/redis/conn"
)

// Gateways run on Linux. Elsewhere a closed connection is noticed only by its own reader.
type hangups struct{}

func newHangups([]*port) (*hangups, error) { return &hangups{}, nil }

func (*hangups) close() {}

func (*port) awaitArrival() {}

func (*port) hasArrival() bool { return false }

func (p *port) accept() (newcomer, error) { return acceptFrom(p) }

func abandoned(net.Conn) bool { return false }

func (*hangups) watch(net.Conn, int64) error { return nil }

func (*hangups) each(func(int64, bool)) bool { return false }

func unreadBytes(net.Conn) int { return 0 }

func segmentOf(net.Conn) int { return 0 }

func sound(net.Conn) (undo func()) { return func() {} }

func trafficOf(net.Conn) conn.Traffic { return conn.Traffic{} }

func peek(net.Conn, []byte) int { return 0 }
