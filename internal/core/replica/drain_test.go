package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/wal"
)

func TestAnEntryThatCameAtLeisureWaitsForAnothersSync(t *testing.T) {
	n := admittedLoneNode(t)
	r := n.Replica(0)
	hear := func(entries int, leisurely bool) {
		m := wire.ShardMessage{Kind: wire.Append, From: 5, Term: 2, Index: r.log.last(), LogTerm: 2, Leisurely: leisurely}
		if entries > 0 {
			m.Entries = []*raftpb.Entry{{Index: new(m.Index + 1), Term: new(uint64(2))}}
		}
		n.hear(m)
	}
	for name, end := range map[string]func(){
		"a prompt entry":     func() { hear(1, false) },
		"the leader's hurry": func() { hear(0, false) },
		"the time": func() {
			wake := n.Flush()
			if wake > n.now+wal.MostWait {
				t.Errorf("it would sleep for %v", wake-n.now)
			}
			n.Advance(n.now+wal.MostWait, cluster.Moment{})
			n.settle()
		},
	} {
		records := len(n.log)
		if hear(1, true); len(n.log) != records || len(r.promises) != 1 {
			t.Fatalf("before %s, %d records were written and %d promises wait", name, len(n.log)-records, len(r.promises))
		}
		if end(); len(n.log) == records || len(r.promises) != 0 {
			t.Fatalf("after %s, %d records were written and %d promises wait", name, len(n.log)-records, len(r.promises))
		}
	}
}
