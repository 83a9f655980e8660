package store

import (
	"cmp"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/driver/table"
)

var (
	_ disk.Packer = (*Store)(nil)
	_ disk.Packed = (*Staged)(nil)
)

// SetFormat implements disk.Packer. Until then the directory stays one that release 0.9 opens.
func (s *Store) SetFormat(format cluster.Format) {
	if format >= cluster.Format8 {
		s.compresses.Store(true)
	}
}

// SetFull implements disk.Packer.
func (s *Store) SetFull(full bool) { s.full.Store(full) }

// tableFormat is the newest that the store writes, or takes from a peer. It never falls.
func (s *Store) tableFormat() table.Format {
	if s.compresses.Load() {
		return table.Newest
	}
	return table.SharedPrefixes
}

// Packing implements disk.Packer.
func (s *Store) Packing(span rows.Span) disk.Packing {
	at, found := s.view.find(span.Lo)
	if !found {
		return disk.Packing{}
	}
	v := s.view.versions[at]
	return packingOf(v.tables, v.rowBytes)
}

// Packing implements disk.Packed.
func (s *Staged) Packing() disk.Packing { return packingOf(s.content.Tables, s.content.RowBytes) }

// packingOf does not know which tables have the live rows, of some bytes. It takes them to be the worst compressed,
// so that no copy or merge turns out larger than was planned.
func packingOf(tables table.Stack, rowBytes int64) disk.Packing {
	worstFirst := slices.Clone(tables)
	slices.SortFunc(worstFirst, func(a, b *table.Table) int { return cmp.Compare(savedShare(a), savedShare(b)) })
	p, left := disk.Packing{RowBytes: rowBytes}, max(rowBytes, 0)
	for _, t := range worstFirst {
		live := min(t.RowBytes, left)
		left -= live
		p.SavedBytes += int64(float64(live) * savedShare(t))
	}
	return p
}

// savedShare is the part of a table that compression has taken off.
func savedShare(t *table.Table) float64 {
	return float64(t.SavedBytes) / float64(t.Size()+t.SavedBytes)
}

// packedBytes is about the most space that rows of some bytes take in tables.
func packedBytes(tables table.Stack, rowBytes int64) int64 {
	return rowBytes - packingOf(tables, rowBytes).SavedBytes
}
