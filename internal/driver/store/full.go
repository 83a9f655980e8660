package store

import (
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	fullPause = 100 * time.Millisecond
	// compactionCategory is how Pebble labels the files that compactions write.
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
)

// patientFS repeats writes that fail for want of space. That has to happen
// below Pebble, which cannot go on after a failed write to its manifest.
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
	f, err := p.open(category, func() (vfs.File, error) { return p.FS.Create(name, category) })
	if err == nil && strings.HasPrefix(p.PathBase(name), "MANIFEST-") {
		// Pebble syncs a new manifest's name together with the marker that points
		// to it, so a power loss could keep the marker alone.
		if err := syncDir(p.FS, p.PathDir(name)); err != nil {
			return nil, errors.Join(err, f.Close())
		}
	}
	return f, err
}

func (p *patientFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return p.open(category, func() (vfs.File, error) { return p.FS.OpenReadWrite(name, category, options...) })
}

func (p *patientFS) open(category vfs.DiskWriteCategory, open func() (vfs.File, error)) (f vfs.File, err error) {
	if err := p.retry(func() error { f, err = open(); return err }); err != nil {
		return nil, err
	}
	return &patientFile{f, p, category == compactionCategory}, nil
}

func (p *patientFS) Link(from, to string) error {
	return p.retry(func() error { return p.FS.Link(from, to) })
}

func (p *patientFS) Unwrap() vfs.FS { return p.FS }

type patientFile struct {
	vfs.File
	fs *patientFS
	// expendable marks a compaction's output, which had better give its space back.
	expendable bool
}

func (f *patientFile) Write(b []byte) (written int, err error) {
	write := func() error {
		n, err := f.File.Write(b[written:])
		written += n
		return err
	}
	if !f.expendable {
		err = f.fs.retry(write)
	} else if err = write(); isFull(err) {
		f.fs.onFull()
		pause(f.fs.stopped, fullPause) // Pebble starts it again at once
	}
	return written, err
}

func (f *patientFile) WriteAt(b []byte, offset int64) (written int, err error) {
	err = f.fs.retry(func() error { written, err = f.File.WriteAt(b, offset); return err })
	return written, err
}
