package store

import (
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/driver/table"
)

// The scrub reads every table over and over. Without it a bad block in cold rows would
// show only when the shard is copied, which is when it is short of good replicas.

const (
	// A pass takes scrubTime, which leaves some of a day for giving way to other work. A smaller node keeps to leastScrubRate, in bytes a second.
	scrubTime      = 20 * time.Hour
	leastScrubRate = 1 << 20
	// defaultScrubRest lies between two passes, so that a small node is mostly idle.
	defaultScrubRest = 30 * time.Second
)

func (s *Store) scrub() {
	for pause(s.stopped, s.options.scrubRest) {
		s.catalog.mu.Lock()
		// A map's order is random, so a node that often restarts does not always begin with the same shards.
		shards := slices.Collect(maps.Keys(s.catalog.shards))
		s.catalog.mu.Unlock()
		for _, shard := range shards {
			s.scrubShard(shard)
		}
		s.counters.scrubPasses.Add(1)
	}
}

// scrubShard skips the tables that a merge replaces meanwhile, since that reads them too.
func (s *Store) scrubShard(shard cluster.ShardID) {
	s.catalog.mu.Lock()
	v := s.catalog.shards[shard]
	s.catalog.mu.Unlock()
	if v == nil {
		return
	}
	s.verify(v, func(f *file) io.ReaderAt { return scrubReader{f} })
}

// Verify implements disk.Mender. It is not paced, since a shard is down until it ends.
func (s *Store) Verify(span rows.Span, done func()) {
	v := s.Snapshot(span).(*Snapshot).version
	s.workers.Go(func() {
		if v != nil {
			s.verify(v, func(f *file) io.ReaderAt { return f })
			v.release()
		}
		s.post(done)
	})
}

func (s *Store) verify(v *version, reader func(*file) io.ReaderAt) {
	for _, t := range v.tables {
		if v.damaged.Load() || s.stopping() {
			return
		}
		if err := t.Verify(reader(fileOf(t)), t.Offset); err != nil && !errors.Is(err, errAbandoned) && !v.avoidsHoles(t) {
			_ = s.failRead(v, err)
		}
	}
}

// avoidsHoles reports whether a table that has failed its check is shared with another half, and only that one's rows are unreadable.
func (v *version) avoidsHoles(t *table.Table) bool {
	if !v.clipped || !fileOf(t).retainIfUsed() {
		return false
	}
	defer fileOf(t).release()
	return len(table.Stack{t}.Holes([]rows.Span{v.span}, func(int) bool { return true })) == 0
}

// scrubPause is the time for reading some bytes, on a node whose tables have so many in all.
func scrubPause(bytes int, all int64) time.Duration {
	rate := max(float64(all)/scrubTime.Seconds(), leastScrubRate)
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}

// scrubReader reads a file slowly. It holds the file only during each read, so
// that space which is freed never waits for the scrub.
type scrubReader struct{ file *file }

func (r scrubReader) ReadAt(b []byte, offset int64) (int, error) {
	s := r.file.store
	s.options.PaceScrub(s.ctx, len(b))
	if !pause(s.stopped, scrubPause(len(b), s.counters.tables.Load())) || !r.file.retainIfUsed() {
		return 0, errAbandoned
	}
	defer r.file.release()
	n, err := r.file.ReadAt(b, offset)
	s.counters.scrubbed.Add(int64(n))
	return n, err
}

// retainIfUsed adds a reference, unless the last has gone and the file with it.
func (f *file) retainIfUsed() bool {
	for refs := f.refs.Load(); refs > 0; refs = f.refs.Load() {
		if f.refs.CompareAndSwap(refs, refs+1) {
			return true
		}
	}
	return false
}
