package codec

import (
	"encoding/binary"
	"math/bits"
)

// A record is a message to which later versions may add fields. It has up to 62
// numbers and 3 byte strings, each known by its position, so add only at the end
// and never reuse a position. A reader skips the fields that it does not know, and
// takes those that are absent for zero.
//
// It starts with a varint: the count of strings in the two lowest bits, and above
// them a bit for each number that is not zero. Those numbers follow as varints, and
// then the strings behind their lengths. The first five numbers fit a head of one
// byte and the first twelve a head of two.
const stringBits = 2

// AppendRecord appends a record. Empty strings at the end cost nothing.
func AppendRecord(dst []byte, numbers []uint64, strings ...[]byte) []byte {
	for len(strings) > 0 && len(strings[len(strings)-1]) == 0 {
		strings = strings[:len(strings)-1]
	}
	dst = BeginRecord(dst, numbers, len(strings))
	for _, s := range strings {
		dst = AppendBytes(dst, s)
	}
	return dst
}

// BeginRecord appends all of a record but its strings, for a caller that builds
// them in place.
func BeginRecord(dst []byte, numbers []uint64, strings int) []byte {
	if len(numbers) > 64-stringBits || strings >= 1<<stringBits {
		panic("too many fields for a record")
	}
	head := uint64(strings)
	for i, n := range numbers {
		head |= Flag(n != 0) << (stringBits + i)
	}
	dst = binary.AppendUvarint(dst, head)
	for _, n := range numbers {
		if n != 0 {
			dst = binary.AppendUvarint(dst, n)
		}
	}
	return dst
}

// Record reads one record's fields in order: the numbers, the strings, then End.
type Record struct {
	r       *Reader
	present uint64 // a bit for each number still to come
	strings uint64
}

// Record begins to read a record.
func (r *Reader) Record() Record {
	head := r.Uint()
	return Record{r, head >> stringBits, head & (1<<stringBits - 1)}
}

// Uint reads the next number.
func (f *Record) Uint() uint64 {
	present := f.present&1 != 0
	if f.present >>= 1; !present {
		return 0
	}
	return f.r.Uint()
}

// Bool reads a number that Flag wrote.
func (f *Record) Bool() bool { return f.Uint() != 0 }

// Bytes skips any numbers that are left, and reads the next string.
func (f *Record) Bytes() []byte {
	for range bits.OnesCount64(f.present) {
		f.r.Uint()
	}
	if f.present = 0; f.strings == 0 {
		return nil
	}
	f.strings--
	if b := f.r.Bytes(); len(b) > 0 {
		return b
	}
	return nil
}

// More reports whether any field is left that is not zero.
func (f *Record) More() bool { return f.present != 0 || f.strings != 0 }

// End skips the fields that are left.
func (f *Record) End() {
	for f.More() {
		f.Bytes()
	}
}

// Signed maps numbers near zero, of either sign, to small ones. Zero stays zero.
func Signed(v int64) uint64 { return uint64(v<<1) ^ uint64(v>>63) }

// Int reads a number that Signed wrote.
func (f *Record) Int() int64 { return unsigned(f.Uint()) }

func unsigned(u uint64) int64 { return int64(u>>1) ^ -int64(u&1) }

// UintSize returns the bytes that a varint takes.
func UintSize(n uint64) int { return (bits.Len64(n|1) + 6) / 7 }
