package node

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/membership"
	"github.com/spotkv/spotkv/internal/core/replica"
	"github.com/spotkv/spotkv/internal/core/replica/wal"
)

// stoppedDisk returns the disk of node 1 after a graceful stop that nodes 2 and 3 witness. It has one admitted voter.
func stoppedDisk() disk.Contents {
	var log wal.Batcher[int]
	log.Marks = wal.NewMarks(nil, 5<<32)
	log.Stamp()
	records := log.Close(0, epoch)
	log.Synced()
	machines := []cluster.Machine{{ID: 1, Pool: "1"}, {ID: 2, Pool: "2"}, {ID: 3, Pool: "3"}}
	id := identity{
		Format: identityFormat, Self: machines[0], Spec: cluster.Spec{ID: 7, Shards: 1, Cells: 1}, Machines: machines, Atlas: cluster.Atlas{{}},
		Stop: &stopRecord{Mark: log.Marks.Stop(), Witnesses: []cluster.NodeID{2, 3}},
	}
	state := replica.State{
		Format: 1, Life: 2, Replica: 1, Hard: disk.HardState{Term: 1, Commit: 1}, Applied: 1, AppliedTerm: 1, Config: cluster.NewConfig(machines),
		Admissions: membership.Admissions{1: {Token: 1, Nonce: uint64(log.Marks.Lineage())<<32 | 2}},
	}
	return disk.Contents{Identity: codec.Marshal(&id), Log: records, States: map[cluster.ShardID][]byte{0: codec.Marshal(&state)}}
}

// A recovery rebuilds a shard because its survivors cannot elect a leader. If one of them resumed
// afterwards they might, and the shard would have two histories.
func TestNoSurvivorResumesAfterARecoveryHasCountedIt(t *testing.T) {
	start := func(w *seedWorld, contents disk.Contents) *Node {
		env := Env{Network: w, Disk: w, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler)}
		options := Options{Machine: cluster.Machine{Pool: "1"}, Memory: budget.ForNode(32 << 20)}
		n, err := New(options, env, contents, cluster.Now{Mono: time.Second, Wall: epoch})
		if err != nil {
			t.Fatal(err)
		}
		n.Advance(cluster.Now{Mono: time.Minute, Wall: epoch.Add(time.Minute)})
		return n
	}
	tell := func(n *Node, from cluster.NodeID, c wire.Control) {
		n.Receive(&wire.Frame{Header: wire.Header{Cluster: 7, From: from, To: 1}, Control: []wire.Control{c}})
	}
	resumes := func(n *Node) bool {
		grant := &wire.ClaimReply{Claim: wire.Claim{Batch: uint64(epoch) << 8, Claimant: n.host.Lineage()}, Granted: true}
		tell(n, 2, grant)
		tell(n, 3, grant)
		return !n.Replicas()[0].Doubtful()
	}
	if !resumes(start(&seedWorld{}, stoppedDisk())) {
		t.Fatal("it does not resume even without a recovery")
	}
	w, contents := &seedWorld{}, stoppedDisk()
	n := start(w, contents)
	if tell(n, 99, &wire.Fence{Nodes: []cluster.NodeID{4}}); resumes(n) {
		t.Error("it resumed after the fence")
	}
	if contents.Identity = w.identities[0]; resumes(start(&seedWorld{}, contents)) {
		t.Error("its next start resumed")
	}
}
