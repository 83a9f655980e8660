package gateway

import (
	"net"

	"golang.org/x/sys/unix"
)

// sound has the kernel ask a quiet socket's peer for a sign of life every second, until undo is called. It ends the connection after
// the most tries that Linux allows. A client that is cut off never learns of that end, and may then wait for good.
func sound(socket net.Conn) (undo func()) {
	options := []struct{ level, name, value int }{
		{unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1},
		{unix.IPPROTO_TCP, unix.TCP_KEEPCNT, 127},
		{unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, 1},
		{unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, 1},
	}
	swap := func() {
		onSocket(socket, func(fd int) {
			for i, o := range options {
				if was, err := unix.GetsockoptInt(fd, o.level, o.name); err == nil && unix.SetsockoptInt(fd, o.level, o.name, o.value) == nil {
					options[i].value = was
				}
			}
		})
	}
	swap()
	return swap
}
