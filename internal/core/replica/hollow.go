package replica

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/disk"
)

// A member may pass a split without applying it: by a snapshot, or by its removal. It is a member of the child all the
// same, which may need its vote. So it leaves a hollow replica, which has no rows, and a log that ends before the split.
// To Raft that is a voter which is far behind. It never leads, attests or is copied, and a snapshot makes it whole.

// leaveHollows is for a replica that the disk has just been told to replace or drop, and whose shard has reached a depth.
func leaveHollows(old *Replica, depth cluster.Depth) {
	h, was := old.host, &old.state
	if (was.Life|old.voice.doubt)&blankBit != 0 || !h.Spec.Valid(old.shard, depth) {
		return
	}
	for shard := range h.Spec.Children(old.shard, was.Config.Depth, depth) {
		s := State{
			Format: stateFormat, Life: h.draw(false), Replica: was.Replica, Hard: disk.HardState{Term: was.AppliedTerm, Commit: was.Applied},
			Applied: was.Applied, AppliedTerm: was.AppliedTerm, Config: was.Config, Admissions: was.Admissions, Hollow: true,
		}
		s.Config.Depth = h.Spec.BornAt(shard)
		r := h.newReplica(shard, s)
		if old.voice.doubt == 0 {
			r.voice.doubt = 0
		}
		h.put(r)
		h.Disk.Install(shard, r.span, codec.Marshal(&s), nil, func() { h.startIfCurrent(r) })
	}
}

// splitsByLog has a replica apply the splits in its log that a snapshot shows to have committed, and reports
// whether there were any. It may have helped to save them, so its rows of the upper half must not be thrown away.
func splitsByLog(r *Replica, snapshot *State) bool {
	for _, at := range slices.Backward(snapshot.Splits) {
		if at.Index > r.Applied() && r.log.has(at.Index, at.Term) && r.leader == nil {
			r.raft.Commit(at.Index)
			r.drain()
			return true
		}
	}
	return false
}

// Hollow reports whether the replica has only a vote, and no rows.
func (r *Replica) Hollow() bool { return r.state.Hollow }
