package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// No story can time this: the rejection must be overtaken by an acknowledgement, and arrive before the admission commits.
func TestALateRejectionFromANewMemberCostsNoSnapshot(t *testing.T) {
	w := &world{t: t, now: time.Second, memory: budget.ForNode(256 << 20), cuts: map[[2]cluster.NodeID]bool{}}
	for line := range strings.SplitSeq("cluster 6 5; stall snapshots 6; add 6 replacing 5; wait 500ms; stall log 2 3 4 5; unstall snapshots 6; wait 500ms", "; ") {
		words := strings.Fields(line)
		w.do(words[0], words[1:])
	}
	l := w.machine("1").replica().leader
	f := &l.replication.Followers[len(l.replication.Followers)-1]
	if f.Move.Fetching() || !f.Admission.Pending() {
		t.Fatalf("the member is %v, and awaits its admission: %t", f.Move.Stage(), f.Admission.Pending())
	}
	rejection := wire.ShardMessage{Kind: wire.AppendReply, From: f.ID, Term: l.term, Doubt: f.Admission.Doubt, Standing: f.Admission.Standing, Index: f.Match, Reject: true}
	l.onFollowerMessage(&rejection)
	if f.Move.Fetching() {
		t.Error("it must fetch again, for an entry that it has since acknowledged")
	}
	rejection.Doubt += 2
	l.onFollowerMessage(&rejection)
	if !f.Move.Fetching() {
		t.Error("another incarnation lacks that entry, and need not fetch")
	}
}
