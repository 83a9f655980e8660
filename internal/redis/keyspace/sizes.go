package keyspace

import (
	"bytes"

	"github.com/spotkv/spotkv/internal/base/eval"
)

// noteResize reports a key that is or was large, as its head is about to take a size.
func (x *Access) noteResize(h *Head, size int) {
	before, after := int64(h.Size), int64(size)
	if h.Stored.Kind > HashKind || h.Kind > HashKind {
		before, after = before+h.Stored.OwnedBytes(), after+h.OwnedBytes()
	}
	if max(before, after) >= eval.LargeKeyBytes {
		x.Resized = append(x.Resized, eval.Resize{DB: uint8(h.DB), Key: bytes.Clone(h.Name), Before: before, After: after})
	}
}

// OwnedBytes is the size of a key's rows beside its head.
func (rec *Record) OwnedBytes() int64 {
	s, _ := rec.DecodeShape()
	return s.RowBytes()
}

// RowBytes is the size of a collection's rows, within a few bytes for each node.
func (s *Shape) RowBytes() int64 { return int64(s.Bytes + s.AllRows()*MemberOffset) }
