package poller

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Socket is one that has left Go's poller for this one.
type Socket struct {
	*Watch
	// The file keeps the descriptor open while a call uses it. It blocks, or Go would watch it, so every call must ask not to.
	file   *os.File
	raw    syscall.RawConn
	closed atomic.Bool
}

// TakeDatagrams takes over a socket, and closes Go's. It does not ask for room to write, which Linux would report for every datagram.
func TakeDatagrams(udp *net.UDPConn) (*Socket, error) {
	defer udp.Close()
	return take(udp, unix.EPOLLIN)
}

func take(from syscall.Conn, events uint32) (*Socket, error) {
	raw, err := from.SyscallConn()
	if err != nil {
		return nil, err
	}
	var fd int
	if closed := raw.Control(func(old uintptr) { fd, err = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) }); closed != nil || err != nil {
		return nil, errors.Join(closed, os.NewSyscallError("copy a descriptor", err))
	}
	_ = unix.SetNonblock(fd, false) // fails only on a bad descriptor
	return adopt(fd, events)
}

// adopt takes a descriptor that blocks, and closes it on failure.
func adopt(fd int, events uint32) (_ *Socket, err error) {
	s := &Socket{file: os.NewFile(uintptr(fd), "socket")}
	s.raw, _ = s.file.SyscallConn()
	if s.Watch, err = watch(fd, events); err != nil {
		s.file.Close()
		return nil, err
	}
	return s, nil
}

// SyscallConn implements syscall.Conn, but only for Control.
func (s *Socket) SyscallConn() (syscall.RawConn, error) { return s.raw, nil }

// Closed reports whether Close has been called.
func (s *Socket) Closed() bool { return s.closed.Load() }

// Close wakes whoever waits.
func (s *Socket) Close() error {
	if s.closed.Swap(true) {
		return net.ErrClosed
	}
	s.Watch.Close()
	return s.file.Close()
}

// Conn is a TCP connection, and implements net.Conn. A message takes it one read, and a deadline costs nothing until it has to wait.
type Conn struct {
	*Socket
	local, remote net.Addr
	in, out       direction
}

// direction is the reading or the writing of a connection.
type direction struct {
	news     chan struct{}
	deadline atomic.Int64 // by Now, or zero

	mu sync.Mutex
	// spent means that the kernel has had no more input, or no more room, and there was no news since.
	spent bool
	// trap and flags are those of its system call.
	trap, flags uintptr
}

// Take takes over a connection, and closes Go's.
func Take(tcp *net.TCPConn) (*Conn, error) {
	defer tcp.Close()
	s, err := take(tcp, connEvents)
	if err != nil {
		return nil, err
	}
	return newConn(s, tcp.LocalAddr(), tcp.RemoteAddr()), nil
}

const connEvents = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLPRI

func newConn(s *Socket, local, remote net.Addr) *Conn {
	c := &Conn{Socket: s, local: local, remote: remote}
	c.in.init(s.Readable, unix.SYS_RECVFROM, unix.MSG_DONTWAIT)
	c.out.init(s.writable, unix.SYS_SENDTO, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
	return c
}

func (d *direction) init(news chan struct{}, trap, flags uintptr) {
	d.news, d.trap, d.flags = news, trap, flags
}

// try returns how much the kernel has given or taken without waiting. It needs the lock.
func (d *direction) try(c *Conn, b []byte) (int, error) {
	n, errno := uintptr(0), unix.EINTR
	for errno == unix.EINTR && !c.Closed() {
		n, _, errno = unix.RawSyscall6(d.trap, uintptr(c.fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), d.flags, 0, 0)
		// At urgent data, Linux reports an interrupted read as EAGAIN. No event follows for the input behind it.
		if errno == unix.EAGAIN && d == &c.in && c.unusual.Load() && c.isReadable() {
			errno = unix.EINTR
		}
	}
	switch {
	case errno != 0 && errno != unix.EAGAIN && errno != unix.EINTR:
		return 0, errno // the kernel reports it only once, so a close meanwhile must not hide it
	case c.Closed():
		return 0, net.ErrClosed
	case errno == unix.EAGAIN:
		if d.spent = true; d == &c.out { // a socket takes too little at a time to be filled once a tick
			pace.bytes.Add(int64(fullBatch * longestTick / shortestTick))
		}
		return 0, nil
	case n == 0 && len(b) > 0:
		return 0, io.EOF
	}
	pace.bytes.Add(int64(n))
	d.spent = d == &c.in && int(n) < len(b) && !c.unusual.Load()
	return int(n), nil
}

// isReadable asks the kernel whether input or its end is waiting. It needs the lock of the reading direction.
func (c *Conn) isReadable() bool {
	asked := unix.PollFd{Fd: int32(c.fd), Events: unix.POLLIN}
	var noWait unix.Timespec
	_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&asked)), 1, uintptr(unsafe.Pointer(&noWait)), 0, 0, 0)
	return asked.Revents&unix.POLLIN != 0
}

// transfer waits until some of b has gone or come. It needs the lock.
func (d *direction) transfer(c *Conn, b []byte) (n int, err error) {
	for n == 0 && err == nil && len(b) > 0 {
		switch deadline := time.Duration(d.deadline.Load()); {
		case c.Closed():
			err = net.ErrClosed
		case deadline != 0 && deadline <= Now():
			err = os.ErrDeadlineExceeded
		case d.spent:
			d.await(deadline)
		default:
			n, err = d.try(c, b)
		}
	}
	return n, err
}

func (d *direction) await(deadline time.Duration) {
	if deadline != 0 {
		defer time.AfterFunc(deadline-Now(), func() { signal(d.news) }).Stop()
	}
	<-d.news
	d.spent = false
}

func (d *direction) setDeadline(t time.Time) error {
	if t.IsZero() {
		d.deadline.Store(0)
	} else {
		d.deadline.Store(int64(max(t.Sub(started), 1)))
	}
	signal(d.news)
	return nil
}

func (c *Conn) Read(b []byte) (int, error) {
	c.in.mu.Lock()
	defer c.in.mu.Unlock()
	return c.in.transfer(c, b)
}

// TryRead is Read without waiting.
func (c *Conn) TryRead(b []byte) (int, error) {
	c.in.mu.Lock()
	defer c.in.mu.Unlock()
	c.fresh.Store(false)
	n, err := c.in.try(c, b)
	if !c.in.spent || err != nil {
		c.fresh.Store(true)
	}
	return n, err
}

// Notifies says that OnInput works on this system.
const Notifies = true

// OnInput has a function called whenever input or its end may have come, also by Close. It must not block or call this package.
// Meanwhile only TryRead may be used. Nil ends that.
func (c *Conn) OnInput(call func()) {
	if c.fresh.Store(true); call != nil {
		c.onInput.Store(&call)
	} else {
		c.onInput.Store(nil)
		signal(c.Readable)
	}
}

// HasInput is for use with OnInput. It reports whether TryRead may bring anything.
func (c *Conn) HasInput() bool { return c.fresh.Load() }

// Unread returns how much input the kernel holds. It takes no lock, so beside a Close the figure may be anything.
func (c *Conn) Unread() int {
	var n int32
	if !c.Closed() {
		_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, uintptr(c.fd), unix.SIOCINQ, uintptr(unsafe.Pointer(&n)))
	}
	return int(n)
}

// Close waits for the system calls under way, since those use the descriptor by its number.
func (c *Conn) Close() error {
	if c.closed.Swap(true) {
		return net.ErrClosed
	}
	c.Watch.Close()
	c.in.mu.Lock()
	defer c.in.mu.Unlock()
	c.out.mu.Lock()
	defer c.out.mu.Unlock()
	return c.file.Close()
}

func (c *Conn) Write(b []byte) (n int, err error) {
	c.out.mu.Lock()
	defer c.out.mu.Unlock()
	for more := 0; n < len(b) && err == nil; n += more {
		more, err = c.out.transfer(c, b[n:])
	}
	return n, err
}

// TryWrite returns how much the kernel took without waiting.
func (c *Conn) TryWrite(b []byte) (int, error) {
	c.out.mu.Lock()
	defer c.out.mu.Unlock()
	return c.out.try(c, b)
}

// CloseWrite ends the output.
func (c *Conn) CloseWrite() (err error) {
	closed := c.raw.Control(func(fd uintptr) { err = unix.Shutdown(int(fd), unix.SHUT_WR) })
	return errors.Join(closed, err)
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return c.local }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.remote }

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(t time.Time) error {
	return errors.Join(c.in.setDeadline(t), c.out.setDeadline(t))
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(t time.Time) error { return c.in.setDeadline(t) }

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(t time.Time) error { return c.out.setDeadline(t) }
