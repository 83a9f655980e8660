package server

import "syscall"

// inMemory reports whether a directory is on a file system that a reboot empties.
func inMemory(dir string) bool {
	const tmpfs, ramfs = 0x01021994, 0x858458f6
	var info syscall.Statfs_t
	return syscall.Statfs(dir, &info) == nil && (uint32(info.Type) == tmpfs || uint32(info.Type) == ramfs)
}
