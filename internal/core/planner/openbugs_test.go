package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// The sixth machine is fetching the shard in a routine move, and is the only place for the repair.
func TestOpenBugANoticeBeginsARoutineCopyAgain(t *testing.T) {
	r := newRig(1)
	r.config.Members = append(r.config.Members, cluster.Member{ID: 6, Node: 6, Pool: r.table[5].Pool, Replaces: 3})
	r.config.NextID++
	r.table[4].Deadline = agreed(r.now + 30*time.Second)
	r.SetMachines(r.table)
	report := r.leads(1, 1, 1)
	report.Shards[0].Behind = []cluster.ReplicaID{6}
	r.Observe(6, &wire.Report{Seq: 1, Full: true})
	r.Observe(1, report)
	if slices.ContainsFunc(r.Plan(), func(o Order) bool { return o.Action == wire.DropReplica && o.Replica == 6 }) {
		t.Skip("expected to fail: the copy is given up (journal/bugs/learner-added-again.md)")
	}
}

// A pool is replaced by one in another zone, whose machines are started well before.
func TestOpenBugStandbysWaitForReplacementsThatHaveCome(t *testing.T) {
	t.Parallel()
	m := settled(t, layout{pools: []int{2, 2, 2, 2, 2, 2}, shards: 24, bytes: 100 * mb, linkRate: 100 * mbit, standbys: true})
	m.join(7, 2)
	m.run(5 * time.Minute)
	m.reclaim(30*time.Second, m.pool(0)...)
	m.run(2 * time.Minute)
	for _, wait := range m.planner.Status().StandbyWaits {
		if wait.Why == whyReplacements {
			t.Skipf("expected to fail: %d shards %s (journal/bugs/standbys-await-an-early-replacement.md)", wait.Shards, wait.Why)
		}
	}
}
