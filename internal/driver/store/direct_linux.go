package store

import (
	"os"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/spotkv/spotkv/internal/driver/poller"
)

// directWriter has the kernel write and sync in the background, and hears of
// the end through the process's poller. A thread that blocks in those calls sets off some
// ten others' wake-ups in Go's scheduler, which cost more than the write.
type directWriter struct {
	kernel
	// These are fields so that they stay put while the kernel has them.
	request aioRequest
	result  aioResult
}

// kernel is the system calls, which the crash tests play on a disk in memory.
type kernel interface {
	// takes asks for direct I/O, and reports whether the file has it.
	takes(vfs.File) bool
	// submit starts a request to write blocks to a file, or declines to.
	submit(r *aioRequest, f vfs.File, blocks []byte) (started bool)
	await(*aioResult) error
	close()
}

// aioRequest and aioResult are Linux's iocb and io_event, on little-endian processors.
type aioRequest struct {
	_                    uint64
	_, writeFlags        uint32
	opcode, _            uint16
	fd                   uint32
	buffer, size, offset uint64
	reserved             uint64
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

// write makes blocks durable in a file with direct I/O. It declines a write that
// would have to wait for a lock or for space, which is then for a thread to do.
func (w *directWriter) write(f vfs.File, blocks []byte, offset int64) (done bool, err error) {
	w.request = aioRequest{writeFlags: unix.RWF_DSYNC | unix.RWF_NOWAIT, opcode: aioWrite, size: uint64(len(blocks)), offset: uint64(offset)}
	if !w.submit(&w.request, f, blocks) {
		return false, nil
	}
	if err := w.await(&w.result); err != nil {
		return false, err
	}
	if errno := unix.Errno(-w.result.written); w.result.written < 0 && errno != unix.EAGAIN && errno != unix.EOPNOTSUPP && !isShortage(errno) {
		return false, os.NewSyscallError("write and sync", errno)
	}
	return w.result.written == int64(len(blocks)), nil
}

// linuxAIO has one request under way at a time.
type linuxAIO struct {
	context  uintptr
	events   *poller.Watch
	eventFD  uint32
	requests [3]*aioRequest
}

// newDirectWriter returns nil where the kernel has no asynchronous writes to
// spare, or would not sync them.
func newDirectWriter() *directWriter {
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil
	}
	k := &linuxAIO{eventFD: uint32(fd)}
	if k.events, err = poller.WatchInput(fd); err != nil {
		_ = unix.Close(fd)
		return nil
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&k.context)), 0); errno != 0 {
		k.close()
		return nil
	}
	// A kernel that ignores the flags, as gVisor does, would skip the sync and report success.
	if _, errno := k.start(&aioRequest{writeFlags: noSuchFlag, opcode: aioWrite, fd: uint32(fd)}); errno != unix.EOPNOTSUPP {
		k.close()
		return nil
	}
	return &directWriter{kernel: k}
}

// refused is a request at which io_submit stops.
var refused = aioRequest{reserved: 1}

// start offers three requests for the sake of one. With more than two, Linux holds back their blocks until the
// end of the call. Otherwise a quick disk may have written them by then, which makes the call itself do the
// sync, and a node on one processor would stand still for that long.
func (k *linuxAIO) start(r *aioRequest) (started bool, errno unix.Errno) {
	k.requests = [...]*aioRequest{r, &refused, &refused}
	n, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, k.context, uintptr(len(k.requests)), uintptr(unsafe.Pointer(&k.requests)))
	return n == 1, errno
}

func (*linuxAIO) takes(f vfs.File) bool {
	// The kernel starts no write in the background over pages that it has cached.
	_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
	return bypassCache(f, true) == nil
}

// bypassCache turns direct I/O on or off. Not every file system has it.
func bypassCache(f vfs.File, on bool) error {
	flags := 0
	if on {
		flags = unix.O_DIRECT
	}
	_, err := unix.FcntlInt(f.Fd(), unix.F_SETFL, flags)
	return err
}

func (k *linuxAIO) submit(r *aioRequest, f vfs.File, blocks []byte) bool {
	r.fd, r.buffer, r.flags, r.eventFD = uint32(f.Fd()), uint64(uintptr(unsafe.Pointer(&blocks[0]))), aioSignalEvent, k.eventFD
	started, _ := k.start(r)
	return started
}

func (k *linuxAIO) await(result *aioResult) error {
	for noWait := (unix.Timespec{}); ; {
		<-k.events.Readable
		if n, _, _ := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, k.context, 0, 1, uintptr(unsafe.Pointer(result)), uintptr(unsafe.Pointer(&noWait)), 0); n == 1 {
			return nil
		}
	}
}

func (k *linuxAIO) close() {
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, k.context, 0, 0)
	k.events.Close()
	_ = unix.Close(int(k.eventFD))
}
