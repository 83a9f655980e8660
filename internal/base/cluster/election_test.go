package cluster

import (
	"bytes"
	"testing"

	"github.com/spotkv/spotkv/internal/base/codec"
)

func TestARevivalKeepsItsEarlierFormUnlessItHasAnElection(t *testing.T) {
	plain := Revival{Shard: 1, From: 2, At: 3, Index: 4}
	earlier := codec.Marshal([]any{1, 2, 3, false, 4, 0, false})
	if !bytes.Equal(codec.Marshal(plain), earlier) {
		t.Errorf("it is written as %x, want %x", codec.Marshal(plain), earlier)
	}
	elected := plain
	elected.Election = Election{WriteTerm: 5, WriteIndex: 6, Term: 7, Voters: [MaxMembers]ReplicaID{1, 0, 3}}
	for _, want := range []Revival{plain, elected} {
		var got Revival
		err := codec.UnmarshalStrict(codec.Marshal(want), &got)
		if err != nil || got != want {
			t.Errorf("read %v and %v, want %v", got, err, want)
		}
	}
	if codec.Unmarshal(codec.Marshal([]any{1, 2, 3}), new(Revival)) == nil {
		t.Error("a third form is read")
	}
	inRoute := History{Version: 3, Revivals: []Revival{plain}}
	if inRoute.Parted(History{Version: 3, Revivals: []Revival{elected}}) {
		t.Error("a route has parted from its own configuration")
	}
}
