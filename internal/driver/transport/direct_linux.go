package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// directIO reads and writes a non-blocking socket without telling Go's
// scheduler, which in a mostly idle process wakes a monitor thread for each
// system call. It allows one reader and one writer at a time.
type directIO struct {
	raw     syscall.RawConn
	in, out transfer
}

// transfer is one system call's arguments and results, kept to save allocations.
type transfer struct {
	buf   []byte
	n     uintptr
	errno syscall.Errno
	step  func(fd uintptr) (done bool)
}

func (t *transfer) call(trap, fd uintptr) {
	for t.errno = syscall.EINTR; t.errno == syscall.EINTR; {
		t.n, _, t.errno = syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(t.buf))), uintptr(len(t.buf)))
	}
}

func newDirectIO(tcp *net.TCPConn) *directIO {
	d := &directIO{}
	d.raw, _ = tcp.SyscallConn() // fails only on a nil connection
	d.in.step = func(fd uintptr) bool {
		d.in.call(syscall.SYS_READ, fd)
		return d.in.errno != syscall.EAGAIN
	}
	d.out.step = func(fd uintptr) bool {
		d.out.call(syscall.SYS_WRITE, fd)
		return true
	}
	return d
}

func (d *directIO) read(b []byte) (int, error) {
	d.in.buf = b
	err := d.raw.Read(d.in.step)
	d.in.buf = nil
	switch {
	case err != nil:
		return 0, err
	case d.in.errno != 0:
		return 0, os.NewSyscallError("read", d.in.errno)
	case d.in.n == 0 && len(b) > 0:
		return 0, io.EOF
	}
	return int(d.in.n), nil
}

// tryRead returns how much the kernel had. Any end or error is left for the next read to find.
func (d *directIO) tryRead(b []byte) int {
	d.in.buf, d.in.errno = b, syscall.EAGAIN
	_ = d.raw.Control(func(fd uintptr) { d.in.call(syscall.SYS_READ, fd) })
	if d.in.buf = nil; d.in.errno != 0 {
		return 0
	}
	return int(d.in.n)
}

// retransmitting reports whether sent bytes have timed out, and nothing has been acknowledged since.
func (d *directIO) retransmitting() bool {
	info, ok := d.info()
	return ok && info.Retransmits > 0
}

func (d *directIO) tally() (tally, bool) {
	info, ok := d.info()
	return tally{info.Data_segs_out, info.Total_retrans - info.Dsack_dups, info.Rcv_ooopack}, ok
}

// infoCall is the result of asking for TCP_INFO, kept to save allocations.
type infoCall struct {
	info unix.TCPInfo
	ok   bool
	step func(fd uintptr)
}

var infoCalls = sync.Pool{New: func() any {
	c := &infoCall{}
	c.step = func(fd uintptr) {
		size := uint32(unix.SizeofTCPInfo)
		_, _, errno := syscall.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&c.info)), uintptr(unsafe.Pointer(&size)), 0)
		c.ok = errno == 0
	}
	return c
}}

// info fails on a closed socket.
func (d *directIO) info() (info unix.TCPInfo, ok bool) {
	c := infoCalls.Get().(*infoCall)
	defer infoCalls.Put(c)
	err := d.raw.Control(c.step)
	return c.info, err == nil && c.ok
}

// tryWrite returns how much the kernel took without waiting.
func (d *directIO) tryWrite(b []byte) (int, error) {
	d.out.buf = b
	err := d.raw.Write(d.out.step)
	d.out.buf = nil
	switch {
	case err != nil || d.out.errno == syscall.EAGAIN:
		return 0, err
	case d.out.errno != 0:
		return 0, os.NewSyscallError("write", d.out.errno)
	}
	return int(d.out.n), nil
}

func (d *directIO) tuneForFrames() error {
	return errors.Join(d.setOption("TCP_USER_TIMEOUT", unix.TCP_USER_TIMEOUT, int(stuckTimeout.Milliseconds())), d.limitUnsent(unsentBytes))
}

func (d *directIO) limitUnsent(bytes int) error {
	return d.setOption("TCP_NOTSENT_LOWAT", unix.TCP_NOTSENT_LOWAT, bytes)
}

func (d *directIO) setOption(name string, option, value int) error {
	var refusal error
	err := d.raw.Control(func(fd uintptr) { refusal = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, option, value) })
	return errors.Join(err, os.NewSyscallError("set "+name, refusal))
}

func setSegmentSize(fd uintptr, bytes int) error {
	const most = 1<<15 - 1 // that the kernel takes
	return unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, min(bytes, most))
}
