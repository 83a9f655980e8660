// Package rows is the ordered key-value layer under the commands. A shard's
// state is a stack of in-memory layers of changes over the rows on disk.
package rows

import "bytes"

// Span is the keys from Lo up to, but not including, Hi.
type Span struct{ Lo, Hi []byte }

// Contains reports whether a key is in the span.
func (s Span) Contains(key []byte) bool {
	return bytes.Compare(s.Lo, key) <= 0 && bytes.Compare(key, s.Hi) < 0
}

// Reader reads rows. Callers must not change what it returns.
//
// It has no errors. A disk that fails a read answers "no rows" and stops its
// node before anything computed from that answer can leave.
type Reader interface {
	// Get returns a row's value, which stays valid.
	Get(key []byte) (value []byte, ok bool)
	// Scan visits a span's rows in order until visit returns false. The slices
	// are valid only during the visit, which must not write.
	Scan(span Span, visit func(key, value []byte) bool)
}

// ScanAll is r.Scan, but also visits the deletions that r has to step over, with nil
// values. So its caller can count what they cost, and can stop among them. A Reader
// that keeps deletions has a method of this name.
func ScanAll(r Reader, span Span, visit func(key, value []byte) bool) {
	if all, ok := r.(interface {
		ScanAll(Span, func(key, value []byte) bool)
	}); ok {
		all.ScanAll(span, visit)
	} else {
		r.Scan(span, visit)
	}
}

// Live adapts a visitor of Scan to ScanAll.
func Live(visit func(key, value []byte) bool) func(key, value []byte) bool {
	return func(key, value []byte) bool { return value == nil || visit(key, value) }
}

// Change sets a row, or deletes it if Value is nil.
type Change struct{ Key, Value []byte }

// Size is the bytes of key and value.
func (c Change) Size() int { return len(c.Key) + len(c.Value) }
