// Package store keeps a node's data in real files: one group-committed log, a few
// tables of rows for each shard, and a manifest that says which those are.
// docs/formats.md describes the formats.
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

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/driver/table"
)

// Options says how to run a store.
type Options struct {
	// Post runs a function on the node's thread, in order. It must not block.
	Post func(func())
	// CacheBytes bounds the cache of rows and their indexes, which is in Go's heap.
	CacheBytes int64
	// Pace meters compaction, which can wait. Up to two goroutines
	// call it, each for every 256 KiB that it writes, and it blocks until that one may go on or
	// the context ends. Urgency rises from zero with the backlog. Nil means full speed.
	Pace func(ctx context.Context, bytes int, urgency float64)
	// PaceScrub does the same for the scrub, which goes no faster than it needs to in any case.
	PaceScrub func(ctx context.Context, bytes int)
	// Place returns the facts of the volume and the machine, given those of the last start. It may be nil.
	Place func(last Place) (Place, error)
	// LastStart returns when the node that has stored an identity last started. It may be nil.
	LastStart func(identity []byte) time.Time
	Log       *slog.Logger

	// These are for tests.
	segmentBytes   int
	migrationBytes int64
	scrubRest      time.Duration
	rereadFor      time.Duration
	stocks         func(path string) []stock
	newDirect      func() *directWriter
}

// Store implements disk.Disk. Err, Stage and Stats may be called from any goroutine,
// and the rest only from the node's thread.
type Store struct {
	dir     *Dir
	fs      vfs.FS // is patient, once the store is open
	patient *patientFS
	options Options
	// post is Options.Post, once there is a node's thread.
	post func(func())

	seal    cluster.Seal
	log     *logWriter
	catalog catalog
	view    view
	cache   *table.Cache
	// compresses means that the cluster reads table.Compressed.
	compresses atomic.Bool
	// full is as given to SetFull.
	full atomic.Bool
	// openFiles has each *file with a handle as a key.
	openFiles sync.Map
	lastFile  atomic.Uint64

	// These are for fetches that are interrupted: the ends that this store sends, and that it receives.
	unfinished unfinished
	partials   partials

	jobs       queue[*job]
	backlog    backlog
	chores     queue[func()]
	compactors [2]compactor
	// busy has the tables that are being merged. The catalog's lock guards it.
	busy map[*table.Table]bool
	// depth is that of the last survey.
	depth   atomic.Int32
	reserve reserve

	stop    context.CancelFunc
	stopped <-chan struct{}
	ctx     context.Context
	workers sync.WaitGroup

	err atomic.Pointer[error]
	// measuring keeps an older figure for free from replacing a newer one.
	measuring sync.Mutex
	free      atomic.Int64
	// merging is what merges have written, until the tables that they replace are deleted.
	merging   atomic.Int64
	resources resources
	counters  counters

	reads, logWrites, tableWrites callTimer
}

var _ disk.Disk = (*Store)(nil)

// Open opens the directory's data, creating it if there is none and migrating it if it
// is old. An error that wraps disk.ErrDamaged means that the data should be set aside.
func (d *Dir) Open(options Options) (*Store, disk.Contents, error) {
	options.segmentBytes = cmp.Or(options.segmentBytes, defaultSegmentBytes)
	options.migrationBytes = cmp.Or(options.migrationBytes, defaultMigrationBytes)
	if options.Pace == nil {
		options.Pace = func(context.Context, int, float64) {}
	}
	if options.PaceScrub == nil {
		options.PaceScrub = func(context.Context, int) {}
	}
	options.scrubRest = cmp.Or(options.scrubRest, defaultScrubRest)
	options.rereadFor = cmp.Or(options.rereadFor, defaultRereadFor)
	if options.stocks == nil {
		options.stocks = systemStocks
	}
	if options.newDirect == nil {
		options.newDirect = newDirectWriter
	}
	ctx, stop := context.WithCancel(context.Background())
	s := &Store{
		dir: d, options: options, post: func(f func()) { f() }, stop: stop, ctx: ctx, stopped: ctx.Done(),
		cache: table.NewCache(options.CacheBytes), busy: map[*table.Table]bool{},
	}
	s.patient = &patientFS{FS: d.fs, stopped: s.stopped, log: options.Log, onFull: s.reserve.onFull}
	s.fs, s.reserve.fs, s.reserve.path = s.patient, d.fs, d.data(reserveName)
	s.jobs.wake, s.chores.wake = make(chan struct{}, 1), make(chan struct{}, 1)
	s.partials.byShard = map[cluster.ShardID]*partial{}
	s.reserve.blocked = make(chan struct{}, 1)
	contents, err := s.open()
	if err != nil {
		s.Close()
		return nil, disk.Contents{}, err
	}
	s.post = options.Post
	s.chooseFilters()
	s.measureFree()
	s.countResources()
	for i := range s.compactors {
		s.compactors[i].wake = make(chan struct{}, 1)
		s.workers.Go(func() { s.compact(i) })
	}
	s.workers.Go(s.log.run)
	s.workers.Go(s.log.keepSpare)
	s.workers.Go(s.work)
	s.workers.Go(s.overtake)
	s.workers.Go(s.tidy)
	s.workers.Go(s.scrub)
	s.workers.Go(s.watchFiles)
	s.workers.Go(func() {
		for pause(s.stopped, time.Second) {
			s.countResources()
			s.expireResumable(time.Now())
			// A commit may be waiting for space, and the figure for that must go on.
			if s.measureFree(); s.catalog.mu.TryLock() {
				s.chooseFilters()
				s.review()
				s.catalog.mu.Unlock()
			}
		}
	})
	return s, contents, nil
}

func (s *Store) open() (contents disk.Contents, err error) {
	var format int
	if err := s.reread(func() (err error) { format, err = s.dir.prepare(); return err }); err != nil {
		return contents, err
	}
	if format == pebbleFormat {
		if err := s.beginMigration(); err != nil {
			return contents, fmt.Errorf("migrate the data: %w", err)
		}
	}
	// Without the reserve there is room to start, however full the disk.
	if err := errors.Join(s.fs.RemoveAll(s.reserve.path), s.dir.layOut()); err != nil {
		return contents, fmt.Errorf("lay out the data: %w", err)
	}
	if pebbleFormat < format && format < Format {
		if err := s.dir.raiseFormat(); err != nil {
			return contents, err
		}
	}
	if err := s.openCatalog(); err != nil {
		return contents, err
	}
	if err := s.finishMigration(); err != nil {
		return contents, fmt.Errorf("migrate the data: %w", err)
	}
	contents = s.catalog.contents()
	contents.Seal = s.seal
	mark := s.catalog.mark
	fresh := mark == logMark{}
	if fresh {
		mark = logMark{Salt: rand.Uint64(), Start: 1}
	}
	s.log = newLogWriter(s, mark.Salt)
	found, err := s.log.recover(mark.Start)
	if err != nil {
		return contents, fmt.Errorf("read the log: %w", err)
	}
	if !fresh {
		contents.Log, contents.LogDamaged = found.records, found.damaged
	}
	if err := s.log.begin(found, contents.LogDamaged); err != nil {
		return contents, fmt.Errorf("start the log: %w", err)
	}
	// Without a replica no checkpoint is due to close a gap, and no start would read what follows it.
	if fresh || (found.damaged && len(contents.States) == 0) {
		mark.Start = s.log.pending.seq - 1
		err = s.commit(false, func(c *change) { c.mark = &mark }, func() {})
	}
	return contents, err
}

// Close stops all work, whether done or not, as a crash would. Every Snapshot
// must have been closed.
func (s *Store) Close() {
	s.stop()
	s.workers.Wait()
	if s.log != nil {
		s.log.close()
	}
	s.catalog.manifest.close()
	s.unfinished.forget(func(*sending) bool { return true })
	s.doChores()
	for f := range s.openFiles.Range {
		_ = f.(*file).handle.Close() // all that counts was synced
	}
}

// wait waits for an event, and reports false if the store stops first.
func (s *Store) wait(event <-chan struct{}) bool {
	select {
	case <-event:
		return true
	case <-s.stopped:
		return false
	}
}

func (s *Store) stopping() bool {
	select {
	case <-s.stopped:
		return true
	default:
		return false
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
	if errors.Is(err, disk.ErrDamaged) || errors.Is(err, errUnreadable) || (errors.As(err, &errno) && errno != syscall.ENOENT && errno != syscall.EIO) {
		return err
	}
	return fmt.Errorf("%w: %w", disk.ErrDamaged, err)
}

// Free implements disk.Disk.
func (s *Store) Free() int64 { return s.free.Load() }

func (s *Store) measureFree() {
	s.measuring.Lock()
	defer s.measuring.Unlock()
	s.reserve.spendIfAsked()
	usage, err := s.fs.GetDiskUsage(s.dir.path)
	if err == nil {
		s.free.Store(int64(min(usage.AvailBytes, math.MaxInt64/2)) + s.merging.Load())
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
