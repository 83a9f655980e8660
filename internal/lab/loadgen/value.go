package loadgen

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// MinValueBytes leaves room for an id, and for enough noise to tell keys apart.
const MinValueBytes = 16

// Format is a way to make values of an exact size that follow from an id and a
// salt for the key. So a value can be checked without having been kept.
type Format struct {
	Append func(dst []byte, salt, id uint64, size int) []byte
	// ID returns a value's id, if it is exactly what Append makes.
	ID func(value []byte, salt uint64, size int) (id uint64, ok bool)
}

// Noise does not compress.
var Noise = Format{AppendValue, ValueID}

// noise is a stream of incompressible words (wyrand).
type noise uint64

func newNoise(salt, id uint64) noise { return noise(Mix(Mix(salt) + id)) }

func (n *noise) next() uint64 {
	*n += 0xa0761d6478bd642f
	hi, lo := bits.Mul64(uint64(*n), uint64(*n)^0xe7037ed1a0b428db)
	return hi ^ lo
}

// Mix scrambles a number.
func Mix(x uint64) uint64 {
	n := noise(x)
	return n.next()
}

// AppendValue appends size bytes: the id, then noise that follows from the id
// and a salt for the key.
func AppendValue(dst []byte, salt, id uint64, size int) []byte {
	end := len(dst) + size
	dst = binary.LittleEndian.AppendUint64(slices.Grow(dst, size+8), id)
	for n := newNoise(salt, id); len(dst) < end; {
		dst = binary.LittleEndian.AppendUint64(dst, n.next())
	}
	return dst[:end]
}

// ValueID returns a value's id, if it is exactly what AppendValue makes.
func ValueID(value []byte, salt uint64, size int) (id uint64, ok bool) {
	if len(value) != size {
		return 0, false
	}
	id = binary.LittleEndian.Uint64(value)
	n := newNoise(salt, id)
	var diff uint64
	for value = value[8:]; len(value) >= 8; value = value[8:] {
		diff |= binary.LittleEndian.Uint64(value) ^ n.next()
	}
	last := n.next()
	for i, b := range value {
		diff |= uint64(b ^ byte(last>>(8*i)))
	}
	return id, diff == 0
}
