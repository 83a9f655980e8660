package provider

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/spotkv/spotkv/internal/lab/precise"
)

// A slow disk needs neither root nor the node's help: a seccomp filter, which the
// node inherits, has the kernel hold its disk calls until the provider lets each
// go on. That costs two context switches a call, so only chosen nodes have one.

var diskCalls = []uint32{
	unix.SYS_PREAD64, unix.SYS_PREADV, unix.SYS_PREADV2, unix.SYS_SENDFILE,
	unix.SYS_FSYNC, unix.SYS_FDATASYNC, unix.SYS_IO_SUBMIT,
}

// heldCall and heldCallAnswer are Linux's seccomp_notif and seccomp_notif_resp.
type heldCall struct {
	id     uint64
	_, _   uint32
	number uint32
	_      [60]byte
}

type heldCallAnswer struct {
	id    uint64
	_     int64
	errno int32
	flags uint32
}

// intercept puts the calling thread, and all that it starts, on the disk until ended is closed.
func (d *slowDisk) intercept(ended <-chan struct{}) error {
	filter := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}} // load the call's number
	for i, number := range diskCalls {
		filter = append(filter, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: number, Jt: uint8(len(diskCalls) - i)})
	}
	filter = append(filter, unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW}, unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF})
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("give up privileges for a slow disk: %w", err)
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return fmt.Errorf("a slow disk needs seccomp's user notifications, from Linux 5.5: %w", errno)
	}
	go d.serve(listener, ended)
	return nil
}

func (d *slowDisk) serve(listener uintptr, ended <-chan struct{}) {
	const checkMillis = 100
	// Calls end in the order in which they came, since admit's times never fall while a slowness lasts.
	type waiting struct {
		until  time.Time
		answer heldCallAnswer
	}
	answer := func(a heldCallAnswer) {
		// This fails only if a signal took the caller out of its call, which it then makes again.
		_, _, _ = unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&a)))
	}
	queue := make(chan waiting, 1024)
	defer close(queue)
	go func() {
		defer unix.Close(int(listener))
		for w := range queue {
			precise.SleepUntil(w.until)
			answer(w.answer)
		}
	}()
	for {
		select {
		case <-ended:
			return
		default:
		}
		ready := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, _ = unix.Poll(ready, checkMillis); ready[0].Revents&unix.POLLIN == 0 {
			continue
		}
		var call heldCall
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&call))); errno != 0 {
			continue
		}
		now, proceed := time.Now(), heldCallAnswer{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
		switch {
		case !d.holds(now):
			answer(proceed)
		case call.number == unix.SYS_IO_SUBMIT:
			// No real disk holds the thread that submits. Told to try later, the node writes and syncs on another.
			answer(heldCallAnswer{id: call.id, errno: -int32(unix.EAGAIN)})
		default:
			queue <- waiting{d.admit(now), proceed}
		}
	}
}
