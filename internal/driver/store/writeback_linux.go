package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// writebackFile has a SyncTo that only starts writeback. Pebble's own is a full sync on every file system but ext4.
type writebackFile struct{ vfs.File }

// SyncTo waits for the writeback that it last started, so that dirty pages do not pile up.
func (f writebackFile) SyncTo(length int64) (fullSync bool, err error) {
	err = unix.SyncFileRange(int(f.Fd()), 0, length, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	if errors.Is(err, errors.ErrUnsupported) {
		return false, nil // the sync at the file's end does it all
	}
	return false, err
}
