package table

import (
	"io"
	"math"

	"github.com/spotkv/spotkv/internal/base/rows"
)

// leastBody returns the bytes of a snapshot's body. Where it must guess, it guesses low.
func (s *Snapshot) leastBody(link io.Writer) (least int64, writeErr error) {
	if s.Earlier != nil {
		return s.Earlier.leastBody(link)
	}
	var layers []rowSource
	for _, layer := range s.Newer {
		layers = append(layers, layerRows(layer, s.Only))
	}
	made, writeErr, _ := writeBody(&skipper{link: link, left: math.MaxInt64}, nil, layers) // a layer is in memory
	storedRows := s.RowBytes
	for _, layout := range made {
		least += layout.Size()
		storedRows -= layout.RowBytes
	}
	if len(s.Only) == 0 {
		return least + s.Tables.Size(), writeErr
	}
	return least + s.Tables.remadeSize(s.Only, storedRows), writeErr
}

// remadeSize guesses what some spans would take as one table, if a reader finds so many bytes of rows in them. The tables may hide more.
func (s Stack) remadeSize(spans []rows.Span, rowBytes int64) int64 {
	var within, allRows int64
	for _, span := range spans {
		within += s.SizeWithin(span)
	}
	for _, t := range s {
		allRows += t.RowBytes
	}
	packed := float64(max(rowBytes, 0)) * min(float64(s.Size())/float64(max(allRows, 1)), 1)
	return min(within, int64(packed))
}

// SizeWithin returns about the bytes that a span's rows take in the tables, hidden or not. It reads only indexes.
// Each table's share may be off by a block, and is zero if its index cannot be read.
func (s Stack) SizeWithin(span rows.Span) (bytes int64) {
	for _, t := range s {
		c := cursor{table: t}
		start := c.blockStart(span.Lo)
		end := c.blockStart(span.Hi)
		if c.err == nil {
			bytes += end - start
		}
	}
	return bytes
}

// blockStart returns where in the table the only block that may hold a key begins.
func (c *cursor) blockStart(key []byte) int64 {
	c.part = c.partFor(key)
	if c.err != nil {
		return 0
	}
	c.index, c.err = c.table.index(c.part)
	if c.err != nil {
		return 0
	}
	inPart, _ := c.index.ends(c.blockFor(key) - 1)
	return c.table.start(c.part) + inPart
}
