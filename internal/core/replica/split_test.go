package replica

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// The child may have kept the member that its parent has removed, and may need its vote.
func TestAReplicaThatIsSetAsideBearsAChildThatVotes(t *testing.T) {
	for _, wasBlank := range []bool{false, true} {
		w := newStory(t)
		w.do("cluster", []string{"5", "5"})
		h := w.machine("2").host
		parent := h.Replica(0)
		parent.voice.beginDoubt(wasBlank)
		h.SetAside(wire.ReplicaName{Replica: parent.ID()})
		division, _ := parent.serving.DivideNow()
		parent.state.Config.Depth++
		if child := halve(parent, parent.log.end(), division).Facts(); !child.Doubtful || child.Damaged != wasBlank {
			t.Errorf("blank before: %t. Its child is doubtful: %t, and blank: %t", wasBlank, child.Doubtful, child.Damaged)
		}
	}
}

// Only this replica has heard of the split, so the recovery has given its shard the child's hashes again.
func TestAReplicaLeavesNoChildThatARecoveryHasUndone(t *testing.T) {
	const rebuilt = 2 * cluster.RecoveryLeap
	for way, remove := range map[string]func(*Replica){
		"the planner": func(r *Replica) { r.host.Drop(wire.Stray{Replica: r.ID(), NextID: rebuilt}) },
		"the leader":  func(r *Replica) { r.onRemoved(&wire.ShardMessage{Term: rebuilt, Hint: rebuilt}); r.drain() },
	} {
		w := newStory(t)
		w.do("cluster", []string{"5", "5"})
		h := w.machine("2").host
		h.Format = cluster.BuildFormats.Newest
		h.Replica(0).onRemoved(&wire.ShardMessage{Reject: true, Commit: 1})
		if remove(h.Replica(0)); !h.Empty() {
			t.Errorf("removed by %s, it leaves the shards %v", way, ShardsOn(h))
		}
	}
}
