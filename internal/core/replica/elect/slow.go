package elect

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// A slow leader does not hand over, which would hold writes for three of its round trips. Its followers replace it as they
// would a silent one: at once where a request waits, and otherwise in turns (turns.go). It serves until then.

// deposal is a follower's attempt to replace a slow leader.
type deposal struct {
	// pause is how long it last let a slow leader be. It is zero for the first attempt.
	pause time.Duration
	// due equals the timer's while the slow leader is the only reason to campaign.
	due time.Duration
}

// deposeAgain is for when a leader has become known.
func (e *Election) deposeAgain() {
	if !e.mayDepose() {
		e.deposal.pause = 0
		return
	}
	e.deposal.pause = min(max(2*e.deposal.pause, leastDeposePause), mostDeposePause)
	e.enter(urgent, e.deposal.pause+e.stagger())
	e.deposal.due = e.timer.due
}

func (e *Election) deposing() bool { return e.timer.state != settled && e.timer.due == e.deposal.due }

// relent calls off a campaign against a slow leader, if its reason has gone.
func (e *Election) relent() {
	if e.deposing() && e.LiveLeader() != 0 && !e.mayDepose() {
		e.settle()
		e.group.RetryHeld()
	}
}

// LeaderForRequests is LiveLeader, but zero while a request would do better to wait for the first attempt to replace it.
func (e *Election) LeaderForRequests() cluster.NodeID {
	if e.deposing() && e.deposal.pause == 0 {
		return 0
	}
	return e.LiveLeader()
}

// outranksSlowLeader reports whether the leader is slow, and a machine would be a better one.
func (e *Election) outranksSlowLeader(p *roster.Peer) bool {
	leader := e.peerOf(e.leader)
	return leader != nil && leader.Slow && p != nil && p.Health() > cluster.Slow
}

// mayDepose reports whether this replica should campaign though its leader lives. The election must need no slow voter.
func (e *Election) mayDepose() bool {
	if !e.outranksSlowLeader(e.node.roster.Self()) || e.group.Status().Unadmitted || !e.mayCampaign() {
		return false
	}
	return e.config.Quorum(e.config.Select(func(m *cluster.Member) bool {
		p := e.node.roster.Get(m.Node)
		return !p.Silent() && p.Prompt()
	}))
}

// Shuns reports whether a message is from a slow leader that this replica has just given up on.
// Any such message would call the election off, and to Raft it is only lost.
func (e *Election) Shuns(m *wire.ShardMessage) bool {
	if e.leader != 0 || e.now()-max(e.leaderlessSince, e.candidacy.began) >= e.shunFor() || m.Term != e.term() {
		return false
	}
	sender := e.peerOf(m.From)
	fromLeader := m.Kind == wire.Append || m.Kind == wire.Committed || m.Kind == wire.Heartbeat
	return fromLeader && sender != nil && sender.Slow && e.node.roster.Self().Health() > cluster.Slow
}
