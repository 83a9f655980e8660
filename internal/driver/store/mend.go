package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/driver/table"
)

// mendUrgency has a mend go at about 80 MiB/s however busy the node is: the shard cannot be copied from here meanwhile.
const mendUrgency = fullUrgency - 1

var _ disk.Mender = (*Store)(nil)

// mend implements disk.Mend. A damaged shard is not merged, so its inspected tables stay at the bottom.
type mend struct {
	store *Store
	// of is nil if the store does not have the shard.
	of      *version
	holes   []rows.Span
	unpaced int
}

// Inspect implements disk.Mender.
func (s *Store) Inspect(span rows.Span, done func(disk.Mend)) {
	m := &mend{store: s, of: s.Snapshot(span).(*Snapshot).version}
	s.workers.Go(func() {
		if m.of != nil {
			m.holes = m.of.tables.Holes([]rows.Span{span}, m.goOn)
		}
		s.post(func() { done(m) })
	})
}

// Unearth implements disk.Mender. Each table is a stratum.
func (s *Store) Unearth(spans []rows.Span) (strata []disk.Stratum) {
	if len(spans) == 0 {
		return nil
	}
	stored := s.Snapshot(spans[0]).(*Snapshot)
	defer stored.Close()
	for _, t := range slices.Backward(stored.tables) {
		strata = append(strata, t.Unearth(spans))
	}
	return strata
}

// goOn waits until some more bytes may be read or written, and reports whether they are still wanted.
func (m *mend) goOn(bytes int) bool {
	if m.unpaced += bytes; m.unpaced >= paceBytes {
		m.store.options.Pace(m.store.ctx, m.unpaced, mendUrgency)
		m.unpaced = 0
	}
	return !m.store.stopping() && !m.of.gone.Load()
}

func (m *mend) Holes() []rows.Span { return m.holes }

func (m *mend) Abandon() {
	if m.of != nil {
		m.of.release()
	}
}

func (m *mend) Finish(patches []disk.Patch, done func(error)) {
	s := m.store
	s.workers.Go(func() {
		out := output{store: s, fs: s.dir.fs, tally: &s.merging}
		err := m.rewrite(patches, &out)
		for _, patch := range patches {
			if err != nil {
				patch.Discard()
			} else {
				patch.(*Staged).file.release()
			}
		}
		out.release()
		m.Abandon()
		s.countBack(out.size(), true)
		s.post(func() { done(err) })
	})
}

func (m *mend) rewrite(patches []disk.Patch, out *output) error {
	if m.of == nil || (len(patches) == 0 && len(m.holes) > 0) {
		return errAbandoned
	}
	_, sound := rows.Part([]rows.Span{m.of.span}, m.holes)
	tables, err := out.write(m.of.rowBytes, func(w *table.Writer) error {
		return errors.Join(m.of.tables.Within(sound, func(key, value []byte) error {
			if !m.goOn(len(key) + len(value)) {
				return errAbandoned
			} else if value == nil {
				return nil
			}
			return w.Add(key, value)
		}))
	})
	if err := cmp.Or(err, out.finish()); err != nil {
		return err
	}
	for _, patch := range patches {
		tables = slices.Concat(patch.(*Staged).content.Tables, tables)
	}
	overtaken := errAbandoned
	err = m.store.commit(true, func(c *change) {
		now := m.store.catalog.shards[m.of.shard]
		if m.of.gone.Load() {
			return
		}
		// A merge may have ended just as the damage was found.
		if newer := len(now.tables) - len(m.of.tables); newer >= 0 && slices.Equal(now.tables[newer:], m.of.tables) {
			next := *now
			next.tables, next.life = slices.Concat(now.tables[:newer], tables), new(life)
			c.shards[next.shard], overtaken = &next, nil
			for _, t := range m.of.tables {
				fileOf(t).suspect = true
			}
		}
	}, func() {})
	return cmp.Or(err, overtaken)
}
