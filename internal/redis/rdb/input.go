package rdb

import (
	"encoding/binary"
	"fmt"
	"io"
	"strconv"
)

// input reads the format's numbers and strings. After an error, which stays in err,
// every method returns zero. So a loop over a count from the input must watch err.
type input struct {
	source io.Reader // nil if all is in buffer
	// buffer[next:] is unread, and sum covers all that came before buffer.
	buffer []byte
	next   int
	sum    uint64
	left   int64 // bytes unread, in buffer or source
	err    error

	// A string of over limit bytes is passed over, and sets tooLong.
	limit   uint64
	tooLong bool
	// expanding, if set, is told of a compressed string's size first. Its error ends all reading.
	expanding func(size int) error
}

func (in *input) fail(err error) {
	if in.err == nil {
		in.err = err
	}
}

// corruption is an ErrCorrupt, and says what was found.
type corruption string

func (c corruption) Error() string { return fmt.Sprintf("%v: %s", ErrCorrupt, string(c)) }
func (c corruption) Unwrap() error { return ErrCorrupt }

func (in *input) corrupt(format string, args ...any) {
	in.fail(corruption(fmt.Sprintf(format, args...)))
}

// has reports whether n more bytes can be read. No length is trusted beyond that.
func (in *input) has(n uint64) bool {
	if n > uint64(in.left) {
		in.fail(ErrTruncated)
	}
	return in.err == nil
}

// chunk returns the next bytes, at least one and at most n, until the next call.
func (in *input) chunk(n uint64) []byte {
	if in.next == len(in.buffer) {
		in.sum = checksum(in.sum, in.buffer)
		in.buffer, in.next = in.buffer[:min(int64(cap(in.buffer)), in.left)], 0
		if _, err := io.ReadFull(in.source, in.buffer); err != nil {
			in.fail(err)
		}
	}
	b := in.buffer[in.next:]
	b = b[:min(uint64(len(b)), n)]
	in.next, in.left = in.next+len(b), in.left-int64(len(b))
	return b
}

func (in *input) read(dst []byte) {
	for len(dst) > 0 && in.has(uint64(len(dst))) {
		dst = dst[copy(dst, in.chunk(uint64(len(dst)))):]
	}
}

func (in *input) skip(n uint64) {
	for n > 0 && in.has(n) {
		n -= uint64(len(in.chunk(n)))
	}
}

func (in *input) byte() byte {
	if !in.has(1) {
		return 0
	}
	return in.chunk(1)[0]
}

// little reads a little-endian integer of up to 8 bytes, with its sign.
func (in *input) little(size int) int64 {
	var b [8]byte
	in.read(b[:size])
	return signed(b[:size])
}

func signed(b []byte) int64 {
	var wide [8]byte
	copy(wide[8-len(b):], b)
	return int64(binary.LittleEndian.Uint64(wide[:])) >> (64 - 8*len(b))
}

// lengthOrCode reads a length, or the code of a string that is stored in a special way.
func (in *input) lengthOrCode() (n uint64, special bool) {
	var wide [8]byte
	switch first := in.byte(); {
	case first>>6 == 0, first>>6 == 3:
		return uint64(first & 63), first>>6 == 3
	case first>>6 == 1:
		return uint64(first&63)<<8 | uint64(in.byte()), false
	case first == 0x80:
		in.read(wide[4:])
	case first == 0x81:
		in.read(wide[:])
	default:
		in.corrupt("a length starts with %#x", first)
	}
	return binary.BigEndian.Uint64(wide[:]), false
}

func (in *input) length() uint64 {
	n, special := in.lengthOrCode()
	if special {
		in.corrupt("a string stands where a length should")
	}
	return n
}

func (in *input) skipLengths(n int) {
	for range n {
		in.length()
	}
}

// times reads a count, and does something that often.
func (in *input) times(do func()) {
	for n := in.length(); n > 0 && in.err == nil; n-- {
		do()
	}
}

// string returns bytes that the caller may keep.
func (in *input) string() []byte {
	const int32Code, lzfCode = 2, 3
	switch n, special := in.lengthOrCode(); {
	case !special:
		return in.bytes(n, n)
	case n <= int32Code:
		return decimal(in.little(1 << n))
	case n != lzfCode:
		in.corrupt("a string has the unknown encoding %d", n)
		return nil
	}
	stored, size := in.length(), in.length()
	compressed := in.bytes(stored, size)
	if compressed != nil && in.expanding != nil {
		in.fail(in.expanding(int(size)))
	}
	if compressed == nil || in.err != nil {
		return nil
	}
	b, ok := expand(compressed, int(size))
	if !ok {
		in.corrupt("a compressed string does not expand")
	}
	return b
}

// bytes reads what is stored for a string of some size, or returns nil.
func (in *input) bytes(stored, size uint64) []byte {
	if !in.has(stored) {
		return nil
	}
	if max(stored, size) > in.limit {
		in.tooLong = true
		in.skip(stored)
		return nil
	}
	b := make([]byte, stored)
	in.read(b)
	return b
}

func decimal(n int64) []byte { return strconv.AppendInt(nil, n, 10) }

// expand undoes LZF, a series of literal runs and of copies from earlier output.
func expand(src []byte, size int) (dst []byte, ok bool) {
	const bestRatio = 88 // three bytes copy at most 264
	if size > bestRatio*len(src) {
		return nil, false
	}
	dst = make([]byte, 0, size)
	for len(src) >= 2 && len(dst) < size {
		control := int(src[0])
		src = src[1:]
		n := control >> 5
		if n == 0 {
			if control >= len(src) {
				return nil, false
			}
			dst, src = append(dst, src[:control+1]...), src[control+1:]
			continue
		}
		if n == 7 {
			if n, src = n+int(src[0]), src[1:]; len(src) == 0 {
				return nil, false
			}
		}
		from := len(dst) - (control&31)<<8 - int(src[0]) - 1
		if src = src[1:]; from < 0 {
			return nil, false
		}
		// A copy may overlap its own output.
		for end := len(dst) + n + 2; len(dst) < end; {
			dst = append(dst, dst[from:min(len(dst), from+end-len(dst))]...)
		}
	}
	return dst, len(src) == 0 && len(dst) == size
}
