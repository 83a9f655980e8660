package store

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// DelayReads returns a file system on which every read of rows takes longer, as
// on a slow disk with nothing in the page cache.
func DelayReads(fs vfs.FS, delay time.Duration) vfs.FS {
	if delay <= 0 {
		return fs
	}
	return delayedFS{fs, delay}
}

type delayedFS struct {
	vfs.FS
	delay time.Duration
}

func (d delayedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return d.wrap(d.FS.Open(name, options...))
}

func (d delayedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrap(d.FS.Create(name, category))
}

func (d delayedFS) wrap(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return delayedFile{f, d.delay}, nil
}

type delayedFile struct {
	vfs.File
	delay time.Duration
}

func (f delayedFile) ReadAt(b []byte, offset int64) (int, error) {
	// A real read holds its thread, which time.Sleep would not.
	for end := time.Now().Add(f.delay); time.Now().Before(end); {
		timeout := unix.NsecToTimeval(max(time.Until(end), 0).Nanoseconds())
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // a signal only ends it early
	}
	return f.File.ReadAt(b, offset)
}
