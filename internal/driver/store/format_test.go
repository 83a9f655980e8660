package store

import (
	"slices"
	"testing"

	"github.com/spotkv/spotkv/internal/driver/table"
)

// sharesPrefixes reports whether the store has a table that the second release cannot read.
func (o *opened) sharesPrefixes() bool {
	return slices.ContainsFunc(o.view.versions, func(v *version) bool {
		return slices.ContainsFunc(v.tables, func(t *table.Table) bool { return t.SharedPrefixes })
	})
}

// Garbage is counted in whole keys, and may be more than the tables take.
func TestAMergeOfSharedPrefixesIsNotTakenToNeedNoRoom(t *testing.T) {
	sized := func(rowBytes, size int64) *table.Table {
		return &table.Table{Layout: table.Layout{RowBytes: rowBytes, Parts: []table.Part{{End: size}}}, File: new(file)}
	}
	v := &version{rowBytes: 1000, tables: table.Stack{sized(1000, 1000), sized(3000, 1000)}}
	if size := (&merge{of: v, tables: v.tables}).size(); size < v.rowBytes {
		t.Errorf("live rows of %d bytes are expected to take %d", v.rowBytes, size)
	}
}
