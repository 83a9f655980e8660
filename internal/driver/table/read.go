package table

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/spotkv/spotkv/internal/base/rows"
)

// Stack is tables that read as one, the newest first. A row or a deletion hides
// those of its key in older tables.
type Stack []*Table

// Size returns the bytes that the tables take in their files.
func (s Stack) Size() (bytes int64) {
	for _, t := range s {
		bytes += t.Size()
	}
	return bytes
}

// RowBytes sums the keys and values in all the tables, hidden or not.
func (s Stack) RowBytes() (bytes int64) {
	for _, t := range s {
		bytes += t.RowBytes
	}
	return bytes
}

// Reader looks rows up in a stack.
type Reader struct {
	Stack
	// Largest, unless it is zero, is the bytes of the largest block that may be loaded.
	Largest int64
}

// ErrLarge ends a read that needs a block over Reader.Largest.
var ErrLarge = errors.New("a block is over the reader's limit")

// Get is that of a Reader with no limit.
func (s Stack) Get(key []byte) ([]byte, error) { return Reader{Stack: s}.Get(key) }

// Scan is that of a Reader with no limit.
func (s Stack) Scan(span rows.Span, visit func(key, value []byte) bool) error {
	return Reader{Stack: s}.Scan(span, visit)
}

// Get returns a row's value, or nil if there is none. It must not be changed.
func (s Reader) Get(key []byte) ([]byte, error) {
	hash, start := xxhash.Sum64(key), startOf(key)
	for _, t := range s.Stack {
		if t.Top != 0 && start > t.Top {
			continue
		}
		c := cursor{table: t, largest: s.Largest}
		switch found := c.find(key, hash); {
		case c.err != nil:
			return nil, c.err
		case found && len(c.value) < blockBytes:
			return bytes.Clone(c.value), nil // or it would pin its whole block
		case found:
			return c.value, nil
		}
	}
	return nil, nil
}

// Scan visits a span's rows in order until visit returns false. The slices are valid only during the visit.
func (s Reader) Scan(span rows.Span, visit func(key, value []byte) bool) error {
	return s.ScanAll(span, rows.Live(visit))
}

// ScanAll is Scan with the deletions, whose values are nil.
func (s Reader) ScanAll(span rows.Span, visit func(key, value []byte) bool) error {
	if bytes.Compare(span.Lo, span.Hi) >= 0 {
		return nil
	}
	cursors := make([]cursor, len(s.Stack))
	start := cursor{hi: span.Hi, largest: s.Largest}
	if prefix := prefixOf(span.Lo); len(prefix) < len(span.Lo) && bytes.HasPrefix(span.Hi, prefix) {
		start.prefixed, start.prefix = true, xxhash.Sum64(prefix)
	}
	for i := range cursors {
		cursors[i] = start
	}
	return s.merge(cursors, span.Lo, visit)
}

// readAhead is how much All reads of each table at a time.
const readAhead = 128 << 10

var windows = sync.Pool{New: func() any { return new([readAhead]byte) }}

// All visits every row and deletion that is not hidden, in order, until visit returns
// an error. It reads far ahead, and leaves the cached rows alone. The slices are valid only during the visit.
func (s Stack) All(visit func(key, value []byte) error) (visitErr, readErr error) {
	return s.between(nil, nil, visit)
}

// between is All from one key to before another. Either may be nil.
func (s Stack) between(lo, hi []byte, visit func(key, value []byte) error) (visitErr, readErr error) {
	cursors := make([]cursor, len(s))
	for i := range cursors {
		window := windows.Get().(*[readAhead]byte)
		defer windows.Put(window)
		cursors[i].window, cursors[i].hi = window[:0], hi
	}
	readErr = s.merge(cursors, lo, func(key, value []byte) bool {
		visitErr = visit(key, value)
		return visitErr == nil
	})
	return visitErr, readErr
}

// merge runs a cursor over each table, from a key on.
func (s Stack) merge(cursors []cursor, lo []byte, visit func(key, value []byte) bool) error {
	// ahead has the cursors that have a row, in the order of their rows.
	ahead := make([]*cursor, 0, len(s))
	for i, t := range s {
		c := &cursors[i]
		c.table, c.age, c.keyBuffer = t, i, c.shortKey[:0]
		if c.seek(lo) {
			ahead = append(ahead, c)
		} else if c.err != nil {
			return c.err
		}
	}
	slices.SortFunc(ahead, (*cursor).compare)
	for len(ahead) > 0 && visit(ahead[0].key, ahead[0].value) {
		same := 1
		for same < len(ahead) && bytes.Equal(ahead[same].key, ahead[0].key) {
			same++
		}
		for at := same - 1; at >= 0; at-- {
			c := ahead[at]
			if !c.next() {
				if c.err != nil {
					return c.err
				}
				ahead = slices.Delete(ahead, at, at+1)
				continue
			}
			for i := at; i+1 < len(ahead) && ahead[i+1].compare(c) < 0; i++ {
				ahead[i], ahead[i+1] = ahead[i+1], c
			}
		}
	}
	return nil
}
