package elect

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// NoteRole follows Raft's term, and its opinion of who leads.
func (e *Election) NoteRole(term uint64, leader cluster.ReplicaID) {
	e.patience.noteTerm(term, e.now())
	e.noteLeader(leader)
}

func (e *Election) noteLeader(leader cluster.ReplicaID) {
	if leader == e.leader {
		return
	}
	e.leader = leader
	if leader == 0 {
		e.leaderlessSince = e.now()
		e.enter(scheduled, e.timeout()+e.stagger())
		return
	}
	e.everLed = true
	e.settle()
	e.group.RetryHeld()
}

// OnLeaderMessage settles a follower that its leader has spoken to. What a relay passes on may be old, and does not count.
func (e *Election) OnLeaderMessage(m *wire.ShardMessage) {
	if e.timer.state == settled || m.Via != 0 || m.From != e.leader {
		return
	}
	if m.Term == e.term() && e.LiveLeader() != 0 {
		e.settle()
		e.group.RetryHeld()
	}
}

// AskEveryone asks all other members for the leader to show itself.
func (e *Election) AskEveryone() {
	for _, m := range e.config.Members {
		if m.ID != e.self {
			e.group.Send(wire.ShardMessage{Kind: wire.AskLeader, To: m.ID, Term: e.term()})
		}
	}
}

// OnPeerChange takes in news of a member's machine, at a replica that does not lead.
func (e *Election) OnPeerChange(member cluster.ReplicaID, restarted, returned bool) {
	switch {
	case member == e.leader:
		e.onLeaderNews(restarted, returned)
	case e.leader == 0 && (restarted || returned):
		// A voter is back, which cuts short a long wait between campaigns.
		soon := e.timeout() + e.stagger()
		if e.timer.due > e.now()+soon {
			e.enter(scheduled, soon)
		}
	}
}

// onLeaderNews reacts to news of the leader's machine. A silent leader is remembered until
// there is a campaign, so that a wrong verdict costs only the elections that have begun.
func (e *Election) onLeaderNews(restarted, returned bool) {
	silent := e.LiveLeader() == 0
	switch {
	case restarted:
		e.LoseLeader()
	case silent && e.mayCampaign():
		e.enter(scheduled, e.stagger())
	case silent:
		e.enter(scheduled, StrayAfter/2) // the winner will speak up unasked
	case returned && e.timer.state != settled:
		e.settle()
		e.QuestionLeader()
	}
}

// LoseLeader gives up on the leader.
func (e *Election) LoseLeader() {
	e.forgetLeader()
	e.enter(scheduled, e.stagger())
}

func (e *Election) forgetLeader() {
	e.raft.ForgetLeader()
	e.noteLeader(0)
}

// votersAhead counts the voters that should campaign before this replica.
func (e *Election) votersAhead() (ahead int) {
	own := reluctance(e.node.roster.Self())
	before := true
	for _, m := range e.config.Members {
		p := e.node.roster.Get(m.Node)
		if m.ID == e.self {
			before = false
		} else if m.Role != cluster.Learner && !p.Silent() && (reluctance(p) < own || (reluctance(p) == own && before)) {
			ahead++
		}
	}
	return ahead
}

// reluctance orders candidates: an anchor comes after spot machines, and the unfit last. Among
// equals the configuration's order decides, which begins with the shard's team.
func reluctance(p *roster.Peer) uint64 { return 2*codec.Flag(!p.FitToLead()) + codec.Flag(p.OnDemand) }

// Tick starts or queues a campaign that is due, at a replica that does not lead. It reports whether it needs more ticks.
func (e *Election) Tick() bool {
	if e.timer.state == settled && e.LiveLeader() == 0 {
		e.enter(scheduled, e.timeout())
	}
	e.turn.awaited = false
	if e.timer.state >= voting && e.group.Status().Wanted {
		// The round may have been timed just after a pause, by a timeout that has shrunk since.
		e.timer.due = min(e.timer.due, e.timer.since+2*e.roundTime())
	}
	questioned := e.pursueQuestion()
	switch {
	case questioned || e.timer.state == settled || e.now() < e.timer.due:
	case e.timer.state >= voting && e.now()-e.timer.since < e.timeout():
	case e.awaitsDisks():
	case e.timer.state == urgent || e.group.Status().Wanted || (e.leader == 0 && !e.mayCampaign()):
		e.node.noteUrgentCampaign(e)
		e.Campaign()
	default:
		e.node.awaitTurn(e)
	}
	return e.timer.state != settled
}

// Rests reports whether a replica that needs more ticks has nothing to do for a span, or until it is given a turn.
// Thousands may be waiting, and to visit each in every tick would take the time that they wait for.
func (e *Election) Rests(span time.Duration) bool {
	return e.turn.awaited || e.timer.due-e.now() > span
}

// Campaign asks for pre-votes now, or only for a leader if this replica may not lead.
func (e *Election) Campaign() {
	e.deferred = nil
	e.forgetLeader()
	if e.mayCampaign() {
		e.beginCandidacy()
		e.raft.Campaign()
	} else {
		e.AskEveryone()
	}
	e.group.OnCampaign()
	e.awaitRound(e.jitter(e.roundTime()))
}

// roundTime returns the least wait between two campaigns. Waiting longer each time leaves room for slow disks and long links.
func (e *Election) roundTime() time.Duration {
	return e.timeout() + min((e.now()-e.leaderlessSince)/4, mostBackoff)
}

// OnVotesRequested is for when Raft goes on from pre-votes to votes.
// The pre-vote's timer might otherwise call off what the replica is winning.
func (e *Election) OnVotesRequested() {
	e.awaitRound(e.timeout())
	e.timer.state = running
}

// retrySplitVote is for a candidate that was refused a vote, and so has a rival. If neither wins, it tries again
// after a few times what this round took. The suspicion timeout may still be seconds long from an earlier overload.
func (e *Election) retrySplitVote() {
	if e.timer.state == running {
		e.timer.state = voting
	}
	wait := max(4*(e.now()-e.candidacy.began), leastRetry)
	if e.leader == 0 && e.timer.due > e.now()+2*wait {
		e.enter(urgent, e.jitter(wait))
	}
}

// jitter returns between once and twice a wait.
func (e *Election) jitter(wait time.Duration) time.Duration {
	return wait + time.Duration(e.node.rand.Int64N(int64(wait)))
}

func (e *Election) mayCampaign() bool {
	self, s := e.config.Member(e.self), e.group.Status()
	return self != nil && self.Role != cluster.Learner && !s.Blank && !s.Checking && !s.Hollow
}
