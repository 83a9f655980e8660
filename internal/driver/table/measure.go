package table

import "github.com/spotkv/spotkv/internal/base/rows"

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
