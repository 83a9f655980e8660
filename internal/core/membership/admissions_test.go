package membership

import (
	"maps"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
)

func TestAdmissions(t *testing.T) {
	admit := func(index uint64, id cluster.ReplicaID, nonce uint64) *raftpb.Entry {
		return &raftpb.Entry{Index: &index, Data: entry.AppendAdmission(nil, id, nonce)}
	}
	first := Admissions(nil).After(admit(5, 1, 0xa), &raftpb.Entry{Data: entry.AppendTime(nil, 1)}, admit(7, 2, 0xb))
	// A repeated nonce moves no token.
	later := first.After(admit(8, 1, 0xa), admit(9, 2, 0xc))
	if want := (Admissions{1: {Token: 5, Nonce: 0xa}, 2: {Token: 9, Nonce: 0xc}}); !maps.Equal(later, want) {
		t.Errorf("admissions are %v, want %v", later, want)
	}
	if !later.Supersede(2, 7) || later.Supersede(2, 9) || later.Supersede(2, 10) || later.Supersede(3, 0) {
		t.Error("only a token before a member's latest must be superseded")
	}
	within := later.Within(&cluster.Config{NextID: 3, Members: []cluster.Member{{ID: 1}}})
	if first.Latest() != 7 || later.Latest() != 9 || within.Latest() != 5 {
		t.Errorf("the latest tokens are %d, %d and %d; want 7, 9 and 5, none changed in place", first.Latest(), later.Latest(), within.Latest())
	}
}
