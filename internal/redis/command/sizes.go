package command

import (
	"bytes"

	"github.com/spotkv/spotkv/internal/base/eval"
)

// noteResize reports a key that is or was large, as its head is about to take a size.
func (x *request) noteResize(h *head, size int) {
	before, after := int64(h.size), int64(size)
	if h.stored.kind > hashKind || h.kind > hashKind {
		before, after = before+h.stored.ownedBytes(), after+h.ownedBytes()
	}
	if max(before, after) >= eval.LargeKeyBytes {
		x.Resized = append(x.Resized, eval.Resize{DB: uint8(h.db), Key: bytes.Clone(h.name), Before: before, After: after})
	}
}

// ownedBytes is the size of a key's rows beside its head.
func (rec *record) ownedBytes() int64 {
	s, _ := rec.decodeShape()
	return s.rowBytes()
}

// rowBytes is the size of a collection's rows, within a few bytes for each node.
func (s *shape) rowBytes() int64 { return int64(s.bytes + s.allRows()*memberOffset) }
