package replica

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A recovery that went by a stale disk leaves the shard alive on machines that it never knew. Its ids are the higher,
// so it would replace or remove their replicas as any later configuration does, perhaps before a planner has seen both.
// Since release 54dfc73 it leaves those alone for good: see cluster.Config.Foreign. This file guards against a recovery from before that.

// ledWithin is far longer than an election takes, or a restarted replica's search for its leader.
const ledWithin = 10 * time.Second

func latelyLed(r *Replica) bool {
	return r.election.Leader() != 0 || r.now()-r.election.LeaderlessSince() < ledWithin
}

// outlives reports whether a replica id is from after a recovery that this replica's own history has survived:
// it has lately had a leader, and has a majority that answers, is not fenced and has not gone over to that recovery.
func (r *Replica) outlives(id cluster.ReplicaID) bool {
	c := &r.state.Config
	if !c.PredatesReplica(id) || id == r.ID() { // every salvaged copy has the same
		return false
	}
	stays := func(node cluster.NodeID) bool {
		p := r.host.Roster.Get(node)
		return !p.Silent() && !p.Fenced && !slices.Contains(r.rebuiltOn, node)
	}
	// A leader that has long committed nothing may never, since the recovery has taken one of its voters.
	stuck := r.leader != nil && !r.leader.ready() && r.now()-r.election.LeaderlessSince() >= ledWithin
	return latelyLed(r) && !stuck && c.Quorum(c.Select(func(m *cluster.Member) bool { return stays(m.Node) }))
}

// defies reports whether to ignore a removal by the replica with an id on a node.
func (r *Replica) defies(node cluster.NodeID, id cluster.ReplicaID) bool {
	if r.state.Config.PredatesReplica(id) && !slices.Contains(r.rebuiltOn, node) {
		r.rebuiltOn = append(r.rebuiltOn, node)
	}
	return r.outlives(id)
}
