package store

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const fullPause = 100 * time.Millisecond

// patientFS repeats writes that fail for want of space.
//
// A failed sync is never repeated: the kernel may have dropped the pages.
type patientFS struct {
	vfs.FS
	stopped <-chan struct{}
	log     *slog.Logger
	onFull  func()
	warned  atomic.Int64 // in Unix seconds
}

func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

func (p *patientFS) retry(try func() error) error {
	for {
		err := try()
		if !isFull(err) {
			return err
		}
		p.onFull()
		if now := time.Now().Unix(); now-p.warned.Load() >= 10 {
			p.warned.Store(now)
			p.log.Warn("the disk is full; waiting for space", "error", err)
		}
		if !pause(p.stopped, fullPause) {
			return err
		}
	}
}

func (p *patientFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return p.open(func() (vfs.File, error) { return p.FS.Create(name, category) })
}

func (p *patientFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return p.open(func() (vfs.File, error) { return p.FS.OpenReadWrite(name, category, options...) })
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
