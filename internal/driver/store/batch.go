package store

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

const batchHeaderBytes = 32

// batchHeader opens a batch: the records that went to disk in one write.
type batchHeader struct {
	// salt is drawn for each directory, so no stored value can pass for a header.
	salt uint64
	// seq rises by one with each batch. A batch is written only once the one
	// before is durable, so a later header proves that a gap is damage.
	seq uint64
	// spare is the segment in which the log goes on, or zero if none is ready.
	spare       segmentID
	size, check uint32 // of the records
}

func (h batchHeader) put(b []byte) {
	binary.LittleEndian.PutUint64(b, h.salt)
	binary.LittleEndian.PutUint64(b[8:], h.seq)
	binary.LittleEndian.PutUint32(b[16:], uint32(h.spare))
	binary.LittleEndian.PutUint32(b[20:], h.size)
	binary.LittleEndian.PutUint32(b[24:], h.check)
	binary.LittleEndian.PutUint32(b[28:], crc32.Checksum(b[:28], castagnoli))
}

func readBatchHeader(b []byte) (batchHeader, bool) {
	le := binary.LittleEndian
	if len(b) < batchHeaderBytes || le.Uint32(b[28:]) != crc32.Checksum(b[:28], castagnoli) {
		return batchHeader{}, false
	}
	return batchHeader{le.Uint64(b), le.Uint64(b[8:]), segmentID(le.Uint32(b[16:])), le.Uint32(b[20:]), le.Uint32(b[24:])}, true
}

// scanBatches visits every sound header in a segment, whatever lies between
// them, and says whether its records are whole.
func scanBatches(segment []byte, salt uint64, visit func(h batchHeader, body []byte, whole bool)) {
	mark := binary.LittleEndian.AppendUint64(nil, salt)
	for {
		at := bytes.Index(segment, mark)
		if at < 0 {
			return
		}
		h, ok := readBatchHeader(segment[at:])
		if !ok {
			segment = segment[at+1:]
			continue
		}
		segment = segment[at+batchHeaderBytes:]
		if uint64(h.size) > uint64(len(segment)) || crc32.Checksum(segment[:h.size], castagnoli) != h.check {
			visit(h, nil, false)
			continue
		}
		visit(h, segment[:h.size], true)
		segment = segment[h.size:]
	}
}
