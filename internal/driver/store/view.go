package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sort"
	"syscall"

	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/driver/table"
)

// view is the version of each shard that the node's thread sees, in the order of their rows.
type view struct{ versions []*version }

// find returns the version that has a row. Until a checkpoint has stored a split, that is the parent's for both halves.
func (w *view) find(row []byte) (at int, found bool) {
	at = sort.Search(len(w.versions), func(i int) bool { return bytes.Compare(row, w.versions[i].span.Hi) < 0 })
	return at, at < len(w.versions) && w.versions[at].span.Contains(row)
}

// show takes in a change. Most replace shards' versions one for one, which takes no visit to the others.
func (w *view) show(next *change) {
	places := make(map[int]*version, len(next.shards))
	for shard, v := range next.shards {
		if v == nil {
			break
		}
		at, found := w.find(v.span.Lo)
		if !found || w.versions[at].shard != shard || !bytes.Equal(w.versions[at].span.Lo, v.span.Lo) {
			break
		}
		places[at] = v
	}
	if len(places) < len(next.shards) {
		w.rebuild(next)
		return
	}
	for at, v := range places {
		w.versions[at].release()
		w.versions[at] = v
	}
}

func (w *view) rebuild(next *change) {
	w.versions = slices.DeleteFunc(w.versions, func(old *version) bool {
		_, changed := next.shards[old.shard]
		if changed {
			old.release()
		}
		return changed
	})
	for _, v := range next.shards {
		if v != nil {
			w.versions = append(w.versions, v)
		}
	}
	slices.SortFunc(w.versions, func(a, b *version) int { return bytes.Compare(a.span.Lo, b.span.Lo) })
}

// Snapshot implements disk.Disk. It takes no lock and reads nothing.
func (s *Store) Snapshot(span rows.Span) disk.Snapshot {
	snapshot := &Snapshot{store: s, span: span}
	if at, found := s.view.find(span.Lo); found {
		snapshot.version = s.view.versions[at]
		snapshot.tables = snapshot.version.tables
		snapshot.version.retain()
	}
	return snapshot
}

// Snapshot implements disk.Snapshot. A read that fails marks its replica as damaged.
type Snapshot struct {
	store *Store
	span  rows.Span
	// version is nil if the store does not have the shard.
	version *version
	tables  table.Stack
	err     error
	// These are as given to Limit.
	largest int64
	met     func()
}

// Clone implements disk.Snapshot.
func (s *Snapshot) Clone() disk.Snapshot {
	if s.version != nil {
		s.version.retain()
	}
	return &Snapshot{store: s.store, span: s.span, version: s.version, tables: s.tables}
}

// Limit implements disk.Snapshot. A large row has a block to itself.
func (s *Snapshot) Limit(rowBytes int, met func()) { s.largest, s.met = int64(rowBytes), met }

func (s *Snapshot) reader() table.Reader { return table.Reader{Stack: s.tables, Largest: s.largest} }

func (s *Snapshot) note(err error) {
	if errors.Is(err, table.ErrLarge) {
		s.met()
	} else if err != nil && s.err == nil {
		s.err = s.store.failRead(s.version, err)
	}
}

// failRead blames a replica for a failed read, or stops the store if the fault is the system's.
func (s *Store) failRead(v *version, err error) error {
	if errors.Is(err, syscall.EBADMSG) || errors.Is(err, errStructure) {
		err = fmt.Errorf("%w: %w", disk.ErrDamaged, err)
	}
	err = fmt.Errorf("read the rows of shard %d: %w", v.shard, damage(err))
	if !errors.Is(err, disk.ErrDamaged) {
		s.fail(err)
	} else if v.damaged.CompareAndSwap(false, true) {
		s.counters.damaged.Add(1)
		s.options.Log.Error("a replica is damaged; it is mended from the others", "shard", v.shard, "error", err)
	}
	return err
}

// Damaged implements disk.Disk.
func (s *Store) Damaged(span rows.Span) bool {
	if s.counters.damaged.Load() == 0 {
		return false
	}
	at, found := s.view.find(span.Lo)
	return found && s.view.versions[at].damaged.Load()
}

// Get implements rows.Reader.
func (s *Snapshot) Get(key []byte) ([]byte, bool) {
	value, err := s.reader().Get(key)
	s.note(err)
	return value, value != nil
}

// Scan implements rows.Reader.
func (s *Snapshot) Scan(span rows.Span, visit func(key, value []byte) bool) {
	s.note(s.reader().Scan(span, visit))
}

// ScanAll is for rows.ScanAll.
func (s *Snapshot) ScanAll(span rows.Span, visit func(key, value []byte) bool) {
	skipped := 0
	s.note(s.reader().ScanAll(span, func(key, value []byte) bool {
		if value == nil {
			skipped += len(key)
		}
		return visit(key, value)
	}))
	if skipped > 0 {
		s.version.skipped.Add(int64(skipped))
	}
}

// Close implements disk.Snapshot.
func (s *Snapshot) Close() error {
	if s.version != nil {
		s.version.release()
		s.version, s.tables = nil, nil
	}
	return s.err
}

// errStructure is Linux's EUCLEAN. File systems give it, or EBADMSG, for a file that fails their own checks.
const errStructure syscall.Errno = 117
