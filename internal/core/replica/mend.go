package replica

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A damaged replica has stored rows that cannot be read. Only the requests that meet those are turned away.
// It keeps its log, its vote and the rows that it can read, and takes only the rest from others.
// So no copy is given up, and a shard heals as long as each row is sound somewhere.
//
// The rows that it keeps are as of some stored index, and each patch as of any later one of the same
// log. Every row that differs between any two is in a later checkpoint, once one has passed the patches'
// indexes, and those lie above all. The result is then exact. The node runs the steps (node/mend.go).

// Unreadable reports whether the disk has found damage in the replica's rows.
func (r *Replica) Unreadable() bool { return r.host.Disk.Damaged(r.span) }

// seekRepair takes a damaged replica's next step. Each upkeep repeats it, so its messages may be lost.
func (r *Replica) seekRepair() {
	if r.phase != running || !r.Unreadable() {
		r.serving.SetMending(false)
		return
	}
	if l := r.leader; l == nil {
		r.readySources()
	} else if f := l.transfer.ChooseSuccessor(); f != nil && l.mayChange() {
		l.transfer.Offer(f, false)
	}
}

// NeedsMend reports whether the replica is running, is damaged, and can be mended now.
// A machine that lacks the room is full, so the planner moves replicas away until it has some.
func (r *Replica) NeedsMend() bool {
	return r.phase == running && r.unstoredSplits == 0 && !r.state.Hollow && r.Unreadable() && r.host.Disk.Free() > r.StoredBytes()
}

// Damaged returns the shards of the replicas that are Unreadable, in order.
func (h *Host) Damaged() (shards []cluster.ShardID) {
	if d, able := h.Disk.(disk.Whole); able && d.Whole() {
		return nil
	}
	for _, r := range h.ordered {
		if r.phase == running && r.Unreadable() {
			shards = append(shards, r.shard)
		}
	}
	slices.Sort(shards)
	return shards
}

// Inspect begins a mend. It returns the least index of a patch.
func (r *Replica) Inspect(done func(disk.Mend)) (least uint64) {
	r.host.Disk.(disk.Mender).Inspect(r.span, done)
	r.serving.SetMending(true)
	if r.state.Ledger.Feed != nil {
		return r.Applied() // no checkpoint will have the changes that came and went since the last
	}
	return r.drafted
}

// Verify reads the stored rows through, after which Facts tells of any bad block. It may call done at once.
func (r *Replica) Verify(done func()) {
	mender, able := r.host.Disk.(disk.Mender)
	if !able {
		done()
		return
	}
	mender.Verify(r.span, func() {
		if r.Unreadable() {
			r.findLostHashes(done)
		} else {
			done()
		}
	})
}

// readySources has the other members apply what this one has, if no leader will. Only then can they give it a patch.
func (r *Replica) readySources() {
	for _, m := range r.state.Config.Members {
		if m.ID != r.ID() && r.election.Leader() == 0 {
			r.send(&wire.ShardMessage{Kind: wire.Settled, To: m.ID, Term: r.Term(), Index: r.Applied(), LogTerm: r.state.AppliedTerm, Reject: true})
		}
	}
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
	if r.phase == running && !r.state.Config.Predates(&s.Config) { // a recovery applies entries that had not committed
		r.election.Step(&wire.ShardMessage{Kind: wire.Settled, Index: s.Applied, LogTerm: s.AppliedTerm, Reject: true})
		r.drain()
	}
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
