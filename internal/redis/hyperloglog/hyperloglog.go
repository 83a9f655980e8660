// Package hyperloglog counts distinct elements in at most 12 KiB, with a standard error of 0.81%.
// Its hash and its two encodings are those of Redis and Valkey, so values pass between them and can be merged.
//
// A value is a header and 16,384 registers. A register has the longest run of zero bits, plus one, that the hash of any of its elements began with.
// The dense encoding packs each register into six bits. The sparse one, for small counts, lists runs of equal registers.
package hyperloglog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/bits"
)

const (
	indexBits     = 14
	registerCount = 1 << indexBits
	// maxRegister is what a hash gives whose other bits are all zero.
	maxRegister = 64 - indexBits + 1

	// The header is the magic, the encoding, three unused bytes, and a cached count in little-endian order.
	magic         = "HYLL"
	encodingAt    = len(magic)
	cacheAt       = 8
	headerBytes   = 16
	dense, sparse = 0, 1
	// staleBit is set in the header's last byte when the cached count is out of date.
	staleBit = 0x80
)

var (
	// ErrForeign means that a string is no HyperLogLog.
	ErrForeign = errors.New("not a HyperLogLog")
	// ErrCorrupt means that it has the header of one, but not the registers.
	ErrCorrupt = errors.New("corrupt HyperLogLog")
)

// Sketch is a decoded HyperLogLog. The zero value is empty.
type Sketch struct {
	registers [registerCount]uint8
	// dense means that it has taken in a dense value, and so stays dense.
	dense bool
}

// Check returns ErrForeign unless a string has the header and the length of a HyperLogLog.
func Check(value []byte) error {
	if len(value) < headerBytes || !bytes.HasPrefix(value, []byte(magic)) {
		return ErrForeign
	}
	if value[encodingAt] == sparse || (value[encodingAt] == dense && len(value) == denseBytes) {
		return nil
	}
	return ErrForeign
}

// Merge takes in all the elements of a value.
func (s *Sketch) Merge(value []byte) error {
	err := Check(value)
	if err != nil {
		return err
	}
	if value[encodingAt] == sparse {
		return s.mergeSparse(value[headerBytes:])
	}
	s.dense = true
	s.mergeDense(value[headerBytes:])
	return nil
}

// Encode returns the sketch as a value with no cached count. Equal sketches give equal bytes.
func (s *Sketch) Encode() []byte {
	header := make([]byte, headerBytes)
	copy(header, magic)
	header[headerBytes-1] = staleBit
	if !s.dense {
		value, fits := s.appendSparse(header)
		if fits {
			value[encodingAt] = sparse
			return value
		}
	}
	return s.appendDense(header)
}

// Add returns a value with some more elements, or nil if they change no register. It leaves the old value as it is.
func Add(value []byte, elements [][]byte) ([]byte, error) {
	err := Check(value)
	if err != nil {
		return nil, err
	}
	if value[encodingAt] == dense {
		return addDense(value, elements), nil
	}
	var s Sketch
	err = s.mergeSparse(value[headerBytes:])
	if err != nil {
		return nil, err
	}
	changed := false
	for _, element := range elements {
		index, run := place(element)
		changed = changed || run > s.registers[index]
		s.registers[index] = max(s.registers[index], run)
	}
	if !changed {
		return nil, nil
	}
	return s.Encode(), nil
}

// Count estimates how many elements a value has.
func Count(value []byte) (int64, error) {
	err := Check(value)
	if err != nil {
		return 0, err
	}
	if value[headerBytes-1]&staleBit == 0 {
		return int64(binary.LittleEndian.Uint64(value[cacheAt:])), nil
	}
	var s Sketch
	err = s.Merge(value)
	return s.Count(), err
}

// Canonical returns bytes that are equal for HyperLogLogs with equal registers, whatever their encodings and caches.
// It returns any other string as it is.
func Canonical(value []byte) []byte {
	if Check(value) != nil {
		return value
	}
	s := Sketch{dense: true}
	if s.Merge(value) != nil {
		return value
	}
	return s.Encode()
}

// place returns an element's register, and the value that it raises that to.
func place(element []byte) (index int, run uint8) {
	hash := murmur64A(element)
	const stop = 1 << (maxRegister - 1)
	return int(hash % registerCount), uint8(bits.TrailingZeros64(hash>>indexBits|stop) + 1)
}

// murmur64A is Austin Appleby's MurmurHash64A, with the seed that Redis uses.
func murmur64A(data []byte) uint64 {
	const (
		seed       = 0xadc83b19
		multiplier = 0xc6a4a7935bd1e995
		shift      = 47
	)
	hash := seed ^ uint64(len(data))*multiplier
	for ; len(data) >= 8; data = data[8:] {
		word := binary.LittleEndian.Uint64(data) * multiplier
		word = (word ^ word>>shift) * multiplier
		hash = (hash ^ word) * multiplier
	}
	if len(data) > 0 {
		var tail [8]byte
		copy(tail[:], data)
		hash = (hash ^ binary.LittleEndian.Uint64(tail[:])) * multiplier
	}
	hash = (hash ^ hash>>shift) * multiplier
	return hash ^ hash>>shift
}
