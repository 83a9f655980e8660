package store

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// birthOf returns what a file keeps for life, and no copy of it has: its time of birth, or its inode where the file system keeps no such time.
func birthOf(path string) string {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat)
	if err != nil || stat.Mask&unix.STATX_BTIME == 0 || stat.Btime.Sec == 0 {
		return inodeAt(path)
	}
	return fmt.Sprintf("born %d.%09d", stat.Btime.Sec, stat.Btime.Nsec)
}
