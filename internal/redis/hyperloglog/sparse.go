package hyperloglog

import "encoding/binary"

// The sparse encoding is a list of runs of equal registers. Each number is stored less one:
//
//	00nnnnnn           up to 64 zeros
//	01nnnnnn nnnnnnnn  up to 16,384 zeros
//	1vvvvvnn           up to 4 registers of a value up to 32
const (
	longZerosBit, valueBit = 0x40, 0x80
	maxShortZeros          = 64
	maxValueRun            = 4
	maxSparseValue         = 32
	// maxSparseBytes is the length past which a value turns dense, as by default in Valkey.
	maxSparseBytes = 3000
)

func (s *Sketch) mergeSparse(runs []byte) error {
	index := 0
	for at := 0; at < len(runs); at++ {
		first := int(runs[at])
		switch {
		case first&valueBit != 0:
			value, end := uint8(first>>2%maxSparseValue+1), index+first%maxValueRun+1
			if end > registerCount {
				return ErrCorrupt
			}
			for ; index < end; index++ {
				s.registers[index] = max(s.registers[index], value)
			}
		case first&longZerosBit == 0:
			index += first + 1
		case at+1 == len(runs):
			return ErrCorrupt
		default:
			at++
			index += (first-longZerosBit)<<8 + int(runs[at]) + 1
		}
	}
	if index != registerCount {
		return ErrCorrupt
	}
	return nil
}

// appendSparse reports false if the sketch needs the dense encoding.
func (s *Sketch) appendSparse(value []byte) (_ []byte, fits bool) {
	for index := 0; index < registerCount; {
		register, length := s.registers[index], s.runAt(index)
		switch {
		case register > maxSparseValue:
			return nil, false
		case register > 0:
			length = min(length, maxValueRun)
			value = append(value, valueBit|(register-1)<<2|byte(length-1))
		case length > maxShortZeros:
			value = append(value, longZerosBit|byte((length-1)>>8), byte(length-1))
		default:
			value = append(value, byte(length-1))
		}
		if len(value) > maxSparseBytes {
			return nil, false
		}
		index += length
	}
	return value, true
}

// runAt counts the equal registers from an index on. It passes zeros eight at a time, since most are that.
func (s *Sketch) runAt(index int) int {
	register, end := s.registers[index], index
	for register == 0 && end+8 <= registerCount && binary.LittleEndian.Uint64(s.registers[end:]) == 0 {
		end += 8
	}
	for end < registerCount && s.registers[end] == register {
		end++
	}
	return end - index
}
