package gateway

import (
	"errors"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// hangups asks the kernel which connections their clients have closed, even those with input unread.
// It is safe for concurrent use.
type hangups struct{ epoll int }

func newHangups() (*hangups, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &hangups{epoll}, err
}

func (h *hangups) close() { unix.Close(h.epoll) }

// watch lasts until forget, or until the connection is closed at this end.
func (h *hangups) watch(conn net.Conn, id int64) error {
	return h.control(conn, unix.EPOLL_CTL_ADD, &unix.EpollEvent{Events: unix.EPOLLRDHUP, Fd: int32(id), Pad: int32(id >> 32)})
}

func (h *hangups) forget(conn net.Conn) {
	_ = h.control(conn, unix.EPOLL_CTL_DEL, nil) // which fails only if it is forgotten already
}

func (h *hangups) control(conn net.Conn, op int, event *unix.EpollEvent) error {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return nil
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var refusal error
	err = raw.Control(func(fd uintptr) { refusal = unix.EpollCtl(h.epoll, op, int(fd), event) })
	return errors.Join(err, refusal)
}

// each visits every closed connection but one. The visitor must forget it.
func (h *hangups) each(except int64, visit func(id int64)) {
	var events [16]unix.EpollEvent
	for n := len(events); n == len(events); {
		// It never blocks, so Go's scheduler need not hear of it: see transport.Direct.
		found, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(h.epoll), uintptr(unsafe.Pointer(&events)), uintptr(len(events)), 0, 0, 0)
		if errno != 0 {
			return // which takes a bad descriptor, since nothing can interrupt it
		}
		n = int(found)
		for _, e := range events[:n] {
			if id := int64(e.Pad)<<32 | int64(uint32(e.Fd)); id != except {
				visit(id)
			}
		}
	}
}
