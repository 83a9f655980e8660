package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/core/replica/serve"
)

// A member may pass a split without applying it: by a snapshot, or by its removal. It is a member of the child all the
// same, which may need its vote. So it leaves a hollow replica, whose log ends before the split.
// To Raft that is a voter which is far behind. It never leads, attests or is copied to a member, and a snapshot makes it whole.
// Until then it keeps its old rows as a relic, for a recovery that finds nothing better. A doomed machine salvages that too.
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

// forgetUndoneSplits is for a replica that is about to be deleted on the word of a shard with some depth, which has given some id.
// A recovery may have known of fewer splits than the replica has been told of. Those children have ceased to be.
func forgetUndoneSplits(r *Replica, depth cluster.Depth, id cluster.ReplicaID) {
	if r.parting != nil && r.state.Config.PredatesReplica(id) {
		r.parting.depth = min(r.parting.depth, depth)
	}
}

// leaveHollows is for a replica that the host has just removed, or replaced by one of some depth and state.
// It reports whether that has missed any children. If so it has had the disk make the whole change.
func leaveHollows(old *Replica, depth cluster.Depth, state []byte, staged disk.Staged) bool {
	h, was, p := old.host, old.state, partingOf(old)
	if !h.Spec.Valid(old.shard, depth) || depth <= was.Config.Depth {
		return false
	}
	relics, blank := cutRelics(old, depth), p.doubt&blankBit != 0
	if blank && relics == nil {
		return false
	}
	var heirs []disk.ShardChanges
	var made []*Replica
	for shard := range h.Spec.Children(old.shard, was.Config.Depth, depth) {
		s := State{
			Format: stateFormat, Life: h.draw(blank), Replica: was.Replica, Hard: disk.HardState{Term: was.AppliedTerm, Commit: was.Applied},
			Applied: was.Applied, AppliedTerm: was.AppliedTerm, Config: was.Config, Admissions: was.Admissions, Hollow: true,
			Relic: relics != nil, Ledger: relics[shard].ledger,
		}
		s.Config.Depth = h.Spec.BornAt(shard)
		r := h.newReplica(shard, s)
		if p.doubt == 0 {
			r.voice.doubt = 0
		}
		h.put(r)
		heirs = append(heirs, disk.ShardChanges{Shard: shard, Span: r.span, State: codec.Marshal(&s), RowBytes: s.Ledger.Bytes, Rows: relics[shard].unstored})
		made = append(made, r)
	}
	start := func(replicas ...*Replica) func() {
		return func() {
			for _, r := range replicas {
				h.startIfCurrent(r)
			}
		}
	}
	if state != nil {
		made = append(made, h.replicas[old.shard])
	}
	span := h.Spec.Hashes(old.shard, depth).Span()
	if relics != nil {
		h.Disk.Bequeath(old.shard, span, state, staged, heirs, start(made...))
		return true
	}
	h.Disk.Bequeath(old.shard, span, state, staged, nil, start(made[len(heirs):]...))
	for i, heir := range heirs {
		h.Disk.Install(heir.Shard, heir.Span, heir.State, nil, start(made[i]))
	}
	return true
}

// relic is a child's part of a replica from before its birth, besides the stored rows.
type relic struct {
	ledger   serve.Ledger
	unstored *rows.Layer
}

// hasRows reports whether a replica has any that a recovery could use, if it can read them.
// That holds for a damaged replica too, whose bad block may have none of the children's rows.
func hasRows(r *Replica) bool { return !r.state.Hollow || r.state.Relic }

// awaitsRoomForRelics reports whether a replica must stay as it is, since its shard has reached some depth without it,
// and the disk could not write the children's unstored rows.
func awaitsRoomForRelics(r *Replica, depth cluster.Depth) bool {
	return depth > r.state.Config.Depth && hasRows(r) && r.host.Disk.Free() <= r.host.Unstored()
}

// cutRelics takes a closed replica apart. A bad block spoils only the relics' totals, which a recovery counts again.
func cutRelics(old *Replica, depth cluster.Depth) map[cluster.ShardID]relic {
	h, s := old.host, &old.state
	if !hasRows(old) {
		return nil
	}
	relics := map[cluster.ShardID]relic{}
	for shard := range h.Spec.Children(old.shard, s.Config.Depth, depth) {
		d, exact := old.serving.DivideNow()
		if !exact && !h.keepsRemnants() {
			return nil
		}
		old.applyNormal(&raftpb.Entry{Index: new(s.Applied), Term: new(s.AppliedTerm), Data: d.Changes})
		relics[shard] = relic{s.Ledger.Halve(d, s.Applied), old.serving.Shed(h.Spec.Hashes(shard, h.Spec.BornAt(shard)).Span())}
	}
	return relics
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

// Hollow reports whether the replica has only a vote, and no rows that it may serve.
func (r *Replica) Hollow() bool { return r.state.Hollow }
