package replica

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// mendableDisk has damage in every replica.
type mendableDisk struct {
	disk.Disk
	disk.Mender
	free int64
}

func (mendableDisk) Damaged(rows.Span) bool                                   { return true }
func (d mendableDisk) Free() int64                                            { return d.free }
func (mendableDisk) Drop(cluster.ShardID, rows.Span, func())                  {}
func (mendableDisk) Checkpoint([]disk.LogRecord, []disk.ShardChanges, func()) {}

func TestAMendWaitsForRoom(t *testing.T) {
	for _, free := range []int64{1 << 40, 0} {
		n := admittedLoneNode(t)
		n.Host.Disk = mendableDisk{Disk: n.Host.Disk, free: free}
		n.Replica(0).seekRepair()
		if n.settle(); n.Replica(0).NeedsMend() != (free > 0) {
			t.Errorf("with %d bytes free it is mended: %t", free, free == 0)
		}
	}
}

func TestAMendNeedsNoLeaderToBringTwoReplicasToOneEntry(t *testing.T) {
	// Each replica has entry 3, and lost its leader before it heard of that commit.
	leaderless := func() (*loneNode, *Replica) {
		n := admittedLoneNode(t)
		r := n.hearAdmission(2, 0xbeef0, 2)
		r.election.LoseLeader()
		n.settle()
		return n, r
	}
	n, r := leaderless()
	n.Host.Disk = mendableDisk{Disk: n.Host.Disk, free: 1 << 40}
	patch := State{Applied: 3, AppliedTerm: 2, Config: cluster.Config{Version: cluster.RecoveryLeap}}
	r.AwaitPatch(&patch)
	if n.settle(); r.Applied() != 2 {
		t.Errorf("a patch from after a recovery takes it to %v", r)
	}
	patch.Config = r.state.Config
	r.AwaitPatch(&patch)
	if n.settle(); r.Applied() != 3 {
		t.Errorf("a patch as of entry 3 leaves it at %v", r)
	}
	n.sent = nil
	r.seekRepair()
	n.settle()
	source, _ := leaderless()
	for _, m := range n.sent {
		if m.Kind == wire.Settled {
			m.From = 2
			source.hear(m)
		}
	}
	if r := source.Replica(0); r.Applied() != 3 {
		t.Errorf("its source stays at %v", r)
	}
}
