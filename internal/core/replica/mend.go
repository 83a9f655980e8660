package replica

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
)

// A damaged replica keeps its log, its vote and the rows that it can read, and takes only the rest from
// another. So no copy is given up, and a shard heals as long as each row is sound somewhere.
//
// The rows that it keeps are as of some stored index, and the patch as of any later one of the same
// log. Every row that differs between the two is in a later checkpoint, once one has passed the patch's
// index, and those lie above both. The result is then exact. The node runs the steps (node/mend.go).

// mendsInPlace reports whether the disk can write the replica's rows again beside the damaged ones.
func (r *Replica) mendsInPlace() bool {
	_, able := r.host.Disk.(disk.Mender)
	return able && r.host.Disk.Free() > r.state.Ledger.Bytes
}

// NeedsMend reports whether the replica is running, is damaged, and can be mended in place.
func (r *Replica) NeedsMend() bool { return r.phase == running && r.Unreadable() && r.mendsInPlace() }

// Inspect begins a mend. It returns the least index of a patch.
func (r *Replica) Inspect(done func(disk.Mend)) (least uint64) {
	r.host.Disk.(disk.Mender).Inspect(r.span, done)
	return r.drafted
}

// PatchSources returns the nodes of the other members.
func (r *Replica) PatchSources() (nodes []cluster.NodeID) {
	for _, m := range r.state.Config.Members {
		if m.Node != r.host.self().ID {
			nodes = append(nodes, m.Node)
		}
	}
	return nodes
}

// AwaitPatch reports whether the replica has come as far as the state of a patch, and if so whether that is
// of its own log, which after a recovery it need not be. It brings on the checkpoint that it waits for.
func (r *Replica) AwaitPatch(s *State) (reached, fits bool) {
	if r.Applied() >= s.Applied && r.drafted < s.Applied {
		r.host.checkpoints.bytes = max(r.host.checkpoints.bytes, r.host.Memory.Checkpoint)
	}
	return r.stored >= s.Applied, s.AppliedTerm == r.state.AppliedTerm || r.log.has(s.Applied, s.AppliedTerm)
}

// FindReplica returns the first replica of some kind, or nil.
func (h *Host) FindReplica(kind func(*Replica) bool) *Replica {
	if i := slices.IndexFunc(h.ordered, kind); i >= 0 {
		return h.ordered[i]
	}
	return nil
}
