//go:build !linux

package backup

import (
	"net"
	"time"
)

// roundTrip is not measured here, so every bucket counts as near.
func roundTrip(*net.TCPConn) (time.Duration, error) { return 0, nil }
