package store

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// rawInode returns zero on any failure. An ordinary call would wake Go's monitor thread after each write to the log.
// The name of an open file stays in the kernel's cache, so this does not wait for the disk.
func rawInode(path string) uint64 {
	var name [256]byte
	var stat unix.Statx_t
	if copy(name[:], path) == len(name) {
		return 0
	}
	here := unix.AT_FDCWD
	if _, _, errno := unix.RawSyscall6(unix.SYS_STATX, uintptr(here), uintptr(unsafe.Pointer(&name)), 0, unix.STATX_INO, uintptr(unsafe.Pointer(&stat)), 0); errno != 0 {
		return 0
	}
	return stat.Ino
}
