package store

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spotkv/spotkv/internal/driver/threads"
)

const (
	// gentleRate is the bytes a second that a compaction writes while level 0 is
	// shallow. Each sublevel beyond compactDepth doubles it, up to hurriedDepth.
	gentleRate   = 16 << 20
	hurriedDepth = compactDepth + 5
	// From throttledDepth on, new writes are held to mostWriteRate, and to less with
	// each further sublevel. The rate thus settles where compaction keeps up. It falls
	// ever more gently, because the depth swings by many sublevels in each compaction.
	throttledDepth = hurriedDepth + 3
	mostWriteRate  = 128 << 20
	// leastPause keeps the pauses few, since each wakes a thread.
	leastPause = 4 * time.Millisecond
)

// pacedFS spreads compactions out. At full speed one fills the disk's queue, and
// the log's syncs wait behind it.
type pacedFS struct {
	vfs.FS
	store *Store
	// depth is the sublevels of level 0 at the last checkpoint or compaction.
	depth atomic.Int32
}

// compactionTime returns how long a compaction should take to write some bytes.
func compactionTime(bytes int, depth int32) time.Duration {
	if depth >= hurriedDepth {
		return 0
	}
	return time.Duration(bytes) * time.Second / gentleRate >> max(depth-compactDepth, 0)
}

func writeRate(depth int32) int64 {
	if depth < throttledDepth {
		return 0
	}
	return int64(mostWriteRate / math.Pow(1+float64(min(depth, stallDepth)-throttledDepth)/2, 1.6))
}

// WriteRate implements disk.Disk.
func (s *Store) WriteRate() int64 { return writeRate(s.paced.depth.Load()) }

func (s *Store) measureDepth() int32 {
	depth := s.db.Metrics().Levels[0].Sublevels
	s.paced.depth.Store(depth)
	return depth
}

func (p *pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := p.FS.Create(name, category)
	if err != nil || category != compactionCategory {
		return f, err
	}
	return &pacedFile{f, p, time.Now()}, nil
}

func (p *pacedFS) Unwrap() vfs.FS { return p.FS }

type pacedFile struct {
	vfs.File
	fs *pacedFS
	// due is when the bytes so far should have been written.
	due time.Time
}

func (f *pacedFile) Write(b []byte) (int, error) {
	s := f.fs.store
	threads.Need()
	f.due = f.due.Add(compactionTime(len(b), f.fs.depth.Load()))
	if early := time.Until(f.due); early >= leastPause && !s.reserve.needed.Load() {
		pause(s.stopped, early)
	} else if early.Abs() >= leastPause {
		f.due = time.Now() // time that was lost must not come back as a burst
	}
	return f.File.Write(b)
}
