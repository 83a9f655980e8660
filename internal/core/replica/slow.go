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
func (e *election) deposeAgain() {
	if !e.mayDepose() {
		e.deposePause = 0
		return
	}
	e.deposePause = min(max(2*e.deposePause, leastDeposePause), mostDeposePause)
	e.campaignUrgentlyIn(e.deposePause + e.turn())
}

// outranksSlowLeader reports whether the leader is slow, and a machine would be a better one.
func (e *election) outranksSlowLeader(p *roster.Peer) bool {
	leader := e.r.host.Roster.Get(e.r.nodeOf(e.lead))
	return leader != nil && leader.Slow && p != nil && p.Health() > cluster.Slow
}

// mayDepose reports whether this replica should campaign though its leader lives.
func (e *election) mayDepose() bool {
	return e.outranksSlowLeader(e.r.host.self()) && e.r.voice.doubt == 0 && e.mayCampaign()
}

// shuns reports whether a message is from a slow leader that this replica has just given up on.
// Any one of them would call the election off, and to Raft they are only lost.
func (e *election) shuns(m *wire.ShardMessage) bool {
	if e.lead != 0 || e.r.now()-e.since >= e.r.suspicionTimeout()/5 || m.Term != e.r.Term() {
		return false
	}
	sender := e.r.host.Roster.Get(e.r.nodeOf(m.From))
	return (m.Kind == wire.Append || m.Kind == wire.Committed) && sender != nil && sender.Slow && e.r.host.self().Health() > cluster.Slow
}
