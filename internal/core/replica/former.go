package replica

import (
	"maps"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// An old disk may hold replicas that their shards have since removed. Its node asks about them: see node/hearing.go.

// DoubtfulReplicas names those that wait to be admitted, other than the blank ones.
func (h *Host) DoubtfulReplicas() (names []wire.ReplicaName) {
	for _, r := range h.ordered {
		if r.voice.doubt != 0 && r.voice.doubt&blankBit == 0 {
			names = append(names, wire.ReplicaName{Shard: r.shard, Replica: r.ID(), History: r.state.Config.History()})
		}
	}
	return names
}

// KnowsRemoved reports whether this node's replica of a shard has applied the removal of another.
func (h *Host) KnowsRemoved(name wire.ReplicaName) bool {
	r := h.Replica(name.Shard)
	return r != nil && name.RemovedBy(&r.state.Config)
}

// signRemoval has a notice carry its sender's history as an entry, if that may be a former self's.
func signRemoval(r *Replica, notice *wire.ShardMessage) {
	if c := &r.state.Config; c.Revivals != nil {
		notice.Entries = wire.OneEntry(0, 0, raftpb.EntryNormal, codec.Marshal(c.History()))
	}
}

func fromFormerSelf(r *Replica, notice *wire.ShardMessage) bool {
	var sender cluster.History
	return len(notice.Entries) == 1 && codec.Unmarshal(notice.Entries[0].Data, &sender) == nil && resists(r, sender)
}

// resists reports whether another history may not remove or replace a replica.
func resists(r *Replica, other cluster.History) bool {
	own := r.state.Config.History()
	return other.Yields(own) || (other.Disputes(own) && r.state.Life&blankBit == 0)
}

// SetAside takes the voice from a replica that has been removed. It keeps its rows until its shard can do without them.
func (h *Host) SetAside(name wire.ReplicaName) {
	if r := h.Replica(name.Shard); r != nil && r.ID() == name.Replica {
		r.onRemoved(&wire.ShardMessage{Kind: wire.Removed, Reject: true})
		r.drain()
	}
}

// listRevival completes a configuration that is about to be proposed. Any disk may be an old one, so it does not matter how the replica came to count.
func listRevival(r *Replica, next *cluster.Config) {
	if revives(r) {
		next.Revive(r.shard, r.host.date, r.host.Native)
	}
}

func revives(r *Replica) bool {
	_, opened := r.host.opened[r.shard]
	return opened && r.host.Format >= cluster.Format7
}

// owesRevival reports whether a leader may be the first since its voters started, and so lists the revival without waiting for a change.
// A former self may have a voter that the shard still has too, and nothing else would tell that from a sound one.
func owesRevival(r *Replica) bool {
	c := &r.state.Config
	return revives(r) && !r.election.followed && r.voice.doubt == 0 && !c.Joint() && !c.Parked()
}

// noteRevival is for a configuration of some term that is being applied. If that was proposed since the start, its leader has listed any revival.
func noteRevival(r *Replica, term uint64) {
	fresh := term > r.host.opened[r.shard] || (r.leader != nil && term == r.leader.term)
	if r.phase == running && r.voice.doubt == 0 && fresh && r.host.Format >= cluster.Format7 {
		delete(r.host.opened, r.shard)
	}
}

// DropFormerSelves deletes their replicas, and the routes that they have left.
func DropFormerSelves(h *Host, disproved cluster.Disproved) {
	for _, r := range h.Replicas() {
		if disproved.Has(r.state.Config.History()) {
			h.Log.Error("deleting a replica that old disks revived while its shard lived on elsewhere: any write that it has confirmed since is lost", "shard", r.shard)
			h.drop(r)
		}
	}
	maps.DeleteFunc(h.moved, func(_ cluster.ShardID, route *wire.Route) bool { return disproved.Has(route.History()) })
}
