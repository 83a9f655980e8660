package store

import (
	"os"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// directWriter has the kernel write and sync in the background, and hears of
// the end through Go's poller. A thread that blocks in those calls sets off some
// ten others' wake-ups in Go's scheduler, which cost more than the write.
type directWriter struct {
	context uintptr
	events  *os.File
	poller  syscall.RawConn
	// These are fields so that they stay put while the kernel has them.
	request  aioRequest
	requests [1]*aioRequest
	result   aioResult
	collect  func(uintptr) bool
}

// aioRequest and aioResult are Linux's iocb and io_event, on little-endian processors.
type aioRequest struct {
	_                    uint64
	_, writeFlags        uint32
	opcode, _            uint16
	fd                   uint32
	buffer, size, offset uint64
	_                    uint64
	flags, eventFD       uint32
}

type aioResult struct {
	_, _       uint64
	written, _ int64
}

const (
	aioWrite       = 1
	aioSignalEvent = 1
	// noSuchFlag is a flag for writes that Linux does not define.
	noSuchFlag = 1 << 31
)

// newDirectWriter returns nil where the kernel has no asynchronous writes to
// spare, or would not sync them.
func newDirectWriter() *directWriter {
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil
	}
	w := &directWriter{events: os.NewFile(uintptr(fd), "log events")}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&w.context)), 0); errno != 0 {
		_ = w.events.Close()
		return nil
	}
	w.requests[0] = &w.request
	// A kernel that ignores the flags, as gVisor does, would skip the sync and report success.
	w.request = aioRequest{writeFlags: noSuchFlag, opcode: aioWrite, fd: uint32(fd)}
	if _, errno := w.submit(); errno != unix.EOPNOTSUPP {
		w.close()
		return nil
	}
	w.request = aioRequest{writeFlags: unix.RWF_DSYNC | unix.RWF_NOWAIT, opcode: aioWrite, flags: aioSignalEvent, eventFD: uint32(fd)}
	w.poller, _ = w.events.SyscallConn() // fails only on a nil file
	w.collect = func(uintptr) bool {
		var noWait unix.Timespec
		n, _, _ := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, w.context, 0, 1, uintptr(unsafe.Pointer(&w.result)), uintptr(unsafe.Pointer(&noWait)), 0)
		return n == 1
	}
	return w
}

func (w *directWriter) submit() (started bool, errno unix.Errno) {
	n, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, w.context, 1, uintptr(unsafe.Pointer(&w.requests)))
	return n == 1, errno
}

// bypassCache asks for direct I/O, and reports whether the file has it.
func bypassCache(f vfs.File) bool {
	// The kernel starts no write in the background over pages that it has cached.
	_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
	_, err := unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return err == nil
}

// write makes blocks durable in a file with direct I/O. It declines a write that
// would have to wait for a lock or for space, which is then for a thread to do.
func (w *directWriter) write(f vfs.File, blocks []byte, offset int64) (done bool, err error) {
	r := &w.request
	r.fd, r.buffer, r.size, r.offset = uint32(f.Fd()), uint64(uintptr(unsafe.Pointer(&blocks[0]))), uint64(len(blocks)), uint64(offset)
	if started, _ := w.submit(); !started {
		return false, nil
	}
	if err := w.poller.Read(w.collect); err != nil {
		return false, err
	}
	if errno := unix.Errno(-w.result.written); w.result.written < 0 && errno != unix.EAGAIN && errno != unix.EOPNOTSUPP && !isFull(errno) {
		return false, os.NewSyscallError("write and sync", errno)
	}
	return w.result.written == int64(len(blocks)), nil
}

func (w *directWriter) close() {
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, w.context, 0, 0)
	_ = w.events.Close()
}
