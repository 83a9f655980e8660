package store

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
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
	f, err := d.FS.Open(name, options...)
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
	time.Sleep(f.delay)
	return f.File.ReadAt(b, offset)
}
