package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/driver/table"
	"github.com/spotkv/spotkv/internal/driver/threads"
)

const (
	// batchBytes is how much of small merges shares a file and a commit.
	batchBytes = 16 << 20
	// paceBytes is how much a merge writes between two calls of Options.Pace.
	paceBytes = 256 << 10
)

// errAbandoned ends a merge or a scrub whose tables are gone or damaged, or whose store is closing.
var errAbandoned = errors.New("the work is no longer wanted")

// compactor is one of the workers that merge tables.
type compactor struct {
	wake chan struct{}
	// urgency is that of the most urgent merge that waits for it.
	urgency atomicFloat
}

// survey finds the merges that are due. The catalog must be locked.
func (s *Store) survey() survey {
	// A damaged replica's tables cannot be merged, and their depth must not slow the other shards.
	sound := slices.DeleteFunc(slices.Collect(maps.Values(s.catalog.shards)), func(v *version) bool { return !v.wanted() })
	found := surveyor{busy: s.busy, free: s.Free(), merging: s.merging.Load(), full: s.full.Load(), now: time.Now()}.survey(sound)
	if len(found.merges[0])+len(found.merges[1])+len(s.busy) == 0 {
		found.depth = min(found.depth, stallDepth-1) // no merge fits, and only a checkpoint can free the log or bring deletions
	}
	s.depth.Store(int32(found.depth))
	s.counters.garbage.Store(found.garbage)
	s.counters.tables.Store(found.rows + found.garbage)
	s.reserve.minor.Store(found.rows >= rowsPerReserve*reserveBytes)
	for i, merges := range found.merges {
		urgency := 0.0
		for _, m := range merges {
			urgency = max(urgency, m.urgency)
		}
		s.compactors[i].urgency.Store(urgency)
	}
	return found
}

// chooseFilters shares the cache out anew. The catalog must be locked.
func (s *Store) chooseFilters() {
	var indexes int64
	var large []*table.Table
	for _, v := range s.catalog.shards {
		indexes += v.measure().indexBytes
		large = append(large, v.measure().large...)
	}
	s.cache.ChooseFilters(indexes, large)
}

// review wakes the compactors that have work. The catalog must be locked.
func (s *Store) review() {
	for i, merges := range s.survey().merges {
		if len(merges) > 0 {
			signal(s.compactors[i].wake)
		}
	}
}

func (s *Store) compact(worker int) {
	for s.wait(s.compactors[worker].wake) {
		for batch := s.takeMerges(worker); len(batch) > 0; batch = s.takeMerges(worker) {
			// On a full disk a merge had better give its space back than wait for more.
			out := output{store: s, fs: s.dir.fs, tally: &s.merging}
			err := s.runMerges(batch, &s.compactors[worker], &out)
			out.release()
			s.returnMerges(batch)
			s.countBack(out.size(), err == nil)
			if isShortage(err) {
				s.reserve.onFull()
				break // until the next review
			}
			if err != nil {
				s.fail(fmt.Errorf("compact rows: %w", err))
				return
			}
		}
	}
}

// countBack takes a merge's bytes out of merging, once the node's thread has let go of
// the tables that it replaced and those are deleted. Others may fit then.
func (s *Store) countBack(written int64, more bool) {
	s.post(func() {
		s.chores.push(func() {
			s.merging.Add(-written)
			if s.measureFree(); more {
				for i := range s.compactors {
					signal(s.compactors[i].wake)
				}
			}
		})
	})
}

// takeMerges claims a worker's next batch, which has each shard once.
func (s *Store) takeMerges(worker int) (batch []merge) {
	s.catalog.mu.Lock()
	defer s.catalog.mu.Unlock()
	if s.stopping() {
		return nil
	}
	size, taken := int64(0), map[*version]bool{}
	for _, m := range s.survey().merges[worker] {
		if size += m.tables.Size(); len(batch) > 0 && size > min(batchBytes, (s.Free()-s.merging.Load())/2) {
			break
		}
		if taken[m.of] {
			continue
		}
		taken[m.of] = true
		for _, t := range m.tables {
			s.busy[t] = true
		}
		m.of.retain()
		batch = append(batch, m)
	}
	return batch
}

func (s *Store) returnMerges(batch []merge) {
	s.catalog.mu.Lock()
	defer s.catalog.mu.Unlock()
	for _, m := range batch {
		for _, t := range m.tables {
			delete(s.busy, t)
		}
		m.of.release()
	}
}

func (s *Store) runMerges(batch []merge, worker *compactor, out *output) error {
	unpaced := 0
	merged := make([]table.Stack, len(batch))
	for i, m := range batch {
		var err error
		merged[i], err = out.write(m.size(), func(w *table.Writer) error {
			whole := m.whole()
			writeErr, readErr := m.tables.Within([]rows.Span{m.of.span}, func(key, value []byte) error {
				if value == nil && whole {
					return nil
				}
				if unpaced += len(key) + len(value); unpaced >= paceBytes {
					threads.Need()
					if s.options.Pace(s.ctx, unpaced, max(m.urgency, worker.urgency.Load())); s.stopping() || !m.of.wanted() {
						return errAbandoned
					}
					unpaced = 0
				}
				return w.Add(key, value)
			})
			if readErr != nil {
				_ = s.failRead(m.of, readErr)
				return cmp.Or(s.Err(), errAbandoned)
			}
			return writeErr
		})
		if s.counters.compacted.Add(merged[i].Size()); s.stopping() {
			return nil
		} else if err != nil && !errors.Is(err, errAbandoned) {
			return err
		}
	}
	if err := out.finish(); err != nil {
		return err
	}
	return s.commit(true, func(c *change) {
		for i, m := range batch {
			if m.of.wanted() {
				// Only this merge could have taken its tables away.
				next := *s.catalog.shards[m.of.shard]
				at := slices.Index(next.tables, m.tables[0])
				next.tables = slices.Concat(next.tables[:at], merged[i], next.tables[at+len(m.tables):])
				if c.shards[next.shard] = &next; m.whole() {
					next.skipped.Store(0)
				}
				if len(m.tables) == len(m.of.tables) {
					next.clipped = !bytes.Equal(next.span.Hi, m.of.span.Hi) // it may have split meanwhile
				}
			}
		}
	}, func() {})
}
