package store

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spotkv/spotkv/internal/threads"
)

const (
	// gentleRate is the bytes a second that a compaction writes while level 0 is
	// shallow. Each sublevel beyond compactDepth doubles it, up to hurriedDepth.
	gentleRate   = 16 << 20
	hurriedDepth = compactDepth + 5
	// leastPause keeps the pauses few, since each wakes a thread.
	leastPause = 4 * time.Millisecond
)

// pacedFS spreads compactions out. At full speed one fills the disk's queue, and
// the log's syncs wait behind it.
type pacedFS struct {
	vfs.FS
	store *Store
	// depth is the sublevels of level 0 at the last checkpoint.
	depth atomic.Int32
}

// compactionTime returns how long a compaction should take to write some bytes.
func compactionTime(bytes int, depth int32) time.Duration {
	if depth >= hurriedDepth {
		return 0
	}
	return time.Duration(bytes) * time.Second / gentleRate >> max(depth-compactDepth, 0)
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
