package store

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// view reads the rows as they were at its first use since the last release. It
// keeps its iterators, which saves opening one for each read. Unlike
// Pebble's snapshots, an iterator also keeps rows that are excised later.
type view struct {
	db   *pebble.DB
	fail func(error)
	err  error
	// points serves Get. Scans use clones of it, since a visit may read too.
	points *pebble.Iterator
	idle   []*pebble.Iterator
}

func (v *view) ok(err error) bool {
	if err != nil && v.err == nil {
		v.err = fmt.Errorf("read rows: %w", damage(err))
		v.fail(v.err)
	}
	return err == nil
}

func (v *view) open() bool {
	if v.points == nil && v.err == nil {
		var err error
		v.points, err = v.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
		v.ok(err)
	}
	return v.err == nil
}

func (v *view) clone() *pebble.Iterator {
	if !v.open() {
		return nil
	}
	it, err := v.points.Clone(pebble.CloneOptions{})
	v.ok(err)
	return it
}

func (v *view) Get(key []byte) ([]byte, bool) {
	if !v.open() {
		return nil, false
	}
	if !v.points.SeekPrefixGE(key) {
		v.ok(v.points.Error())
		return nil, false
	}
	value, err := v.points.ValueAndErr()
	if !v.ok(err) {
		return nil, false
	}
	return append([]byte{}, value...), true
}

func (v *view) Scan(span rows.Span, visit func(key, value []byte) bool) {
	if v.err != nil || string(span.Lo) >= string(span.Hi) {
		return
	}
	var it *pebble.Iterator
	if n := len(v.idle); n > 0 {
		it, v.idle = v.idle[n-1], v.idle[:n-1]
	} else if it = v.clone(); it == nil {
		return
	}
	it.SetBounds(span.Lo, span.Hi)
	for more := it.SeekGE(span.Lo); more; more = it.Next() {
		value, err := it.ValueAndErr()
		if value == nil {
			value = []byte{} // nil would read as a deletion
		}
		if !v.ok(err) || !visit(it.Key(), value) {
			break
		}
	}
	v.ok(it.Error())
	v.idle = append(v.idle, it)
}

func (v *view) release() {
	if v.points == nil {
		return
	}
	for _, it := range v.idle {
		v.ok(it.Close())
	}
	v.ok(v.points.Close())
	v.points, v.idle = nil, v.idle[:0]
}

// Close implements disk.Snapshot.
func (v *view) Close() error {
	v.release()
	return v.err
}

// renewView has the next read see the latest rows. Closing an iterator takes
// Pebble's main lock, which an excision holds while it reads the disk.
func (s *Store) renewView() {
	if old := s.view; old.points != nil {
		s.view.points, s.view.idle = nil, nil
		s.chores.push(old.release)
	}
}

// Get implements rows.Reader.
func (s *Store) Get(key []byte) ([]byte, bool) { return s.view.Get(key) }

// Scan implements rows.Reader.
func (s *Store) Scan(span rows.Span, visit func(key, value []byte) bool) { s.view.Scan(span, visit) }

// Snapshot implements disk.Disk.
func (s *Store) Snapshot(rows.Span) disk.Snapshot {
	points := s.view.clone()
	return &view{fail: s.fail, points: points, err: s.Err()}
}
