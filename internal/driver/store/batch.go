package store

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/wire"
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

func appendRecord(dst []byte, r *disk.LogRecord) []byte {
	dst = codec.AppendUints(dst, uint64(r.Shard), r.Life, r.Hard.Term, uint64(r.Hard.Vote), r.Hard.Commit, r.PrevTerm)
	return wire.AppendEntries(dst, r.Entries)
}

// readRecords appends a batch's records to dst. They keep the body.
func readRecords(dst []disk.LogRecord, body []byte) ([]disk.LogRecord, error) {
	r := codec.NewReader(body)
	for r.More() {
		dst = append(dst, disk.LogRecord{
			Shard: cluster.ShardID(r.Uint()), Life: r.Uint(),
			Hard:     disk.HardState{Term: r.Uint(), Vote: cluster.ReplicaID(r.Uint()), Commit: r.Uint()},
			PrevTerm: r.Uint(), Entries: wire.ReadEntries(&r),
		})
	}
	return dst, r.Err()
}
