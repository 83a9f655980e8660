package store

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/disk"
)

func TestABacklogIsWrittenInBoundedBatches(t *testing.T) {
	const count = 9
	l := &logWriter{wake: make(chan struct{}, 1), pending: batch{seq: 5}}
	entries := []*raftpb.Entry{{Data: make([]byte, fullBatchBytes/2)}}
	records := make([]disk.LogRecord, count)
	for i := range records {
		records[i] = disk.LogRecord{Life: uint64(i), Entries: entries}
	}
	l.append(records[:2], nil, nil)
	if first := l.append(records[2:], func() {}, nil); first != 6 {
		t.Errorf("the records after a full batch start in batch %d, want 6", first)
	}
	for seq, taken := uint64(5), 0; taken < count; seq++ {
		b, ok := l.take()
		if !ok || b.seq != seq || b.bytes > fullBatchBytes || b.records[0].Life != uint64(taken) {
			t.Fatalf("batch %d has %d bytes, want batch %d from record %d", b.seq, b.bytes, seq, taken)
		}
		if taken += len(b.records); (len(b.dones) == 1) != (taken == count) {
			t.Errorf("after %d of %d records, %d callers are told", taken, count, len(b.dones))
		}
	}
}
