package poller

import (
	"net"
	"net/netip"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// Accepted is a TCP connection that is only a descriptor so far. It costs no memory, and closing it is one system call.
type Accepted struct {
	FD     int
	remote unix.Sockaddr
}

// Accept takes the first connection from a listening socket that does not block.
func Accept(listener int) (Accepted, error) {
	fd, remote, err := unix.Accept4(listener, unix.SOCK_CLOEXEC)
	return Accepted{fd, remote}, os.NewSyscallError("accept", err)
}

// Close is for one that is not opened.
func (a Accepted) Close() { _, _, _ = unix.RawSyscall(unix.SYS_CLOSE, uintptr(a.FD), 0, 0) }

// Open makes it a Conn, with the options that Go gives its own. On failure it is closed.
func (a Accepted) Open() (*Conn, error) {
	for _, option := range [...]struct{ level, name, value int }{
		{unix.IPPROTO_TCP, unix.TCP_NODELAY, 1},
		{unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, 15},
		{unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, 15},
		{unix.IPPROTO_TCP, unix.TCP_KEEPCNT, 9},
		{unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1},
	} {
		_ = unix.SetsockoptInt(a.FD, option.level, option.name, option.value) // on failure, so will the first read
	}
	local, _ := unix.Getsockname(a.FD) // the same
	s, err := adopt(a.FD, connEvents)
	if err != nil {
		return nil, err
	}
	return newConn(s, tcpAddr(local), tcpAddr(a.remote)), nil
}

func tcpAddr(address unix.Sockaddr) *net.TCPAddr {
	switch a := address.(type) {
	case *unix.SockaddrInet4:
		return net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.AddrFrom4(a.Addr), uint16(a.Port)))
	case *unix.SockaddrInet6:
		addr := net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.AddrFrom16(a.Addr), uint16(a.Port)))
		if a.ZoneId != 0 {
			addr.Zone = strconv.Itoa(int(a.ZoneId))
		}
		return addr
	}
	return &net.TCPAddr{}
}
