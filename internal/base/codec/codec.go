// Package codec has the two encodings used on the wire and on disk: varints
// for what is on every request's path, and CBOR for everything else.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/fxamacker/cbor/v2"
)

// ErrMalformed reports input that ends early or holds an impossible length.
var ErrMalformed = errors.New("malformed encoding")

// AppendUints appends each number as a varint.
func AppendUints(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

// AppendBytes appends b behind its length.
func AppendBytes(dst, b []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

// Flag returns 1 for true.
func Flag(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

// Reader takes values off the front of a buffer. After the first fault it
// returns zeros, so that callers check Err once.
type Reader struct {
	rest   []byte
	failed bool
}

// NewReader reads from b. The slices it returns are parts of b.
func NewReader(b []byte) Reader { return Reader{rest: b} }

// Uint reads an unsigned varint.
func (r *Reader) Uint() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Int reads a signed varint.
func (r *Reader) Int() int64 { return unsigned(r.Uint()) }

// Bool reads what Flag wrote.
func (r *Reader) Bool() bool { return r.Uint() != 0 }

// Take reads n bytes.
func (r *Reader) Take(n uint64) []byte {
	if n > uint64(len(r.rest)) {
		r.Fail()
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

// Bytes reads what AppendBytes wrote.
func (r *Reader) Bytes() []byte { return r.Take(r.Uint()) }

// Count reads the length of a list whose items take at least itemSize bytes,
// and refuses one that the rest of the buffer cannot hold.
func (r *Reader) Count(itemSize int) int {
	n := r.Uint()
	if n > uint64(len(r.rest)/itemSize) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Len returns the bytes that are left.
func (r *Reader) Len() int { return len(r.rest) }

// More reports whether any input is left.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.rest, r.failed = nil, true }

// Err reports whether any read failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

var (
	// Sorted maps make equal values encode equally.
	cborEncoder, _ = cbor.EncOptions{Sort: cbor.SortBytewiseLexical}.EncMode()
	cborDecoder, _ = cbor.DecOptions{MaxArrayElements: 1 << 20}.DecMode()
	// The library checks every length against the input before it allocates.
	strictDecoder, _ = cbor.DecOptions{
		MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid, ExtraReturnErrors: cbor.ExtraDecErrorUnknownField,
	}.DecMode()
)

// Opaque is bytes that are passed on unread. Unlike a slice, it can be compared.
type Opaque = cbor.ByteString

// Marshal encodes one of our own types as CBOR. Fields go by name, so later
// versions may add some.
func Marshal(v any) []byte {
	b, err := cborEncoder.Marshal(v)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", v, err))
	}
	return b
}

// Unmarshal decodes what Marshal wrote.
func Unmarshal(b []byte, v any) error {
	if err := cborDecoder.Unmarshal(b, v); err != nil {
		return fmt.Errorf("decode %T: %w", v, err)
	}
	return nil
}

// UnmarshalStrict is Unmarshal for what will be encoded again, and so must lose nothing:
// it refuses a field that v does not have, at any depth. A field that was ever stored must stay.
// It takes all that Marshal can write, however long, since a node must open what it has stored.
func UnmarshalStrict(b []byte, v any) error {
	if err := strictDecoder.Unmarshal(b, v); err != nil {
		return fmt.Errorf("decode %T: %w", v, err)
	}
	return nil
}
