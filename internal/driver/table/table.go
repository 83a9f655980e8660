// Package table reads and writes tables: sorted rows that never change once
// written. A table's bytes mean the same at any offset of any file, so many can
// share a file, and one moves between machines as it is.
//
// A table is a series of parts. A part is some blocks of rows, which may be compressed, and then
// their filter and index. Every block has a checksum. docs/formats.md has the bytes.
package table

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

// ErrCorrupt is wrapped by an error that says that a table is not as it was written.
var ErrCorrupt = errors.New("a table is corrupt")

// Table is one table in a file. Any number of goroutines may read it.
type Table struct {
	Layout
	File   io.ReaderAt
	Offset int64
	// Cache may be nil.
	Cache *Cache
}

// Layout is what a reader must know of a table. It is kept outside the table's
// bytes, so opening one reads nothing.
type Layout struct {
	// RowBytes sums the keys and values, those of deletions included.
	RowBytes int64  `cbor:"1,keyasint"`
	Parts    []Part `cbor:"2,keyasint"`
	// SharedPrefixes tells the format. A build that knows only WholeKeys refuses a manifest with this field.
	SharedPrefixes bool `cbor:"3,keyasint,omitempty"`
	// Compressed does the same for the next format, whether or not any block has shrunk.
	Compressed bool `cbor:"4,keyasint,omitempty"`
	// FilterBytes sums the filters that have blocks of their own, and SavedBytes what compression has taken off the others.
	FilterBytes int64 `cbor:"5,keyasint,omitempty"`
	SavedBytes  int64 `cbor:"6,keyasint,omitempty"`
	// Top is the startOf its last key, or zero if that is not known. Keys that come in order, as in a restore, are above all stored ones.
	Top uint64 `cbor:"7,keyasint,omitempty"`
}

// startOf returns a key's first eight bytes, as a number that sorts as they do.
func startOf(key []byte) uint64 {
	var start [8]byte
	copy(start[:], key)
	return binary.BigEndian.Uint64(start[:])
}

func (l *Layout) format() Format {
	switch {
	case l.Compressed:
		return Compressed
	case l.SharedPrefixes:
		return SharedPrefixes
	}
	return WholeKeys
}

// Part locates a part, which starts where the one before ends.
type Part struct {
	_ struct{} `cbor:",toarray"`
	// From is the bound of its first block; see index.from.
	From []byte
	// Index and End are where its index starts and ends, from the start of the table.
	Index, End int64
}

// Size returns the table's length in its file.
func (l *Layout) Size() int64 { return l.start(len(l.Parts)) }

func (l *Layout) start(part int) int64 {
	if part == 0 {
		return 0
	}
	return l.Parts[part-1].End
}

// maxPartBytes is far above what a Writer makes. It bounds what a reader allocates.
const maxPartBytes = 1 << 30

// Check says why no table can have this layout.
func (l *Layout) Check() error {
	for i, p := range l.Parts {
		if start := l.start(i); p.Index <= start || p.End <= p.Index || p.End-start > maxPartBytes {
			return fmt.Errorf("%w: part %d has no place in it", ErrCorrupt, i)
		}
	}
	if len(l.Parts) == 0 {
		return fmt.Errorf("%w: it has no parts", ErrCorrupt)
	}
	if l.FilterBytes < 0 || l.FilterBytes > l.Size() || l.SavedBytes < 0 {
		return fmt.Errorf("%w: its sizes do not add up", ErrCorrupt)
	}
	return nil
}

// A block is its content's length, the content, and a checksum of both.
const (
	lengthBytes = 4
	frameBytes  = lengthBytes + crc32.Size
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	le         = binary.LittleEndian
)

// unframe returns the content of a block that was read at an offset, and whether that is still to be decompressed.
func unframe(block []byte, at int64) (content []byte, compressed bool, err error) {
	end := len(block) - crc32.Size
	if end < lengthBytes || le.Uint32(block[end:]) != crc32.Checksum(block[:end], castagnoli) {
		return nil, false, badBlock(at)
	}
	return block[lengthBytes:end], le.Uint32(block)&compressedBit != 0, nil
}

func badBlock(at int64) error {
	return fmt.Errorf("%w: the block at %d fails its check", ErrCorrupt, at)
}

func (t *Table) read(b []byte, at int64) error {
	if n, err := t.File.ReadAt(b, t.Offset+at); n < len(b) {
		return fmt.Errorf("read a table: %w", err)
	}
	return nil
}

// load reads the content of the block between two offsets into new memory. Largest is as in Reader.
func (t *Table) load(at, end, largest int64) ([]byte, error) {
	block := make([]byte, end-at)
	if err := t.read(block, at); err != nil {
		return nil, err
	}
	content, compressed, err := unframe(block, at)
	if compressed {
		return decompress(nil, content, at, largest)
	}
	return content, err
}

// rows returns the content of a block of rows, through the cache.
func (t *Table) rows(at, end, largest int64) ([]byte, error) {
	content := t.Cache.get(t, at)
	if largest != 0 && int64(len(content)) > largest {
		return nil, ErrLarge
	} else if content != nil {
		return content, nil
	}
	content, err := t.load(at, end, largest)
	if err == nil {
		t.Cache.put(t, at, content, rowBlock)
	}
	return content, err
}

// index returns a part's index, through the cache.
func (t *Table) index(part int) (index, error) {
	p := &t.Parts[part]
	if content := t.Cache.get(t, p.Index); content != nil {
		return content, nil
	}
	content, err := t.load(p.Index, p.End, 0)
	if err != nil {
		return nil, err
	}
	return content, t.keepIndex(part, content)
}

// keepIndex checks a part's index, and offers it to the cache.
func (t *Table) keepIndex(part int, x index) error {
	at := t.Parts[part].Index
	if !x.covers(at - t.start(part)) {
		return badBlock(at)
	}
	t.Cache.put(t, at, x, guideBlock)
	return nil
}

// Forget takes the table's indexes and filters out of the cache, where they would long outlast it.
func (t *Table) Forget() {
	for _, p := range t.Parts {
		t.Cache.forget(t, p.Index)
	}
	t.forgetFilters()
}
