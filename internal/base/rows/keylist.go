package rows

import "encoding/binary"

// keyBlockBytes is the size at which a keyList starts another block.
const keyBlockBytes = 256 << 10

// keyList has copies of keys, each behind its length. It grows by blocks, since one
// slice would for a moment take over twice the memory that its owner is charged for.
type keyList struct {
	full  [][]byte
	last  []byte
	count int
}

func (l *keyList) add(key []byte) {
	if len(l.last)+binary.MaxVarintLen32+len(key) > keyBlockBytes {
		l.full, l.last = append(l.full, l.last), make([]byte, 0, keyBlockBytes)
	}
	l.last = append(binary.AppendUvarint(l.last, uint64(len(key))), key...)
	l.count++
}

// all gives the keys in the order in which they were added.
func (l *keyList) all(yield func(key []byte) bool) {
	for i := range len(l.full) + 1 {
		block := l.last
		if i < len(l.full) {
			block = l.full[i]
		}
		for len(block) > 0 {
			length, start := binary.Uvarint(block)
			end := start + int(length)
			if !yield(block[start:end:end]) {
				return
			}
			block = block[end:]
		}
	}
}
