package store

import (
	"bytes"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/disk"
)

// recordsMark opens the records of a batch. Format 1 began with a varint in its
// shortest form, which this is not, so a migrated log may hold batches of both kinds.
var recordsMark = []byte{0x80, 0}

// appendRecord adds to a batch's records. The numbers are a codec record, so a field
// can be added at their end, and reads as zero from an older log.
func appendRecord(dst []byte, r *disk.LogRecord) []byte {
	if len(dst) == 0 {
		dst = append(dst, recordsMark...)
	}
	dst = codec.AppendRecord(dst, []uint64{uint64(r.Shard), r.Life, r.Hard.Term, uint64(r.Hard.Vote), r.Hard.Commit, r.PrevTerm})
	if dst = codec.AppendUints(dst, uint64(len(r.Entries))); len(r.Entries) > 0 {
		dst = codec.AppendUints(dst, r.Entries[0].GetIndex())
	}
	for _, e := range r.Entries {
		dst = codec.AppendBytes(codec.AppendUints(dst, e.GetTerm(), uint64(e.GetType())), e.Data)
	}
	return dst
}

// readRecords appends a batch's records to dst. They keep the body.
func readRecords(dst []disk.LogRecord, body []byte) ([]disk.LogRecord, error) {
	body, current := bytes.CutPrefix(body, recordsMark)
	r := codec.NewReader(body)
	for r.More() {
		var fields codec.Record
		next := r.Uint // format 1 had the same numbers, bare
		if current {
			fields = r.Record()
			next = fields.Uint
		}
		record := disk.LogRecord{
			Shard: cluster.ShardID(next()), Life: next(),
			Hard:     disk.HardState{Term: next(), Vote: cluster.ReplicaID(next()), Commit: next()},
			PrevTerm: next(),
		}
		if fields.More() {
			r.Fail() // it may be a promise, which must not be skipped
		}
		record.Entries = readEntries(&r)
		dst = append(dst, record)
	}
	return dst, r.Err()
}

func readEntries(r *codec.Reader) (entries []*raftpb.Entry) {
	const leastEntryBytes = 3
	count := r.Count(leastEntryBytes)
	if count == 0 {
		return nil
	}
	first := r.Uint()
	for i := range uint64(count) {
		entries = append(entries, &raftpb.Entry{Index: new(first + i), Term: new(r.Uint()), Type: new(raftpb.EntryType(r.Uint())), Data: r.Bytes()})
	}
	return entries
}
