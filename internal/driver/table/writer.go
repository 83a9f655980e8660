package table

import (
	"bytes"
	"errors"
	"hash/crc32"
	"io"

	"github.com/spotkv/spotkv/internal/base/rows"
)

const (
	// blockBytes is the most that a block takes, unless it has a single row.
	blockBytes = 8 << 10
	// blockRows is the most rows in a block, since a lookup goes through them one by one.
	blockRows = 256
	// A part ends once its index has indexBytes, or its blocks partBytes. From Compressed on, a filter that
	// has indexBytes itself is no part of the index, and ends the part at mostFilterBytes.
	indexBytes      = 4 << 10
	partBytes       = 4 << 20
	mostFilterBytes = 60 << 10
	// partSlack keeps the last entry from taking an index into the allocator's next size.
	partSlack = 64
)

// File is where a Writer puts tables. What is written need be readable only
// once the Writer's owner has finished with it.
type File interface {
	io.Writer
	io.ReaderAt
}

// Writer appends tables to an empty file. After an error it is of no more use.
type Writer struct {
	file   File
	format Format
	cache  *Cache
	size   int64

	// table is nil until it has a row. Its last part is open while partOpen.
	table    *Table
	partOpen bool
	// block has the rows that are not written yet, rows counts them, and last is the key of the last.
	block, last []byte
	rows        int
	index       indexBuilder
	frame       [frameBytes]byte
}

// NewWriter returns a writer that leaves the indexes of its tables in a cache,
// so that the first reads of them cost no more than later ones.
func NewWriter(file File, format Format, cache *Cache) *Writer {
	return &Writer{file: file, format: format, cache: cache}
}

// Size returns the bytes written so far.
func (w *Writer) Size() int64 { return w.size }

// Add appends a row to the current table, or a deletion if value is nil. Keys must
// ascend. It keeps neither slice.
func (w *Writer) Add(key, value []byte) error {
	if bytes.Compare(w.last, key) >= 0 {
		return errors.New("a row is out of order")
	}
	if w.table == nil {
		layout := Layout{SharedPrefixes: w.format >= SharedPrefixes, Compressed: w.format >= Compressed}
		w.table = &Table{Layout: layout, File: w.file, Offset: w.size, Cache: w.cache}
	}
	size := len(key) + len(value)
	if w.format != WholeKeys {
		size -= sharedBytes(w.last, key)
	}
	if w.rows == blockRows || (w.rows > 0 && len(w.block)+size+2*frameBytes > blockBytes) {
		if err := w.endBlock(nil); err != nil {
			return err
		}
	}
	previous := w.last
	if w.rows == 0 {
		previous = nil
		w.beginBlock(key)
	}
	w.block = w.format.appendRowStart(w.block, previous, key, value)
	w.rows++
	w.index.addKey(key, w.last)
	w.last = append(w.last[:0], key...)
	w.table.RowBytes += int64(len(key) + len(value))
	if len(value) >= blockBytes {
		return w.endBlock(value) // which spares a copy
	}
	w.block = append(w.block, value...)
	return nil
}

// AddLayer adds all of a layer's changes.
func (w *Writer) AddLayer(changes *rows.Layer) (err error) {
	changes.All(func(c rows.Change) bool {
		err = w.Add(c.Key, c.Value)
		return err == nil
	})
	return err
}

func (w *Writer) beginBlock(key []byte) {
	from := key[:sharedBytes(w.last, key)+1]
	if w.format != WholeKeys {
		from = from[:min(len(from), maxBoundBytes)]
	}
	if !w.partOpen {
		w.table.Parts, w.partOpen = append(w.table.Parts, Part{From: bytes.Clone(from)}), true
	}
	w.index.bounds = append(w.index.bounds, from...)
}

// endBlock writes the block with a tail, and then the index if the part is full.
func (w *Writer) endBlock(tail []byte) error {
	head := w.block
	w.block, w.rows = w.block[:0], 0
	if err := w.writeRows(head, tail); err != nil {
		return err
	}
	inPart := w.size - w.table.Offset - w.table.start(len(w.table.Parts)-1)
	w.index.endBlock(inPart)
	full := w.index.bareBytes()+w.index.filterBytes() >= indexBytes
	if w.format >= Compressed {
		full = w.index.bareBytes() >= indexBytes-partSlack || w.index.filterBytes() >= mostFilterBytes
	}
	if !full && inPart < partBytes {
		return nil
	}
	return w.endPart()
}

// writeRows writes a block of rows that is in two pieces, compressed if that is worth it.
func (w *Writer) writeRows(head, tail []byte) error {
	if w.format >= Compressed && mayShrink(head, tail) {
		c := compressors.Get().(*compressor)
		defer compressors.Put(c)
		frame := c.compress(head, tail)
		if frame != nil {
			w.table.SavedBytes += int64(len(head) + len(tail) - len(frame))
			return w.writeBlock(frame, nil, compressedBit)
		}
	}
	return w.writeBlock(head, tail, 0)
}

func (w *Writer) endPart() error {
	t, part := w.table, len(w.table.Parts)-1
	apart := w.format >= Compressed && w.index.filterBytes() >= indexBytes
	x, f := w.index.finish(apart)
	if apart {
		t.FilterBytes += int64(len(f))
		if err := w.writeBlock(nil, f, 0); err != nil {
			return err
		}
	}
	t.Parts[part].Index, w.partOpen = w.size-t.Offset, false
	if err := w.writeBlock(nil, x, 0); err != nil {
		return err
	}
	t.Parts[part].End = w.size - t.Offset
	if apart {
		t.keepFilter(part, f)
	}
	return t.keepIndex(part, x)
}

// writeBlock frames a content that is in two pieces. The flags go into its length.
func (w *Writer) writeBlock(head, tail []byte, flags uint32) error {
	length, check := w.frame[:lengthBytes], w.frame[lengthBytes:]
	le.PutUint32(length, uint32(len(head)+len(tail))|flags)
	sum := uint32(0)
	for _, piece := range [...][]byte{length, head, tail} {
		if err := w.write(piece); err != nil {
			return err
		}
		sum = crc32.Update(sum, castagnoli, piece)
	}
	le.PutUint32(check, sum)
	return w.write(check)
}

func (w *Writer) write(b []byte) error {
	n, err := w.file.Write(b)
	w.size += int64(n)
	return err
}

// End finishes the current table, and appends it to dst unless it has no rows.
func (w *Writer) End(dst Stack) (Stack, error) {
	if w.table == nil {
		return dst, nil
	}
	var err error
	if w.rows > 0 {
		err = w.endBlock(nil)
	}
	if err == nil && w.partOpen {
		err = w.endPart()
	}
	if w.format >= Compressed {
		w.table.Top = startOf(w.last)
	}
	if !w.table.Filtered() {
		w.table.forgetFilters() // those of its first parts, when it was still small
	}
	dst, w.table, w.last = append(dst, w.table), nil, w.last[:0]
	return dst, err
}
