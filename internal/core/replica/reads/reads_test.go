package reads

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
)

func TestSummary(t *testing.T) {
	change := func(index uint64, now cluster.Millis, hashes ...uint64) *raftpb.Entry {
		changes := rows.NewLayer()
		for _, hash := range hashes {
			changes.Set(rows.Change{Key: cluster.AppendRowPrefix(nil, hash)}) // a deletion is a write too
		}
		return &raftpb.Entry{Index: &index, Data: entry.AppendRows(entry.AppendTime(nil, now), changes)}
	}
	s := NewSummary(10, 500)
	s.Add([]*raftpb.Entry{change(11, 600, 1, 2), change(12, 550, 2+wire.Buckets), change(13, 0)})
	for bucket, want := range map[wire.Bucket]uint64{wire.BucketOf(1): 11, wire.BucketOf(2): 12, wire.BucketOf(3): 10, 0: 13} {
		if s.Written[bucket] != want {
			t.Errorf("bucket %d was written at %d, want %d", bucket, s.Written[bucket], want)
		}
	}
	if s.Time != 600 || s.Membership != 0 {
		t.Errorf("time %d and membership %d, want 600 and 0", s.Time, s.Membership)
	}
	for _, e := range []*raftpb.Entry{
		{Index: new(uint64(14)), Data: entry.AppendAdmission(nil, 1, 1)}, {Index: new(uint64(15)), Type: raftpb.EntryConfChangeV2.Enum()},
	} {
		if s.Add([]*raftpb.Entry{e}); s.Membership != e.GetIndex() {
			t.Errorf("membership changed at %d, want %d", s.Membership, e.GetIndex())
		}
	}
}
