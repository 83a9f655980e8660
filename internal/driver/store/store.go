// Package store keeps a node's data in real files: one group-committed log,
// and rows in Pebble. docs/storage.md describes the formats.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spotkv/spotkv/internal/base/disk"
)

// Options says how to run a store.
type Options struct {
	// Post runs a function on the node's thread, in order. It must not block.
	Post func(func())
	// Run is Post for a goroutine that has nothing else to do. It may block while the node works.
	Run func(func())
	// CacheBytes bounds the cache of rows.
	CacheBytes int64
	Log        *slog.Logger

	segmentBytes int // for tests
}

// Store implements disk.Disk. Err and Stage may be called from any goroutine,
// and the rest only from the node's thread.
type Store struct {
	dir     *Dir
	fs      vfs.FS // waits out a full disk
	paced   pacedFS
	options Options
	db      *pebble.DB
	tables  sstable.WriterOptions
	log     *logWriter
	view    view
	jobs    queue[*job]
	chores  queue[func()]
	reserve reserve

	stop    context.CancelFunc
	stopped <-chan struct{}
	workers sync.WaitGroup
	// wedged is closed when Pebble gives up. Calls into it may then never return.
	wedged    chan struct{}
	wedgeOnce sync.Once

	err        atomic.Pointer[error]
	free       atomic.Int64
	tableCount atomic.Uint64
}

var _ disk.Disk = (*Store)(nil)

// Open opens the directory's data, creating it if there is none. An error that
// wraps disk.ErrDamaged means that the data should be set aside.
func (d *Dir) Open(options Options) (*Store, disk.Contents, error) {
	options.segmentBytes = cmp.Or(options.segmentBytes, defaultSegmentBytes)
	ctx, stop := context.WithCancel(context.Background())
	s := &Store{dir: d, options: options, stop: stop, stopped: ctx.Done(), wedged: make(chan struct{})}
	s.fs = &patientFS{FS: d.fs, stopped: s.stopped, log: options.Log, onFull: s.reserve.onFull}
	s.reserve.fs, s.reserve.path = d.fs, d.data(stagingName, reserveName)
	s.jobs.wake, s.chores.wake = make(chan struct{}, 1), make(chan struct{}, 1)
	var contents disk.Contents
	if err := s.unlessWedged(func() (err error) { contents, err = s.open(); return err }); err != nil {
		_ = s.Close() // the first error says more
		return nil, disk.Contents{}, err
	}
	s.measureFree()
	s.workers.Go(s.log.run)
	s.workers.Go(s.log.keepSpare)
	s.workers.Go(s.work)
	s.workers.Go(s.tidy)
	s.workers.Go(func() {
		for pause(s.stopped, time.Second) {
			s.measureFree()
		}
	})
	return s, contents, nil
}

func (s *Store) open() (disk.Contents, error) {
	if err := s.dir.prepare(); err != nil {
		return disk.Contents{}, err
	}
	if err := s.openRows(); err != nil {
		return disk.Contents{}, fmt.Errorf("open the rows: %w", damage(err))
	}
	contents, mark, err := s.readOwnRows()
	if err != nil {
		return contents, fmt.Errorf("read the shards' states: %w", err)
	}
	fresh := mark == logMark{}
	if fresh {
		mark = logMark{salt: rand.Uint64(), start: 1}
	}
	s.log = newLogWriter(s, mark.salt)
	found, err := s.log.recover(mark.start)
	if err != nil {
		return contents, fmt.Errorf("read the log: %w", damage(err))
	}
	if !fresh {
		contents.Log, contents.LogDamaged = found.records, found.damaged
	}
	if err := s.log.begin(found, contents.LogDamaged); err != nil {
		return contents, fmt.Errorf("start the log: %w", err)
	}
	if fresh {
		if err := s.commit([]*job{{own: []ownRow{mark.row()}}}); err != nil {
			return contents, fmt.Errorf("mark the start of the log: %w", err)
		}
	}
	return contents, nil
}

// Close stops all work, whether done or not, as a crash would. Every Snapshot
// must have been closed.
func (s *Store) Close() error {
	s.stop()
	return s.unlessWedged(func() error {
		s.workers.Wait()
		if s.log != nil {
			s.log.close()
		}
		if s.db == nil {
			return nil
		}
		s.view.release()
		s.doChores()
		return s.db.Close()
	})
}

func (s *Store) unlessWedged(call func() error) error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	select {
	case err := <-result:
		return err
	case <-s.wedged:
		return s.Err()
	}
}

// Err returns the failure that stopped the store, if any. From then on reads
// may be wrong, so nothing that the node says may leave it.
func (s *Store) Err() error {
	if err := s.err.Load(); err != nil {
		return *err
	}
	return nil
}

func (s *Store) fail(err error) {
	if s.err.CompareAndSwap(nil, &err) {
		s.options.Post(func() {}) // wakes the node's driver
	}
}

// damage marks a failure to read as damage, unless the fault is the system's,
// such as a lack of permission or of file descriptors.
func damage(err error) error {
	var errno syscall.Errno
	if errors.Is(err, disk.ErrDamaged) || (errors.As(err, &errno) && errno != syscall.ENOENT && errno != syscall.EIO) {
		return err
	}
	return fmt.Errorf("%w: %w", disk.ErrDamaged, err)
}

// Free implements disk.Disk.
func (s *Store) Free() int64 { return s.free.Load() }

func (s *Store) measureFree() {
	usage, err := s.fs.GetDiskUsage(s.dir.path)
	if err == nil {
		s.free.Store(int64(min(usage.AvailBytes, math.MaxInt64)))
		s.reserve.refill(usage.AvailBytes)
	}
}

// Append implements disk.Disk.
func (s *Store) Append(records []disk.LogRecord, done func()) { s.log.append(records, done, nil) }

// pause waits for a while, and reports false if stopped first.
func pause(stopped <-chan struct{}, d time.Duration) bool {
	select {
	case <-stopped:
		return false
	case <-time.After(d):
		return true
	}
}

// signal wakes the reader of a channel with room for one.
func signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
