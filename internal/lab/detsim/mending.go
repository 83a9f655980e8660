package detsim

import (
	"errors"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// A drive mends a bad block as the store does: it builds the shard again from the rows that it could read, the
// patches and the later checkpoints. The rows under the bad block play no part, except to judge the result.

const (
	badBlockMended = "hazard: a bad block is mended in place"
	patchLacking   = "hazard: a patch comes from a replica with a bad block of its own"
	mendOverWrites = "hazard: a checkpoint changes a shard while it is being mended"
)

var errMendOvertaken = errors.New("the replica was replaced or deleted meanwhile")

var _ disk.Mender = (*drive)(nil)

// mend implements disk.Mend.
type mend struct {
	drive *drive
	span  rows.Span
	// bad is nil if there is none.
	bad       *badBlock
	inspected table
	// since are the changes of later checkpoints, in order. Overtaken means that its rows are gone.
	since     []rows.Change
	overtaken bool
}

// patch implements disk.Patch. A whole copy is one that has the shard's span.
type patch struct {
	table
	has, lacks []rows.Span
}

func (p *patch) Lacks() []rows.Span { return p.lacks }

func (d *drive) Verify(span rows.Span, done func()) {
	d.later(func() {
		if bad := d.badBlockIn(span); bad != nil {
			d.found[bad] = true
		}
		d.finish(done)
	})
}

func (d *drive) Inspect(span rows.Span, done func(disk.Mend)) {
	m := &mend{drive: d, span: span, bad: d.badBlockIn(span), inspected: d.clone()}
	d.mends = append(d.mends, m)
	d.Verify(span, func() { done(m) })
}

// Unearth has one stratum, with a filter that never errs.
func (d *drive) Unearth(spans []rows.Span) []disk.Stratum {
	if len(spans) == 0 {
		return nil
	}
	found := disk.Stratum{Rows: rows.NewLayer()}
	stored := d.clone()
	var holes []rows.Span
	if bad := d.badBlockIn(spans[0]); bad != nil {
		holes = []rows.Span{bad.hole}
		held := map[string]bool{}
		stored.Scan(bad.hole, func(key, _ []byte) bool {
			held[string(key)] = true
			held[string(key[:cluster.RowPrefixLen])] = true
			return true
		})
		found.Gaps = []disk.Gap{{Span: bad.hole, MayHold: func(keyOrPrefix []byte) bool { return held[string(keyOrPrefix)] }}}
	}
	_, sound := rows.Part(spans, holes)
	for _, span := range sound {
		stored.Scan(span, func(key, value []byte) bool {
			found.Rows.Set(rows.Change{Key: slices.Clone(key), Value: append([]byte{}, value...)})
			return true
		})
	}
	return []disk.Stratum{found}
}

// store applies one change of a checkpoint.
func (d *drive) store(c rows.Change) bool {
	for _, m := range d.mends {
		if m.span.Contains(c.Key) {
			m.since = append(m.since, rows.Change{Key: slices.Clone(c.Key), Value: slices.Clone(c.Value)})
		}
	}
	return d.apply(c)
}

// overtakeMends follows an install or a deletion.
func (d *drive) overtakeMends(span rows.Span) {
	for _, m := range d.mends {
		m.overtaken = m.overtaken || m.span.Contains(span.Lo)
	}
}

func (m *mend) Holes() []rows.Span {
	if m.bad == nil {
		return nil
	}
	return []rows.Span{m.bad.hole}
}

func (m *mend) Abandon() {
	m.drive.mends = slices.DeleteFunc(m.drive.mends, func(other *mend) bool { return other == m })
}

func (m *mend) Finish(patches []disk.Patch, done func(error)) {
	d, err := m.drive, errMendOvertaken
	c := &change{kind: mending, done: func() { done(err) }}
	c.rows = func(t table) {
		if m.Abandon(); m.overtaken {
			return
		}
		mended := m.rebuild(patches)
		if digestOf(mended, m.span) != digestOf(t, m.span) {
			d.p.w.failInside("a mend changed a replica's rows", "%s, in %q", d.m.name, m.Holes())
		}
		t.replace(m.span, mended)
		d.p.w.reachedIf(len(m.since) > 0, mendOverWrites)
		c.mended, err = m.bad, nil
	}
	d.enqueue(c)
}

func (m *mend) rebuild(patches []disk.Patch) table {
	t := m.inspected.clone()
	for _, hole := range m.Holes() {
		t.replace(hole, rows.Empty{})
	}
	for _, p := range patches {
		for _, span := range p.(*patch).has {
			t.replace(span, p.(*patch))
		}
	}
	for _, c := range m.since {
		t.apply(c)
	}
	return t
}

// spans returns those that a snapshot carries, and those that were asked for and that its source cannot read.
func (t *transfer) spans() (has, lacks []rows.Span) {
	if has = t.request.Only; len(has) == 0 {
		return []rows.Span{t.image.Span}, nil
	}
	if spoilt, ok := t.image.Stored.(*spoiltRows); ok && t.request.Partly {
		lacks, has = rows.Part(has, []rows.Span{spoilt.bad.hole})
	}
	return has, lacks
}

// stage reads a snapshot's rows.
func (t *transfer) stage() disk.Staged {
	p := &patch{table: newTable()}
	p.has, p.lacks = t.spans()
	t.p.w.reachedIf(len(p.lacks) > 0, patchLacking)
	for _, span := range p.has {
		p.replace(span, t.image.Rows())
	}
	return p
}
