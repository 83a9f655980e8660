package backup

import (
	"cmp"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// roundTrip returns what the kernel measured in a new connection's handshake.
func roundTrip(conn *net.TCPConn) (time.Duration, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	var info *unix.TCPInfo
	closed := raw.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) })
	if closed != nil || err != nil {
		return 0, cmp.Or(closed, err)
	}
	return time.Duration(info.Rtt) * time.Microsecond, nil
}
