package table

import (
	"encoding/binary"
	"math/bits"
)

// Format is the version of a table's bytes, and of a snapshot's. A build reads and writes all from WholeKeys to Newest.
type Format uint8

const (
	// WholeKeys stores every key and every bound in full.
	WholeKeys Format = 1
	// SharedPrefixes leaves out the start of a key that the row before it in its block has
	// too, and cuts bounds at maxBoundBytes.
	SharedPrefixes Format = 2
	// Compressed may compress a block of rows, and gives a large filter a block of its own.
	Compressed Format = 3
	// AllTables has the tables of Compressed. A snapshot in it is only tables, and can be resumed.
	AllTables Format = 4
	// Newest is the latest format of this build.
	Newest = AllTables
)

// A row starts with varints: the count of bytes that its key shares with the previous one (not
// in WholeKeys), the count of the others, and a tag, which is one more than the value's length
// or zero for a deletion. Those other bytes of the key follow, and then the value.

// appendRowStart appends all of a row but its value. The previous key is nil for a first row.
func (f Format) appendRowStart(dst, previous, key, value []byte) []byte {
	if f != WholeKeys {
		shared := sharedBytes(previous, key)
		dst, key = binary.AppendUvarint(dst, uint64(shared)), key[shared:]
	}
	tag := uint64(0)
	if value != nil {
		tag = uint64(len(value)) + 1
	}
	return append(binary.AppendUvarint(binary.AppendUvarint(dst, uint64(len(key))), tag), key...)
}

// row is a row as it lies in its block.
type row struct {
	// Its key is the first shared bytes of the previous key, and then suffix.
	shared uint64
	// value is nil for a deletion.
	suffix, value []byte
}

// parse reads the first of some rows, and returns the others. It reports false if they end too soon.
func (r *row) parse(f Format, rows []byte) (rest []byte, ok bool) {
	var shared, suffixLen, tag uint64
	if f != WholeKeys {
		shared, rows = takeUvarint(rows)
	}
	suffixLen, rows = takeUvarint(rows)
	tag, rows = takeUvarint(rows)
	valueLen := max(tag, 1) - 1
	if rows == nil || suffixLen > uint64(len(rows)) || valueLen > uint64(len(rows))-suffixLen {
		return nil, false
	}
	r.shared, r.suffix, r.value = shared, rows[:suffixLen], rows[suffixLen:suffixLen+valueLen]
	if tag == 0 {
		r.value = nil
	}
	return rows[suffixLen+valueLen:], true
}

// takeUvarint returns nil for the rest if there is none. It is short enough to be inlined.
func takeUvarint(b []byte) (n uint64, rest []byte) {
	for i, digit := range b {
		n |= uint64(digit&0x7f) << (7 * i & 63)
		if digit < 0x80 {
			return n, b[i+1:]
		}
	}
	return 0, nil
}

// sharedBytes returns the length of the longest prefix of both.
func sharedBytes(a, b []byte) int {
	n, most := 0, min(len(a), len(b))
	for ; n+8 <= most; n += 8 {
		if differ := le.Uint64(a[n:]) ^ le.Uint64(b[n:]); differ != 0 {
			return n + bits.TrailingZeros64(differ)/8
		}
	}
	for n < most && a[n] == b[n] {
		n++
	}
	return n
}
