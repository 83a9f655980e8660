package replica

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// A slow leader offers to hand over, like any that is unfit. But that takes it three round
// trips, a few shards at a time, so its followers do not wait: they hold an election as if it
// were silent, for which it is not needed. Whichever way is quicker wins.

// If a slow machine leads all the same, a follower tries again after a pause that doubles. The first
// is short, since the other voters may only have been late to hear: the news came from the slow machine.
const leastDeposePause, mostDeposePause = 25 * time.Millisecond, time.Second

// deposeAgain is for when a leader has become known.
func (r *Replica) deposeAgain() {
	e := &r.election
	if !r.mayDepose() {
		e.deposePause = 0
		return
	}
	e.deposePause = min(max(2*e.deposePause, leastDeposePause), mostDeposePause)
	r.campaignUrgentlyIn(e.deposePause + r.turn())
}

// outranksSlowLeader reports whether the leader is slow, and a machine would be a better one.
func (r *Replica) outranksSlowLeader(p *roster.Peer) bool {
	leader := r.host.Roster.Get(r.nodeOf(r.election.lead))
	return leader != nil && leader.Slow && p != nil && p.Health() > cluster.Slow
}

// mayDepose reports whether this replica should campaign though its leader lives.
func (r *Replica) mayDepose() bool {
	return r.outranksSlowLeader(r.host.self()) && r.doubt == 0 && r.mayCampaign()
}

// shuns reports whether a message is from a slow leader that this replica has just given up on.
// Any one of them would call the election off, and to Raft they are only lost.
func (r *Replica) shuns(m *wire.ShardMessage) bool {
	if e := &r.election; e.lead != 0 || r.now()-e.since >= r.suspicionTimeout()/5 || m.Term != r.Term() {
		return false
	}
	sender := r.host.Roster.Get(r.nodeOf(m.From))
	return (m.Kind == wire.Append || m.Kind == wire.Committed) && sender != nil && sender.Slow && r.host.self().Health() > cluster.Slow
}
