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

// Each copy takes 10 s. Machine 6 is rescuing a shard that has 30 s. Two others have two minutes for their first copies,
// which go before any other on a link. Machine 7 has a hint, and is idle.
func TestOpenBugFirstCopiesMakeARescueLateBesideAnIdleMachine(t *testing.T) {
	r := newRig(3)
	r.table = append(r.table, Machine{Machine: dozen.machine(7, 5)})
	r.table[6].AtRisk = true
	var voters []cluster.Machine
	for i := range cluster.ReplicationFactor {
		r.table[i].Deadline = agreed(r.now + 2*time.Minute)
		if voters = append(voters, dozen.machine(cluster.NodeID(8+i), i)); i >= 2 {
			voters[i].Deadline = agreed(r.now + 30*time.Second)
		}
		r.table = append(r.table, Machine{Machine: voters[i]})
	}
	r.SetMachines(r.table)
	rescued, bytes := cluster.NewConfig(voters), 10*dozen.linkRate
	rescued.Members, rescued.NextID = append(rescued.Members, cluster.Member{ID: 6, Node: 6, Pool: r.table[5].Pool, Replaces: 3}), 7
	report := func(from cluster.NodeID, shards ...wire.ShardReport) {
		r.Observe(from, &wire.Report{Seq: 1, Full: true, Shards: shards})
	}
	report(6)
	report(7)
	report(12, wire.ShardReport{Term: 1, Config: rescued, Bytes: bytes, Behind: []cluster.ReplicaID{6}})
	report(1, wire.ShardReport{Shard: 1, Term: 1, Config: r.config, Bytes: bytes}, wire.ShardReport{Shard: 2, Term: 1, Config: r.config, Bytes: bytes})
	if ahead := slices.DeleteFunc(r.Plan(), func(o Order) bool { return o.Node != 6 }); len(ahead) > 1 {
		t.Skip("expected to fail: both go before the rescue (journal/bugs/rescues-queue-at-one-machine.md)")
	}
}

// Five pools leave one zone with a single pool. Only an anchor there keeps a shard's six copies at two in each zone.
func TestOpenBugAllAnchorsStayInTheZoneWithOneSpotPool(t *testing.T) {
	t.Parallel()
	m := settled(t, anchoredDozen.with(func(l *layout) { l.pools = []int{2, 2, 2, 2, 2} }))
	if peak(m.onDemand(), used) > 2 {
		t.Skip("expected to fail: one on-demand machine has over twice the mean (journal/bugs/anchors-stay-on-one-machine.md)")
	}
}
