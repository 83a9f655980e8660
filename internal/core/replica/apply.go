package replica

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// apply applies committed entries and tells Raft.
func (r *Replica) apply(m *raftpb.Message) {
	for _, e := range m.Entries {
		if isConfig(e) {
			r.applyConfig(e)
		} else {
			r.applyNormal(e)
		}
		r.state.Applied, r.state.AppliedTerm, r.changed = e.GetIndex(), e.GetTerm(), true
	}
	for _, done := range m.Responses {
		r.step(done)
	}
	if r.state.Config.Removed(r.ID()) {
		r.onOwnRemoval()
	} else if r.leader != nil {
		r.leader.onApplied(entryBytes(m.Entries))
	}
}

func (r *Replica) applyNormal(e *raftpb.Entry) {
	if isAdmission(e) {
		r.applyAdmission(e)
		return
	}
	write, err := applyItems(e, &r.state.Ledger, r.setRow)
	if err != nil {
		// The entry passed its checksums, so this is a bug, and going on would diverge.
		panic(fmt.Sprintf("shard %d entry %d: %v", r.shard, e.GetIndex(), err))
	}
	if write && r.leader != nil {
		r.leader.lastWrite = max(r.leader.lastWrite, e.GetIndex())
	}
}

func (r *Replica) setRow(c rows.Change) {
	if r.recent.Top == nil {
		r.recent.Top = rows.NewLayer()
	}
	r.recent.Top.Append(c)
	r.host.journal.rows++
}

// applyConfig moves to the next configuration. Every replica skips one that
// does not follow from the last, or that breaks the rules of placement.
func (r *Replica) applyConfig(e *raftpb.Entry) {
	old := r.state.Config
	next, err := decodeConfig(e)
	if err == nil {
		err = checkSuccessor(&old, &next)
	}
	if err != nil {
		r.host.Log.Error("configuration refused", "shard", r.shard, "index", e.GetIndex(), "error", err)
		return
	}
	for _, step := range raftSteps(&old, &next) {
		r.raft.ApplyConfChange(step)
	}
	r.state.Config, r.state.Admissions = next, r.state.Admissions.within(&next)
	if r.noteRole(); r.leader == nil {
		return
	}
	r.leader.onConfig(&old)
	for _, m := range old.Members {
		if next.Member(m.ID) == nil {
			r.host.send(m.Node, r.removalNotice(m.ID))
		}
	}
}

// checkSuccessor allows three steps: changing learners, entering a joint
// configuration, and leaving it.
func checkSuccessor(old, next *cluster.Config) error {
	if next.Version != old.Version+1 || next.NextID < old.NextID {
		return fmt.Errorf("version %d does not follow %d", next.Version, old.Version)
	}
	role := func(c *cluster.Config, id cluster.ReplicaID) cluster.Role {
		if m := c.Member(id); m != nil {
			return m.Role
		}
		return cluster.Learner
	}
	for _, c := range []*cluster.Config{old, next} {
		for _, m := range c.Members {
			voted, stays := role(old, m.ID)&cluster.Incoming != 0, role(next, m.ID)&cluster.Outgoing != 0
			if voted != stays || old.Removed(m.ID) {
				return fmt.Errorf("replica %d changes its role in one step", m.ID)
			}
		}
	}
	if old.Joint() && (next.Joint() || len(next.Members) != len(old.Members) || next.NextID != old.NextID) {
		return fmt.Errorf("version %d does more than leave the joint configuration", next.Version)
	}
	return next.Validate()
}
