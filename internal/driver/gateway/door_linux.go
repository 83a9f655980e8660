package gateway

import (
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/spotkv/spotkv/internal/driver/poller"
	"github.com/spotkv/spotkv/internal/redis/conn"
)

// awaitArrival returns once there is a connection to accept, or no more will come.
func (p *port) awaitArrival() {
	if raw, err := p.file.SyscallConn(); err == nil {
		_ = raw.Read(func(fd uintptr) bool { // on failure, so will accept
			return p.arrivals.waiting(func() bool { return readable(int(fd)) })
		})
	}
}

// hasArrival reports whether accept would return at once.
func (p *port) hasArrival() (has bool) {
	p.control(func(fd int) { has = readable(fd) })
	return has
}

// control does nothing if the port is closed, or has no file.
func (p *port) control(do func(fd int)) {
	if raw, err := p.file.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { do(int(fd)) })
	}
}

func readable(fd int) bool {
	for {
		if n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0); !errors.Is(err, unix.EINTR) {
			return n != 0
		}
	}
}

// accept returns neither a connection nor an error if the one that was there has gone.
// A plain TCP port bypasses Go's own accepting, which takes ten system calls more.
func (p *port) accept() (newcomer, error) {
	if _, plain := p.Listener.(*net.TCPListener); !plain {
		return acceptFrom(p)
	}
	var accepted poller.Accepted
	err := net.ErrClosed
	p.control(func(fd int) { accepted, err = poller.Accept(fd) })
	switch {
	case errors.Is(err, unix.EAGAIN), errors.Is(err, unix.EINTR), errors.Is(err, unix.ECONNABORTED):
		return nil, nil
	case err != nil:
		return nil, err
	}
	return bareNewcomer{accepted}, nil
}

// bareNewcomer is one that is only a descriptor.
type bareNewcomer struct{ poller.Accepted }

func (n bareNewcomer) abandoned() bool { return closedLongAgo(n.FD) }

func (n bareNewcomer) close() { n.Close() }

func (n bareNewcomer) open() (net.Conn, error) { return n.Open() }

func abandoned(socket net.Conn) (is bool) {
	onSocket(socket, func(fd int) { is = closedLongAgo(fd) })
	return is
}

func closedLongAgo(fd int) bool {
	info, ok := tcpInfo(fd)
	return ok && info.State != unix.BPF_TCP_ESTABLISHED && time.Duration(info.Last_data_recv)*time.Millisecond >= conn.FreshFor
}
