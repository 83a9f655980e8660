package store

import (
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

// packingOf takes the live rows, of some bytes, to be those of the newest tables.
func packingOf(tables table.Stack, rowBytes int64) disk.Packing {
	p, left := disk.Packing{RowBytes: rowBytes}, max(rowBytes, 0)
	for _, t := range tables {
		live := min(t.RowBytes, left)
		left -= live
		if t.SavedBytes > 0 {
			p.SavedBytes += int64(float64(live) * float64(t.SavedBytes) / float64(t.Size()+t.SavedBytes))
		}
	}
	return p
}

// packedBytes is about the space that live rows of some bytes take in tables.
func packedBytes(tables table.Stack, rowBytes int64) int64 {
	return rowBytes - packingOf(tables, rowBytes).SavedBytes
}
