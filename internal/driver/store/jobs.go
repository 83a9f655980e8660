package store

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/driver/threads"
)

const (
	maxMergedJobs = 256
	// exciseBytes is the size from which a dropped span is cut out, which frees
	// its space at once. A smaller one gets a tombstone, because excisions cannot
	// share an ingestion, and each cancels the compactions that cross it.
	exciseBytes = 8 << 20
	// dropDelay lets drops share an ingestion. Each batch costs four syncs and a
	// sublevel, so a node that is being emptied would otherwise compact without a break.
	dropDelay = 5 * time.Second
)

// job is one change in the second queue.
type job struct {
	own  []ownRow
	done func()

	// A checkpoint waits until its batch of the log is durable.
	logged   chan struct{}
	logStart uint64
	shards   []disk.ShardChanges

	// An install or drop replaces a span by a table, or by nothing.
	span  *rows.Span
	table *Table
	drop  bool
	// How the span's old rows go, if it has any.
	excise, tombstone bool
}

// Checkpoint implements disk.Disk.
func (s *Store) Checkpoint(carry []disk.LogRecord, shards []disk.ShardChanges, done func()) {
	j := &job{done: done, logged: make(chan struct{}), shards: slices.Clone(shards)}
	j.logStart = s.log.append(carry, nil, j.logged)
	j.own = append(j.own, logMark{s.log.salt, j.logStart}.row())
	for _, c := range shards {
		j.own = append(j.own, ownRow{key: stateKey(c.Shard), value: c.State})
	}
	s.jobs.push(j)
}

// Install implements disk.Disk. The rows come from Stage, or are nil for none.
func (s *Store) Install(shard cluster.ShardID, span rows.Span, state []byte, staged disk.Staged, done func()) {
	j := &job{done: done, span: &span, own: []ownRow{{key: stateKey(shard), value: state}}}
	if staged != nil {
		j.table = staged.(*Table)
	}
	s.jobs.push(j)
}

// Drop implements disk.Disk.
func (s *Store) Drop(shard cluster.ShardID, span rows.Span, done func()) {
	s.reserve.drops.Add(1)
	j := &job{done: done, drop: true, span: &span, own: []ownRow{{key: stateKey(shard), deleted: true}}}
	if done == nil && s.Free() >= reserveBelow {
		s.jobs.pushWithin(j, dropDelay)
	} else {
		s.jobs.push(j)
	}
}

// SaveIdentity implements disk.Disk.
func (s *Store) SaveIdentity(identity []byte, done func()) {
	s.jobs.push(&job{done: done, own: []ownRow{{key: identityKey, value: identity}}})
}

func (s *Store) work() {
	for {
		select {
		case <-s.jobs.wake:
		case <-s.stopped:
			return
		}
		for jobs := s.jobs.takeAll(); len(jobs) > 0; {
			threads.Need()
			group, err := s.nextGroup(jobs)
			if err == nil {
				if !s.await(group[0]) || s.Err() != nil {
					return
				}
				err = s.commit(group)
			}
			if err != nil {
				s.fail(fmt.Errorf("write rows: %w", err))
				return
			}
			s.options.Post(func() {
				s.renewView()
				for _, j := range group {
					if j.drop {
						s.reserve.dropped()
					}
					if j.done != nil {
						j.done()
					}
				}
			})
			jobs = jobs[len(group):]
		}
	}
}

// await holds a checkpoint until its log is durable and level 0 has room. It
// reports false if the store is closing.
func (s *Store) await(j *job) bool {
	if j.logged == nil {
		return pause(s.stopped, 0)
	}
	select {
	case <-j.logged:
	case <-s.stopped:
		return false
	}
	// On a full disk compactions wait for the drops, which wait for this checkpoint.
	for {
		if s.measureDepth() < stallDepth || s.reserve.needed.Load() {
			return true
		}
		if !pause(s.stopped, 10*time.Millisecond) {
			return false
		}
	}
}

// nextGroup returns the leading jobs that one ingestion can carry out: a
// checkpoint alone, or jobs on different spans with at most one excision.
func (s *Store) nextGroup(jobs []*job) ([]*job, error) {
	if jobs[0].logged != nil {
		return jobs[:1], nil
	}
	v := view{db: s.db, fail: s.fail}
	n, excising := 0, false
	for _, j := range jobs[:min(len(jobs), maxMergedJobs)] {
		if j.logged != nil || slices.ContainsFunc(jobs[:n], j.overlaps) {
			break
		}
		if j.span != nil {
			s.chooseRemoval(&v, j)
		}
		if j.excise && excising {
			break
		}
		n, excising = n+1, excising || j.excise
	}
	return jobs[:n], v.Close()
}

func (j *job) overlaps(other *job) bool {
	return j.span != nil && other.span != nil && (j.span.Contains(other.span.Lo) || other.span.Contains(j.span.Lo))
}

func (s *Store) chooseRemoval(v *view, j *job) {
	occupied := false
	v.Scan(*j.span, func(_, _ []byte) bool { occupied = true; return false })
	if !occupied {
		return
	}
	size, err := s.db.EstimateDiskUsage(j.span.Lo, j.span.Hi)
	v.ok(err)
	j.excise = j.table != nil || size >= exciseBytes || s.reserve.needed.Load()
	j.tombstone = !j.excise
}

// commit carries out a group of jobs in one atomic ingestion.
func (s *Store) commit(group []*job) error {
	// The store's own rows get their own table, or it would overlap all others.
	own, changes := s.newTable(s.fs), s.newTable(s.fs)
	if err := writeOwnRows(own, group); err != nil {
		return err
	}
	if err := writeChanges(changes, group[0].shards); err != nil {
		return err
	}
	tables, err := s.spanTables(group)
	if err != nil {
		return err
	}
	var paths []string
	for _, t := range append(tables, own, changes) {
		if err := t.Finish(); err != nil {
			return err
		}
		if t.exists {
			paths = append(paths, t.path)
		}
	}
	if i := slices.IndexFunc(group, func(j *job) bool { return j.excise }); i >= 0 {
		span := pebble.KeyRange{Start: group[i].span.Lo, End: group[i].span.Hi}
		_, err = s.db.IngestAndExcise(context.Background(), paths, nil, nil, span)
	} else {
		err = s.db.Ingest(context.Background(), paths)
	}
	switch {
	case pebble.IsCorruptionError(err):
		return damage(err)
	case err != nil || group[0].logged == nil:
		return err
	}
	return s.log.discard(group[0].logStart)
}

func writeOwnRows(t *Table, group []*job) error {
	latest := map[string]ownRow{}
	for _, j := range group {
		for _, row := range j.own {
			latest[row.key] = row
		}
	}
	for _, key := range slices.Sorted(maps.Keys(latest)) {
		if err := t.change([]byte(key), latest[key].value, latest[key].deleted); err != nil {
			return err
		}
	}
	return nil
}

func writeChanges(t *Table, shards []disk.ShardChanges) (err error) {
	for i := 0; i < len(shards) && err == nil; i++ {
		shards[i].Rows.All(func(c rows.Change) bool {
			err = t.change(c.Key, c.Value, c.Value == nil)
			return err == nil
		})
	}
	return err
}

// spanTables returns the staged tables, and tables of tombstones. Tables that
// are ingested together must not overlap, so tombstones share one only while
// no staged table lies between them.
func (s *Store) spanTables(group []*job) ([]*Table, error) {
	jobs := slices.DeleteFunc(slices.Clone(group), func(j *job) bool { return j.table == nil && !j.tombstone })
	slices.SortFunc(jobs, func(a, b *job) int { return bytes.Compare(a.span.Lo, b.span.Lo) })
	var tables []*Table
	for i, j := range jobs {
		if !j.tombstone {
			tables = append(tables, j.table)
			continue
		}
		if i == 0 || !jobs[i-1].tombstone {
			tables = append(tables, s.newTable(s.fs))
		}
		if err := tables[len(tables)-1].write(func(w *sstable.Writer) error { return w.DeleteRange(j.span.Lo, j.span.Hi) }); err != nil {
			return nil, err
		}
	}
	return tables, nil
}
