package hyperloglog

import "bytes"

// The dense encoding has four registers in each group of three bytes, the first in the lowest bits.
const (
	registerBits = 6
	registerMask = 1<<registerBits - 1
	groupBytes   = 3
	perGroup     = 4
	denseBytes   = headerBytes + registerCount/perGroup*groupBytes
)

func readGroup(packed []byte, group int) uint32 {
	b := packed[group*groupBytes:][:groupBytes]
	return uint32(b[0]) | uint32(b[1])<<8 | uint32(b[2])<<16
}

func writeGroup(packed []byte, group int, word uint32) {
	b := packed[group*groupBytes:][:groupBytes]
	b[0], b[1], b[2] = byte(word), byte(word>>8), byte(word>>16)
}

func (s *Sketch) mergeDense(packed []byte) {
	for group := range registerCount / perGroup {
		word := readGroup(packed, group)
		r := s.registers[group*perGroup:][:perGroup]
		r[0] = max(r[0], uint8(word&registerMask))
		r[1] = max(r[1], uint8(word>>registerBits&registerMask))
		r[2] = max(r[2], uint8(word>>(2*registerBits)&registerMask))
		r[3] = max(r[3], uint8(word>>(3*registerBits)))
	}
}

func (s *Sketch) appendDense(header []byte) []byte {
	value := make([]byte, denseBytes)
	copy(value, header)
	for group := range registerCount / perGroup {
		r := s.registers[group*perGroup:][:perGroup]
		word := uint32(r[0]) | uint32(r[1])<<registerBits | uint32(r[2])<<(2*registerBits) | uint32(r[3])<<(3*registerBits)
		writeGroup(value[headerBytes:], group, word)
	}
	return value
}

// addDense decodes only the registers of the elements. Most change nothing in a large count, and then nothing is copied.
func addDense(value []byte, elements [][]byte) (changed []byte) {
	for _, element := range elements {
		index, run := place(element)
		group, shift := index/perGroup, index%perGroup*registerBits
		word := readGroup(value[headerBytes:], group)
		if uint32(run) <= word>>shift&registerMask {
			continue
		}
		if changed == nil {
			changed = bytes.Clone(value)
			changed[headerBytes-1] |= staleBit
			value = changed
		}
		writeGroup(changed[headerBytes:], group, word&^(registerMask<<shift)|uint32(run)<<shift)
	}
	return changed
}
