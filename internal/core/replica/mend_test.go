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
}

func (mendableDisk) Damaged(rows.Span) bool                  { return true }
func (mendableDisk) Free() int64                             { return 1 << 40 }
func (mendableDisk) Drop(cluster.ShardID, rows.Span, func()) {}

func TestAReplicaThatCanBeMendedIsNotDeleted(t *testing.T) {
	n := admittedLoneNode(t)
	n.Host.Disk = mendableDisk{Disk: n.Host.Disk}
	n.Replica(0).seekRepair()
	if r := n.hear(wire.ShardMessage{Kind: wire.Discard, From: 5, Term: 2}); r == nil {
		t.Error("it has deleted itself")
	}
	if slices.ContainsFunc(n.sent, func(m wire.ShardMessage) bool { return m.Kind == wire.Damaged }) {
		t.Error("it has asked to be deleted")
	}
}
