package replica

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// checkpointDisk keeps the last checkpoint, and never finishes it.
type checkpointDisk struct {
	disk.Disk
	carry  []disk.LogRecord
	shards []disk.ShardChanges
	// droppedFirst means that a shard was dropped before any checkpoint.
	droppedFirst bool
}

func (d *checkpointDisk) Checkpoint(carry []disk.LogRecord, shards []disk.ShardChanges, _ func()) {
	d.carry, d.shards = carry, shards
}

func (d *checkpointDisk) Drop(cluster.ShardID, rows.Span, func()) { d.droppedFirst = d.shards == nil }

// beginDraft returns a node whose first replicas have had their turn in a checkpoint.
func beginDraft(t *testing.T) (*follower5, *checkpointDisk) {
	t.Helper()
	n := newFollower5(t)
	d := &checkpointDisk{Disk: n.Host.Disk}
	n.Host.Disk, n.checkpoints.bytes = d, n.Memory.Checkpoint
	if wake := n.Flush(); wake != n.now || n.checkpoints.draft == nil || n.checkpoints.draft.next != draftReplicas {
		t.Fatalf("after one step the draft is %+v, and the next step is in %v", n.checkpoints.draft, wake-n.now)
	}
	return n, d
}

func TestACheckpointCarriesWhatReplicasDidAfterTheirTurns(t *testing.T) {
	n, d := beginDraft(t)
	entries := []*raftpb.Entry{{Index: new(uint64(2)), Term: new(uint64(2))}}
	n.hear(wire.ShardMessage{Kind: wire.Append, Shard: 1, From: 5, Term: 2, Index: 1, LogTerm: 1, Commit: 2, Entries: entries})
	n.hear(wire.ShardMessage{Kind: wire.Heartbeat, Shard: 2, From: 4, Term: 3})
	for d.shards == nil {
		n.settle()
	}
	if len(d.shards) != manyShards+1 || n.Replica(1).Applied() != 2 {
		t.Fatalf("it has %d shards, and the one that was written is %v", len(d.shards), n.Replica(1))
	}
	for _, stored := range d.shards {
		s, err := DecodeState(stored.State)
		if err != nil {
			t.Fatal(err)
		}
		log, gap := replay(&s, slices.DeleteFunc(slices.Clone(d.carry), func(rec disk.LogRecord) bool { return rec.Shard != stored.Shard }))
		if r := n.Replica(stored.Shard); gap || s.Hard != r.state.Hard || log.last() != r.log.last() {
			t.Errorf("a restart would find %+v and entries up to %d, of %v", s.Hard, log.last(), r)
		}
	}
}

func TestACheckpointGoesToTheDiskAheadOfADrop(t *testing.T) {
	n, d := beginDraft(t)
	if n.Drop(wire.Stray{Shard: 1, Replica: 1}); d.droppedFirst || len(d.shards) != manyShards+1 {
		t.Errorf("dropped first: %t, and the checkpoint has %d shards", d.droppedFirst, len(d.shards))
	}
}

func TestNodesCheckpointAtDifferentLengthsOfLog(t *testing.T) {
	var early []int
	for boot := range cluster.BootID(20) {
		early = append(early, startLoneNode(t, boot+1, nil, nil).checkpoints.early)
	}
	if spread, usual := slices.Max(early)-slices.Min(early), startLoneNode(t, 1, nil, nil).Memory.Checkpoint; spread < usual/8 || spread > usual/4 {
		t.Errorf("they are up to %d bytes apart, of %d", spread, usual)
	}
}
