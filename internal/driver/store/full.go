package store

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	fullPause = 100 * time.Millisecond
	// shortageLasts outlasts a lucky write, so that a node at its limit does not flood its cell with news.
	shortageLasts = 2 * time.Second
)

// patientFS repeats writes that fail for want of something that may come back.
//
// A failed sync is never repeated: the kernel may have dropped the pages.
type patientFS struct {
	vfs.FS
	stopped <-chan struct{}
	log     *slog.Logger
	onFull  func()
	warned  atomic.Int64 // in Unix seconds
	latest  atomic.Pointer[failure]
}

type failure struct {
	err error
	at  time.Time
}

// isShortage reports whether an operation lacked space, inodes, descriptors or a writable file system.
func isShortage(err error) bool {
	var errno syscall.Errno
	return errors.As(err, &errno) && slices.Contains([]syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE, syscall.EROFS}, errno)
}

func (p *patientFS) retry(try func() error) error {
	for {
		err := try()
		if !isShortage(err) {
			return err
		}
		// Wrapped, it is logged without the stack trace that vfs adds.
		failure := &failure{fmt.Errorf("a write waits: %w", err), time.Now()}
		p.latest.Store(failure)
		p.onFull()
		if now := failure.at.Unix(); now-p.warned.Load() >= 10 {
			p.warned.Store(now)
			p.log.Warn("the disk takes no writes", "error", failure.err)
		}
		if !pause(p.stopped, fullPause) {
			return err
		}
	}
}

// shortage returns why a write had to wait lately, or nil if none did.
func (p *patientFS) shortage() error {
	if f := p.latest.Load(); f != nil && time.Since(f.at) < shortageLasts {
		return f.err
	}
	return nil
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
