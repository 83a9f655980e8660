package table

import (
	"bytes"
	"sort"
)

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
	// unpacked is then the memory for a compressed block's rows.
	unpacked []byte

	part, block int
	index       index
	// rest follows the current row in its block.
	row
	rest []byte
	// key is the row's whole key. If it shares bytes it is in keyBuffer, which starts out as shortKey.
	key, keyBuffer []byte
	shortKey       [64]byte
	err            error
}

func (c *cursor) compare(other *cursor) int {
	if order := bytes.Compare(c.key, other.key); order != 0 {
		return order
	}
	return c.age - other.age
}

func (c *cursor) wants(key []byte) bool { return c.hi == nil || bytes.Compare(key, c.hi) < 0 }

// find moves to the row of a key with some hash, if there is one. It does not set c.key.
func (c *cursor) find(key []byte, hash uint64) bool {
	c.part = c.partFor(key)
	if c.err == nil {
		c.index, c.err = c.table.index(c.part)
	}
	return c.err == nil && c.mayHold(hash) && c.enterBlock(key) && c.skipTo(key) && bytes.Equal(c.suffix, key[c.shared:])
}

// seek moves to the first row at or after a key.
func (c *cursor) seek(lo []byte) bool {
	part := c.partFor(lo)
	if c.err != nil || !c.enterPart(part, lo) {
		return false
	}
	if c.skipTo(lo) {
		return c.buildKey(lo) && c.wants(c.key)
	}
	return c.err == nil && c.next()
}

func (c *cursor) next() bool {
	return (len(c.rest) > 0 || c.nextBlock()) && c.takeRow() && c.buildKey(c.key) && c.wants(c.key)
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
		if !c.prefixed || c.mayHold(c.prefix) {
			return c.enterBlock(key)
		}
		if c.err != nil {
			return false
		}
	}
	return false
}

// mayHold asks the filter of the current part.
func (c *cursor) mayHold(hash uint64) (may bool) {
	may, c.err = c.table.mayHold(c.part, c.index, hash)
	return may
}

// partFor returns the only part that may hold a key, unless it sets err.
func (c *cursor) partFor(key []byte) int {
	parts := c.table.Parts
	return sort.Search(len(parts)-1, func(i int) bool { return c.startsAbove(parts[i+1].From, i+1, 0, key) })
}

// enterBlock loads the only block of the current part that may hold a key.
func (c *cursor) enterBlock(key []byte) bool {
	c.block = c.blockFor(key)
	return c.err == nil && c.loadBlock()
}

// blockFor returns the only block of the current part that may hold a key, unless it sets err.
func (c *cursor) blockFor(key []byte) int {
	return sort.Search(c.index.blocks()-1, func(i int) bool { return c.startsAbove(c.index.from(i+1), c.part, i+1, key) })
}

// startsAbove reports whether a key belongs before the block with some bound. If the bound
// was cut short of where the two differ, it takes reading that block's first key.
func (c *cursor) startsAbove(bound []byte, part, block int, key []byte) bool {
	if len(bound) != maxBoundBytes || !bytes.HasPrefix(key, bound) || c.err != nil {
		return bytes.Compare(bound, key) > 0
	}
	first := cursor{table: c.table, largest: c.largest, part: part, block: block}
	first.index, first.err = c.table.index(part)
	above := first.err == nil && first.loadBlock() && first.takeRow() && bytes.Compare(first.suffix, key) > 0
	c.err = first.err
	return above
}

func (c *cursor) loadBlock() bool {
	t := c.table
	c.key = nil
	at, _ := c.index.ends(c.block - 1)
	end, _ := c.index.ends(c.block)
	at, end = t.start(c.part)+at, t.start(c.part)+end
	switch {
	case c.largest != 0 && end-at > c.largest:
		c.err = ErrLarge
	case c.window == nil:
		c.rest, c.err = t.rows(at, end, c.largest)
	case end-at > readAhead:
		c.rest, c.err = t.load(at, end, 0)
	default:
		if end > c.windowAt+int64(len(c.window)) {
			c.window, c.windowAt = c.window[:min(readAhead, t.Size()-at)], at
			if c.err = t.read(c.window, at); c.err != nil { // the bad sector may be in a block that is not wanted
				c.window = c.window[:end-at]
				c.err = t.read(c.window, at)
			}
		}
		compressed := false
		if c.err == nil {
			c.rest, compressed, c.err = unframe(c.window[at-c.windowAt:end-c.windowAt], at)
		}
		if compressed {
			c.unpacked, c.err = decompress(c.unpacked, c.rest, at, 0)
			c.rest = c.unpacked
		}
	}
	return c.err == nil
}

// skipTo moves to the first row of the block that is at or after a key. It builds no keys
// on the way: the bytes that this row shares are those of the key that was given.
func (c *cursor) skipTo(key []byte) bool {
	// matched counts the bytes in which the previous row agrees with the key.
	matched := uint64(0)
	for len(c.rest) > 0 && c.takeRow() {
		if c.shared > matched {
			continue // it has the byte that put the previous row below the key
		}
		end := key[c.shared:]
		n := sharedBytes(c.suffix, end)
		if n == len(end) || (n < len(c.suffix) && c.suffix[n] > end[n]) {
			return true
		}
		matched = c.shared + uint64(n)
	}
	return false
}

func (c *cursor) takeRow() (ok bool) {
	c.rest, ok = c.parse(c.table.format(), c.rest)
	return ok || c.failBlock()
}

// buildKey sets key, taking the row's shared bytes from another key.
func (c *cursor) buildKey(other []byte) bool {
	switch {
	case c.shared > uint64(len(other)):
		return c.failBlock()
	case c.shared == 0:
		c.key = c.suffix
	default:
		c.keyBuffer = append(append(c.keyBuffer[:0], other[:c.shared]...), c.suffix...)
		c.key = c.keyBuffer
	}
	return true
}

func (c *cursor) failBlock() bool {
	c.err = badBlock(c.table.start(c.part))
	return false
}
