package replica

import (
	"cmp"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/disk"
)

// A member may pass a split without applying it: by a snapshot, or by its removal. It is a member of the child all the
// same, which may need its vote. So it leaves a hollow replica, which has no rows, and a log that ends before the split.
// To Raft that is a voter which is far behind. It never leads, attests or is copied, and a snapshot makes it whole.
// One that a recovery has overtaken leaves none: the child's own recovery has not counted on it.

// parting is what a replica that goes passes on to the children that it never had.
type parting struct {
	// depth is the greatest that its shard is known to have reached.
	depth cluster.Depth
	// doubt is its own from before it was set aside, which says nothing of its children.
	doubt uint64
}

func partingOf(r *Replica) *parting {
	return cmp.Or(r.parting, &parting{doubt: r.voice.doubt | r.state.Life&blankBit})
}

// leaveHollows is for a replica that the disk has just been told to drop, or to replace by one of some depth.
func leaveHollows(old *Replica, depth cluster.Depth) {
	h, was, p := old.host, &old.state, partingOf(old)
	if p.doubt&blankBit != 0 || !h.Spec.Valid(old.shard, depth) {
		return
	}
	for shard := range h.Spec.Children(old.shard, was.Config.Depth, depth) {
		s := State{
			Format: stateFormat, Life: h.draw(false), Replica: was.Replica, Hard: disk.HardState{Term: was.AppliedTerm, Commit: was.Applied},
			Applied: was.Applied, AppliedTerm: was.AppliedTerm, Config: was.Config, Admissions: was.Admissions, Hollow: true,
		}
		s.Config.Depth = h.Spec.BornAt(shard)
		r := h.newReplica(shard, s)
		if p.doubt == 0 {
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
