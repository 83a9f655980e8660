package rdb

import (
	"encoding/binary"
	"math/bits"
)

// A small collection is stored as one string of packed items. An unpacker gives
// them in order, with integers spelled out, until item returns false. It reports whether the string was sound and read whole.
type unpacker func(packed []byte, item func([]byte) bool) (ok bool)

// cursor walks a packed string. Past its end it is broken, and gives zeros.
type cursor struct {
	rest   []byte
	broken bool
}

func (c *cursor) take(n int) []byte {
	if n > len(c.rest) {
		c.rest, c.broken = nil, true
		return make([]byte, min(n, 8))
	}
	b := c.rest[:n:n]
	c.rest = c.rest[n:]
	return b
}

func (c *cursor) byte() int { return int(c.take(1)[0]) }

// Ziplists and listpacks share a frame: their size, a header that ends with a count, the items, and an end mark.
const listpackHeaderLen, manyItems, endMark = 6, 0xffff, 0xff

func framed(packed []byte, headerLen int) bool {
	return len(packed) > headerLen && int(binary.LittleEndian.Uint32(packed)) == len(packed) && packed[len(packed)-1] == endMark
}

func unpack(packed []byte, headerLen int, next func(*cursor) []byte, item func([]byte) bool) bool {
	if !framed(packed, headerLen) {
		return false
	}
	c, found := cursor{rest: packed[headerLen : len(packed)-1]}, 0
	for ; len(c.rest) > 0; found++ {
		b := next(&c)
		if c.broken || !item(b) {
			return false
		}
	}
	count := int(binary.LittleEndian.Uint16(packed[headerLen-2:]))
	return count == found || count == manyItems
}

func listpack(packed []byte, item func([]byte) bool) bool {
	return unpack(packed, listpackHeaderLen, listpackItem, item)
}

func listpackItem(c *cursor) (b []byte) {
	before := len(c.rest)
	switch first := c.byte(); {
	case first < 0x80:
		b = decimal(int64(first))
	case first < 0xc0:
		b = c.take(first & 63)
	case first < 0xe0: // 13 bits with a sign
		b = decimal(int64(first<<8|c.byte()) << 51 >> 51)
	case first < 0xf0:
		b = c.take((first&15)<<8 | c.byte())
	case first == 0xf0:
		b = c.take(int(binary.LittleEndian.Uint32(c.take(4))))
	case first <= 0xf4:
		b = decimal(signed(c.take([...]int{2, 3, 4, 8}[first-0xf1])))
	default:
		c.broken = true
	}
	// The item's size follows, seven bits to a byte, for walking backward. Some
	// releases put a zero in front of a size whose bits are all ones.
	size := before - len(c.rest)
	if len(c.rest) > 0 && c.rest[0] == 0 {
		c.take(1)
	}
	c.take((bits.Len(uint(size)) + 6) / 7)
	return b
}

func ziplist(packed []byte, item func([]byte) bool) bool {
	return unpack(packed, 10, ziplistItem, item)
}

func ziplistItem(c *cursor) []byte {
	if c.byte() == 0xfe { // the size of the item before, in one byte or five
		c.take(4)
	}
	switch first := c.byte(); {
	case first < 0x40:
		return c.take(first)
	case first < 0x80:
		return c.take((first&63)<<8 | c.byte())
	case first == 0x80:
		return c.take(int(binary.BigEndian.Uint32(c.take(4))))
	case first > 0xf0 && first < 0xfe:
		return decimal(int64(first - 0xf1))
	case ziplistIntegers[first] > 0:
		return decimal(signed(c.take(ziplistIntegers[first])))
	}
	c.broken = true
	return nil
}

// ziplistIntegers has the size of the integer that follows each mark.
var ziplistIntegers = [256]int{0xfe: 1, 0xc0: 2, 0xf0: 3, 0xd0: 4, 0xe0: 8}

func intset(packed []byte, item func([]byte) bool) bool {
	c := cursor{rest: packed}
	size, count := int(binary.LittleEndian.Uint32(c.take(4))), int(binary.LittleEndian.Uint32(c.take(4)))
	if c.broken || (size != 2 && size != 4 && size != 8) || len(c.rest) != size*count {
		return false
	}
	for range count {
		if !item(decimal(signed(c.take(size)))) {
			return false
		}
	}
	return true
}
