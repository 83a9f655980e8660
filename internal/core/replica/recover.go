package replica

import (
	"errors"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
)

// Facts returns what an operator's recovery needs to know of the replica. AsOf is left in running time.
func (r *Replica) Facts() wire.ReplicaFacts {
	return wire.ReplicaFacts{
		Shard: r.shard, Replica: r.ID(), Term: r.Term(), LastTerm: r.log.lastTerm(), LastIndex: r.log.last(), Config: r.state.Config, AsOf: r.state.Ledger.Time,
		Doubtful: r.voice.doubt != 0, Damaged: r.voice.doubt&blankBit != 0, HasLeader: r.leader != nil && r.leader.ready(),
		OldDisk: r.voice.standing()&cluster.OldDisk != 0, Unreadable: r.Unreadable(), Later: r.laterConfigs(), Unled: !r.election.led,
	}
}

// laterConfigs returns the configurations in the log that are not applied yet.
func (r *Replica) laterConfigs() (configs []cluster.Config) {
	for _, e := range r.log.after(r.Applied()) {
		if entry.IsConfig(e) {
			if later, err := entry.ReadConfig(e); err == nil {
				configs = append(configs, later)
			}
		}
	}
	return configs
}

// ErrRebuilding means that a rebuild has begun and is not durable yet.
var ErrRebuilding = errors.New("the shard is being rebuilt")

// Rebuild makes this node the only voter of a shard, with its whole log taken as
// committed. The shard serves nothing until three pools hold it again. It returns
// ErrRebuilding until a repeat of the order finds the work done.
func (h *Host) Rebuild(order *wire.Rebuild) error {
	shard, id := order.Replica.Shard, order.NextID+cluster.RecoveryLeap
	old := h.replicas[shard]
	switch {
	case !h.Map.Has(shard):
		return errors.New("no such shard")
	case old != nil && old.phase != running:
		return ErrRebuilding
	case h.rebuilt[shard] == id:
		return nil
	case (old == nil) != (order.Replica.Replica == 0),
		old != nil && (old.ID() != order.Replica.Replica || old.log.last() != order.Replica.LastIndex || old.log.lastTerm() != order.Replica.LastTerm):
		return errors.New("the replica has changed since it was inspected")
	}
	self := cluster.Member{ID: id, Node: h.self().ID, Pool: h.self().Pool, Role: cluster.Voter}
	s := firstState(id, cluster.Config{Version: order.Version + cluster.RecoveryLeap, Members: []cluster.Member{self}, NextID: id + 1})
	if order.Unseen != 0 {
		s.Config.Skipped = append(slices.Clone(order.Replica.Config.Skipped), cluster.IDRange{From: order.Unseen, To: id})
	}
	if old != nil {
		h.checkpoints.finishDraft() // while its rows still match its state
		old.close()
		for _, e := range old.log.after(old.Applied()) {
			if !entry.IsConfig(e) {
				old.applyNormal(e)
			}
		}
		s.Ledger, s.Applied, s.AppliedTerm = old.state.Ledger, old.log.last(), old.log.lastTerm()
	}
	s.Life, s.Hard = h.draw(false), disk.HardState{Term: order.Term + cluster.RecoveryLeap, Commit: s.Applied}
	r := h.newReplica(shard, s)
	if old != nil {
		r.serving.Inherit(old.serving)
	}
	r.voice.admitAtBirth()
	h.rebuilt[shard] = id
	h.conceive(r)
	return ErrRebuilding
}
