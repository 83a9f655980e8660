package serve

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
)

func TestTheDoorLastsThroughCopiesAndSplits(t *testing.T) {
	var l Ledger
	for i, door := range []eval.Door{eval.Shuts, 0, eval.Opens, 0} {
		var copied Ledger
		if _, err := l.apply(&raftpb.Entry{Data: entry.AppendDoor(nil, door)}, nil, nil); err != nil {
			t.Fatal(err)
		} else if err := codec.Unmarshal(codec.Marshal(&l), &copied); err != nil {
			t.Fatal(err)
		}
		if child, want := copied.Halve(&entry.Division{}, 1), i < 2; copied.Shut != want || child.Shut != want {
			t.Errorf("after entry %d: got %v and %v, want %v", i, copied.Shut, child.Shut, want)
		}
	}
}
