package reads

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
)

func TestAReadNeedsARoundBegunAfterIt(t *testing.T) {
	var q Rounds[string]
	want := func(confirmed uint64, want string) {
		t.Helper()
		got := ""
		q.Release(func(round uint64) bool { return round <= confirmed }, func(read string) { got += read })
		if got != want {
			t.Errorf("round %d releases %q, want %q", confirmed, got, want)
		}
	}
	q.Add("a")
	q.Add("b")
	want(9, "") // no round has begun
	due := q.Due()
	if q.Begin(); !due || q.Due() {
		t.Error("one round must be due for both, and be the only one")
	}
	q.Add("c")
	due = q.Due()
	if q.Begin(); !due || q.Latest() != 2 {
		t.Error("a later read must get a second round beside the first")
	}
	want(0, "")
	want(1, "ab")
	q.Add("d")
	want(2, "c")
	if q.Len() != 1 || *q.Oldest() != "d" || q.Pop() != "d" || q.Due() {
		t.Error("only the last read must be left")
	}
}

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
