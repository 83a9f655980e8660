package replica

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// A slow leader does not hand over, which would hold writes for three of its round trips. Its followers replace it as they
// would a silent one: at once where a request waits, and otherwise in turns (recovery.go). It serves until then.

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
	e.deposesAt = e.due
}

func (e *election) deposing() bool { return e.due != 0 && e.due == e.deposesAt }

// relent calls off a campaign against a slow leader, if its reason has gone.
func (e *election) relent() {
	if e.deposing() && e.r.liveLeader() != 0 && !e.mayDepose() {
		e.calm()
		e.r.serving.RetryHeld()
	}
}

// leaderForRequests is liveLeader, but zero while a request would do better to wait for the first try at replacing that.
func (e *election) leaderForRequests() cluster.NodeID {
	if e.deposing() && e.deposePause == 0 {
		return 0
	}
	return e.r.liveLeader()
}

// outranksSlowLeader reports whether the leader is slow, and a machine would be a better one.
func (e *election) outranksSlowLeader(p *roster.Peer) bool {
	leader := e.r.host.Roster.Get(e.r.nodeOf(e.lead))
	return leader != nil && leader.Slow && p != nil && p.Health() > cluster.Slow
}

// mayDepose reports whether this replica should campaign though its leader lives. The election must need no slow voter.
func (e *election) mayDepose() bool {
	c := &e.r.state.Config
	return e.outranksSlowLeader(e.r.host.self()) && e.r.voice.doubt == 0 && e.mayCampaign() && c.Quorum(c.Select(func(m *cluster.Member) bool {
		p := e.r.host.Roster.Get(m.Node)
		return !p.Silent() && p.Prompt()
	}))
}

// shuns reports whether a message is from a slow leader that this replica has just given up on.
// Any one of them would call the election off, and to Raft they are only lost.
func (e *election) shuns(m *wire.ShardMessage) bool {
	if e.lead != 0 || e.r.now()-max(e.since, e.began) >= e.r.suspicionTimeout()/5 || m.Term != e.r.Term() {
		return false
	}
	sender := e.r.host.Roster.Get(e.r.nodeOf(m.From))
	return (m.Kind == wire.Append || m.Kind == wire.Committed || m.Kind == wire.Heartbeat) && sender != nil && sender.Slow && e.r.host.self().Health() > cluster.Slow
}
