package table

import (
	"bytes"
	"encoding/binary"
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
	hash := xxhash.Sum64(key)
	for _, t := range s.Stack {
		part := t.partFor(key)
		x, err := t.index(part)
		if err != nil {
			return nil, err
		}
		if !x.filter().mayHold(hash) {
			continue
		}
		c := cursor{table: t, largest: s.Largest, part: part, index: x, block: x.blockFor(key)}
		if c.loadBlock() && c.skipTo(key) && bytes.Equal(c.key, key) {
			if len(c.value) < blockBytes {
				return bytes.Clone(c.value), nil // or it would pin its whole block
			}
			return c.value, nil
		} else if c.err != nil {
			return nil, c.err
		}
	}
	return nil, nil
}

// Scan visits a span's rows in order until visit returns false.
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
// an error. It reads far ahead, and leaves the cached rows alone.
func (s Stack) All(visit func(key, value []byte) error) (visitErr, readErr error) {
	cursors := make([]cursor, len(s))
	for i := range cursors {
		window := windows.Get().(*[readAhead]byte)
		defer windows.Put(window)
		cursors[i].window = window[:0]
	}
	readErr = s.merge(cursors, nil, func(key, value []byte) bool {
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
		if c.table, c.age = t, i; c.seek(lo) {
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

// cursor walks one table. A method that returns false has met the end, or set err.
type cursor struct {
	table *Table
	age   int
	// largest is as in Reader.
	largest int64
	// hi ends the walk, unless it is nil.
	hi []byte
	// If prefixed, every key that is wanted has the prefix with this hash.
	prefixed bool
	prefix   uint64
	// window, unless it is nil, holds the table from windowAt on, in place of the cache.
	window   []byte
	windowAt int64

	part, block int
	index       index
	// rest follows the current row in its block.
	key, value, rest []byte
	err              error
}

func (c *cursor) compare(other *cursor) int {
	if order := bytes.Compare(c.key, other.key); order != 0 {
		return order
	}
	return c.age - other.age
}

func (c *cursor) wants(key []byte) bool { return c.hi == nil || bytes.Compare(key, c.hi) < 0 }

// seek moves to the first row at or after a key.
func (c *cursor) seek(lo []byte) bool {
	if !c.enterPart(c.table.partFor(lo), lo) {
		return false
	}
	if c.skipTo(lo) {
		return c.wants(c.key)
	}
	return c.err == nil && c.next()
}

func (c *cursor) next() bool {
	return (len(c.rest) > 0 || c.nextBlock()) && c.takeRow() && c.wants(c.key)
}

func (c *cursor) nextBlock() bool {
	if c.block++; c.block == c.index.blocks() {
		return c.enterPart(c.part+1, nil)
	}
	return c.wants(c.index.from(c.block)) && c.loadBlock()
}

// enterPart loads the block for a key, in the first part from one on that may have wanted rows.
func (c *cursor) enterPart(part int, key []byte) bool {
	for c.part = part; c.part < len(c.table.Parts) && c.wants(c.table.Parts[c.part].From); c.part++ {
		if c.index, c.err = c.table.index(c.part); c.err != nil {
			return false
		}
		if !c.prefixed || c.index.filter().mayHold(c.prefix) {
			c.block = c.index.blockFor(key)
			return c.loadBlock()
		}
	}
	return false
}

func (c *cursor) loadBlock() bool {
	t := c.table
	at, _ := c.index.ends(c.block - 1)
	end, _ := c.index.ends(c.block)
	at, end = t.start(c.part)+at, t.start(c.part)+end
	switch {
	case c.largest != 0 && end-at > c.largest:
		c.err = ErrLarge
	case c.window == nil:
		c.rest, c.err = t.rows(at, end)
	case end-at > readAhead:
		c.rest, c.err = t.load(at, end)
	default:
		if end > c.windowAt+int64(len(c.window)) {
			c.window, c.windowAt = c.window[:min(readAhead, t.Size()-at)], at
			c.err = t.read(c.window, at)
		}
		if c.err == nil {
			c.rest, c.err = unframe(c.window[at-c.windowAt:end-c.windowAt], at)
		}
	}
	return c.err == nil
}

// skipTo moves to the first row of the block that is at or after a key.
func (c *cursor) skipTo(key []byte) bool {
	for len(c.rest) > 0 && c.takeRow() {
		if bytes.Compare(c.key, key) >= 0 {
			return true
		}
	}
	return false
}

// takeRow reads the key's length, one more than the value's or zero for a deletion, and then both.
func (c *cursor) takeRow() bool {
	keyLen, n := binary.Uvarint(c.rest)
	tag, m := binary.Uvarint(c.rest[max(n, 0):])
	row := c.rest[max(n, 0)+max(m, 0):]
	valueLen := max(tag, 1) - 1
	if n <= 0 || m <= 0 || keyLen > uint64(len(row)) || valueLen > uint64(len(row))-keyLen {
		c.err = badBlock(c.table.start(c.part))
		return false
	}
	c.key, c.value, c.rest = row[:keyLen], row[keyLen:keyLen+valueLen], row[keyLen+valueLen:]
	if tag == 0 {
		c.value = nil
	}
	return true
}
