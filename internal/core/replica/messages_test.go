package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// A leader sends ahead what a relay may still hold, and cannot know how much of that has arrived and committed.
func TestAnAppendThatStartsBelowTheCommitIndexIsTaken(t *testing.T) {
	n := startLoneNode(t, 1, nil, nil)
	var entries []*raftpb.Entry
	for index := uint64(2); index <= 5; index++ {
		entries = append(entries, &raftpb.Entry{Index: new(index), Term: new(uint64(2))})
	}
	m := wire.ShardMessage{Kind: wire.Append, From: 5, Term: 2, Index: 1, LogTerm: 1, Commit: 3, Entries: entries[:2]}
	n.hear(m)
	m.Entries = entries
	if r := n.hear(m); r.log.last() != 5 {
		t.Errorf("after an append up to entry 5 it is %v", r)
	}
}
