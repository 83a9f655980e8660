package replica

import (
	"slices"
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

func (mendableDisk) Damaged(rows.Span) bool                  { return true }
func (d mendableDisk) Free() int64                           { return d.free }
func (mendableDisk) Drop(cluster.ShardID, rows.Span, func()) {}

func TestAReplicaThatCanBeMendedIsNotDeleted(t *testing.T) {
	for _, free := range []int64{1 << 40, 0} {
		n := admittedLoneNode(t)
		n.Host.Disk = mendableDisk{Disk: n.Host.Disk, free: free}
		n.Replica(0).seekRepair()
		if r := n.hear(wire.ShardMessage{Kind: wire.Discard, From: 5, Term: 2}); r == nil {
			t.Errorf("with %d bytes free it has deleted itself", free)
		} else if r.NeedsMend() != (free > 0) {
			t.Errorf("with %d bytes free it is mended: %t", free, r.NeedsMend())
		}
		if slices.ContainsFunc(n.sent, func(m wire.ShardMessage) bool { return m.Kind == wire.Damaged }) {
			t.Errorf("with %d bytes free it has asked to be deleted", free)
		}
	}
}
