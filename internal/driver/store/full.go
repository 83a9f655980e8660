package store

import (
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const fullPause = 100 * time.Millisecond

// patientFS repeats writes that fail for want of something that may come back.
//
// A failed sync is never repeated: the kernel may have dropped the pages.
type patientFS struct {
	vfs.FS
	stopped <-chan struct{}
	log     *slog.Logger
	onFull  func()
	warned  atomic.Int64 // in Unix seconds
	// waiting counts the writes that are being repeated, and cause is why the latest failed.
	waiting atomic.Int32
	cause   atomic.Pointer[error]
}

// isShortage reports whether an operation lacked space, inodes, descriptors or a writable file system.
func isShortage(err error) bool {
	var errno syscall.Errno
	return errors.As(err, &errno) && slices.Contains([]syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE, syscall.EROFS}, errno)
}

func (p *patientFS) retry(try func() error) error {
	err := try()
	if !isShortage(err) {
		return err
	}
	p.cause.Store(new(err))
	p.waiting.Add(1)
	defer p.waiting.Add(-1)
	for ; isShortage(err); err = try() {
		p.onFull()
		if now := time.Now().Unix(); now-p.warned.Load() >= 10 {
			p.warned.Store(now)
			p.log.Warn("the disk takes no writes; waiting", "error", err)
		}
		if !pause(p.stopped, fullPause) {
			break
		}
	}
	return err
}

// waitsFor returns why some write is being repeated, or nil if none is.
func (p *patientFS) waitsFor() error {
	if p.waiting.Load() == 0 {
		return nil
	}
	return *p.cause.Load()
}

func (p *patientFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return p.open(func() (vfs.File, error) { return p.FS.Create(name, category) })
}

func (p *patientFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return p.open(func() (vfs.File, error) { return p.FS.OpenReadWrite(name, category, options...) })
}

func (p *patientFS) OpenDir(name string) (vfs.File, error) {
	return p.open(func() (vfs.File, error) { return p.FS.OpenDir(name) })
}

func (p *patientFS) open(open func() (vfs.File, error)) (f vfs.File, err error) {
	if err := p.retry(func() error { f, err = open(); return err }); err != nil {
		return nil, err
	}
	return &patientFile{f, p}, nil
}

func (p *patientFS) Rename(from, to string) error {
	return p.retry(func() error { return p.FS.Rename(from, to) })
}

func (p *patientFS) Remove(name string) error {
	return p.retry(func() error { return p.FS.Remove(name) })
}

func (p *patientFS) Unwrap() vfs.FS { return p.FS }

type patientFile struct {
	vfs.File
	fs *patientFS
}

func (f *patientFile) Write(b []byte) (written int, err error) {
	err = f.fs.retry(func() error {
		n, err := f.File.Write(b[written:])
		written += n
		return err
	})
	return written, err
}

func (f *patientFile) WriteAt(b []byte, offset int64) (written int, err error) {
	err = f.fs.retry(func() error { written, err = f.File.WriteAt(b, offset); return err })
	return written, err
}
