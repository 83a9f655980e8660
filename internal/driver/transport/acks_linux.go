package transport

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// delayAcks has the next acknowledgement wait for data. It fails only on a closed connection.
func (d *directIO) delayAcks() {
	_ = d.raw.Control(func(fd uintptr) {
		var off int32
		_, _, _ = syscall.RawSyscall6(unix.SYS_SETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&off)), unsafe.Sizeof(off), 0)
	})
}
