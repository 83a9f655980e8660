package elect

import (
	"cmp"
	"math"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/replica/replication"
	"github.com/spotkv/spotkv/internal/core/replica/serve"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// rank orders machines as leaders: by health, and the doomed by their deadlines.
// A leader yields to any machine that ranks higher.
func rank(p *roster.Peer) cluster.Millis {
	health := p.Health()
	switch {
	case health < cluster.Doomed:
		return 0
	case health == cluster.Doomed:
		return p.Deadline
	default:
		return math.MaxInt64 - cluster.Millis(cluster.Well-health)
	}
}

// WantsSuccessor reports whether this replica should not be the one that leads.
func (t *Transfer) WantsSuccessor() bool {
	return !t.e.node.roster.Self().FitToLead() || t.Outgoing()
}

// Outgoing reports whether the leader is no voter in the configuration's new half.
func (t *Transfer) Outgoing() bool { return t.e.config.Member(t.e.self).Role&cluster.Incoming == 0 }

// awaitsNewVoters reports whether a majority of a joint configuration's new half has yet to acknowledge it.
// A successor could commit nothing until then, and may have kept too little of the log to bring them there.
func (t *Transfer) awaitsNewVoters() bool {
	hasConfig := func(f *replication.Follower) bool { return f.Match >= t.term.ConfigIndex() }
	return t.e.config.Joint() && !t.e.config.Quorum(t.followers.Members(hasConfig))
}

// ChooseSuccessor returns the best voter that would be a better leader, or nil.
func (t *Transfer) ChooseSuccessor() *replication.Follower {
	if t.awaitsNewVoters() {
		return nil
	}
	n := t.e.node
	floor := rank(n.roster.Self())
	switch {
	case t.Outgoing():
		floor = -1
	case n.roster.Self().Doomed() && n.spareTime() > 0:
		floor = floor.Add(roster.ParkAhead) // a machine that is taken moments later is no gain
	case t.term.Damaged() && n.now >= t.e.past.keepsLeadUntil:
		floor-- // an equal will do
	}
	return t.bestSuccessor(floor, 0)
}

// bestSuccessor returns the best of the voters that rank above a floor, but for one, or nil.
func (t *Transfer) bestSuccessor(floor cluster.Millis, but cluster.ReplicaID) *replication.Follower {
	var best *replication.Follower
	var bestScore float64
	for i := range t.followers.Followers {
		f := &t.followers.Followers[i]
		if f.ID == but || !t.mayLead(i) || rank(f.Peer) <= floor {
			continue
		}
		score := t.score(i)
		if best == nil || rank(f.Peer) > rank(best.Peer) || (rank(f.Peer) == rank(best.Peer) && score > bestScore) {
			best = f
			bestScore = score
		}
	}
	return best
}

// score decides between successors of the same rank. It is partly random, so that leaders spread.
func (t *Transfer) score(position int) float64 {
	f := &t.followers.Followers[position]
	score := t.e.node.rand.Float64() / 2
	if position < cluster.SavePools && !t.Failed() {
		score += 0.5 // so that the lead stays in the team
	}
	if f.Peer.OnDemand {
		score--
	} else if !t.e.node.roster.HasNotice(f.Peer.Pool) {
		score++
	}
	if t.followers.Lag(f, t.e.group.Status().Applied) > 4*serve.FullEntryBytes {
		score -= 3 // writes would wait for it to catch up
	}
	return score
}

func (t *Transfer) mayLead(position int) bool {
	f := &t.followers.Followers[position]
	return f.ID != t.e.self && t.e.config.Members[position].Role&cluster.Incoming != 0 &&
		t.followers.CaughtUp(f) && !f.Peer.Suspect(t.e.now())
}

// MoveTo offers the lead to the member at a position of the configuration, if it would be no worse a leader.
func (t *Transfer) MoveTo(position int) {
	f := &t.followers.Followers[position]
	if t.mayLead(position) && rank(f.Peer) >= rank(t.e.node.roster.Self()) {
		t.Offer(f, false)
	}
}

// LeavesUnrelieved reports whether an outgoing leader is to end the joint configuration itself, and so its term.
// Nothing else can be done for the shard until that has ended.
func (t *Transfer) LeavesUnrelieved() bool {
	if !t.Outgoing() || t.awaitsNewVoters() {
		t.outgoingSince = 0
		return false
	}
	t.outgoingSince = cmp.Or(t.outgoingSince, t.e.now())
	return t.e.now()-t.outgoingSince >= leaveAfter
}

// HandsOverFirst reports whether a configuration would take this replica's vote, and is left to a successor. The successor
// gets the planner's order again, or finds the step by itself. So the shard is not joint while it changes leaders.
// After a failed transfer, or with only worse leaders to turn to, it is the new voter that may have to take over.
func (t *Transfer) HandsOverFirst(next *cluster.Config) bool {
	self := next.Member(t.e.self)
	if t.Failed() || self == nil || self.Role != cluster.Outgoing {
		return false
	}
	return t.HandOverBefore(next.Version, 0)
}

// HandOverBefore leaves a version of the configuration to a successor that is no worse, and reports whether there is one.
// It is never the voter which that version replaces, whose notice may not have been heard here yet.
// A replica does this once for each version: voters that are all to go would otherwise hand the lead round for ever.
func (t *Transfer) HandOverBefore(version uint64, replaced cluster.ReplicaID) bool {
	if t.e.past.leftVersion == version {
		return false
	}
	f := t.bestSuccessor(rank(t.e.node.roster.Self())-1, replaced)
	if f == nil {
		return false
	}
	t.Offer(f, true)
	if t.Active() {
		t.e.past.leftVersion = version
	}
	return true
}
