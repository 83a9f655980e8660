package transport

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// directIO asks the kernel about a socket, and sets its options. What it does often it does without
// telling Go's scheduler, which in a mostly idle process wakes a monitor thread for each system call.
type directIO struct{ raw syscall.RawConn }

func newDirectIO(socket syscall.Conn) *directIO {
	raw, _ := socket.SyscallConn() // fails only on a nil connection
	return &directIO{raw}
}

// retransmitting reports whether sent bytes have timed out, and nothing has been acknowledged since.
func (d *directIO) retransmitting() bool {
	info, ok := d.info()
	return ok && info.Retransmits > 0
}

func (d *directIO) tally() (tally, bool) {
	info, ok := d.info()
	return tallyOf(&info), ok
}

func tallyOf(info *unix.TCPInfo) tally {
	return tally{info.Data_segs_out, info.Total_retrans - info.Dsack_dups, info.Rcv_ooopack}
}

func (d *directIO) path() (path, bool) {
	info, ok := d.info()
	return path{
		trip:      time.Duration(info.Rtt) * time.Microsecond,
		leastTrip: time.Duration(info.Min_rtt) * time.Microsecond,
		packets:   tallyOf(&info),
	}, ok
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
