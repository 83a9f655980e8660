package store

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/driver/table"
)

// sharesPrefixes reports whether the store has a table that the second release cannot read.
func (o *opened) sharesPrefixes() bool {
	return slices.ContainsFunc(o.view.versions, func(v *version) bool {
		return slices.ContainsFunc(v.tables, func(t *table.Table) bool { return t.SharedPrefixes })
	})
}

func (o *opened) useFormat(format cluster.Format) {
	o.UseFormat(format)
	o.do(func(done func()) { o.Drop(63, testSpec.Span(63), done) }) // which is later in the queue
}

func TestTheDirectoryStaysReadableByTheSecondReleaseUntilTheClusterMovesOn(t *testing.T) {
	ahead, behind := newFiller(t, roomy{vfs.NewMem()}, smallStore), newFiller(t, roomy{vfs.NewMem()}, smallStore)
	ahead.write(1, between(0, 500), 10)
	ahead.useFormat(cluster.Format2)
	ahead.useFormat(1) // as when an older machine slips in
	ahead.write(1, between(400, 900), 10)
	if format := must2(ahead.dir.readFormat()); format != Format || !ahead.sharesPrefixes() || !maps.Equal(ahead.image(), ahead.want) {
		t.Errorf("after the rise the format is %d, and prefixes are shared: %v", format, ahead.sharesPrefixes())
	}

	// Neither a snapshot, nor a checkpoint, nor a merge brings a new table.
	behind.useFormat(1)
	var stream bytes.Buffer
	out, staged := NewOutgoing(ahead.Snapshot(testSpec.Span(0)), nil, ahead.rowBytes[0], nil), behind.Stage()
	must(t, errors.Join(out.Send(&stream, staged.Format()), out.Close()))
	must2(staged.Receive(&stream))
	behind.do(func(done func()) { behind.Install(0, testSpec.Span(0), nil, staged, done) })
	behind.want, behind.rowBytes = maps.Clone(ahead.want), maps.Clone(ahead.rowBytes)
	for range compactDepth {
		behind.write(1, between(0, 100), 10)
	}
	behind.settle()
	if format := must2(behind.dir.readFormat()); format != wholeKeysFormat || behind.sharesPrefixes() || !maps.Equal(behind.image(), behind.want) {
		t.Errorf("before the rise the format is %d, and prefixes are shared: %v", format, behind.sharesPrefixes())
	}
}

// Garbage is counted in whole keys, and may be more than the tables take.
func TestAMergeOfSharedPrefixesIsNotTakenToNeedNoRoom(t *testing.T) {
	sized := func(rowBytes, size int64) *table.Table {
		return &table.Table{Layout: table.Layout{RowBytes: rowBytes, Parts: []table.Part{{End: size}}}}
	}
	v := &version{rowBytes: 1000, tables: table.Stack{sized(1000, 1000), sized(3000, 1000)}}
	if size := (&merge{of: v, tables: v.tables}).size(); size < v.rowBytes {
		t.Errorf("live rows of %d bytes are expected to take %d", v.rowBytes, size)
	}
}
