package replica

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
)

// strayAfter is how long a replica is leaderless before the planner is asked about it.
const strayAfter = 2 * time.Second

// leastRetry is the shortest wait after a split vote. It leaves a rival that has won the time to say so.
const leastRetry = 75 * time.Millisecond

// election is a replica's side of finding a leader.
type election struct {
	// lead is the leader of the current term, or zero.
	lead cluster.ReplicaID
	// due is when to campaign, or zero while there is no reason to.
	due time.Duration
	// since is when the replica was last left without a leader.
	since time.Duration
	// began is when its latest campaign did.
	began  time.Duration
	ballot ballot
	// asker is the run of the candidate whose request for a vote is being answered.
	asker uint64
	// vetoedUntil is when a voter with a longer log stops holding back doubtful votes.
	vetoedUntil time.Duration
	// deposePause is how long it last let a slow leader be.
	deposePause time.Duration
}

// noteLeader follows Raft's opinion of who leads.
func (r *Replica) noteLeader(lead cluster.ReplicaID) {
	e := &r.election
	if lead == e.lead {
		return
	}
	if e.lead = lead; lead == 0 {
		e.since = r.now()
		r.campaignIn(r.suspicionTimeout() + r.turn())
		return
	}
	e.due = 0
	r.deposeAgain()
	r.retryHeld()
}

// liveLeader returns the node of a leader that there is no reason to give up on, or zero.
func (r *Replica) liveLeader() cluster.NodeID {
	if node := r.nodeOf(r.election.lead); !r.host.Roster.Get(node).Silent() {
		return node
	}
	return 0
}

// heardLeader calms a follower that its leader has spoken to. What a relay passes on may be old.
func (r *Replica) heardLeader(m *wire.ShardMessage) {
	if r.election.due != 0 && m.Via == 0 && m.Term == r.Term() && m.From == r.election.lead && r.liveLeader() != 0 && !r.mayDepose() {
		r.election.due = 0
		r.retryHeld()
	}
}

func (r *Replica) campaignIn(delay time.Duration) {
	r.election.due = r.now() + delay
	r.wake()
}

// seekLeader looks for the leader of a replica that has just started.
func (r *Replica) seekLeader() {
	r.election.since = r.now()
	r.askEveryone()
	r.campaignIn(r.suspicionTimeout() + 10*r.turn())
}

func (r *Replica) askEveryone() {
	for _, m := range r.state.Config.Members {
		if m.ID != r.ID() {
			r.send(&wire.ShardMessage{Kind: wire.AskLeader, To: m.ID, Term: r.Term()})
		}
	}
}

// questionLeader has the leader show itself, or be replaced.
func (r *Replica) questionLeader() {
	if r.election.due == 0 {
		r.send(&wire.ShardMessage{Kind: wire.AskLeader, To: r.election.lead, Term: r.Term()})
		r.campaignIn(2*r.suspicionTimeout() + r.turn())
	}
}

// loseLeader gives up on a leader whose machine is silent or has restarted.
func (r *Replica) loseLeader() {
	r.forgetLeader()
	r.campaignIn(r.turn())
}

func (r *Replica) forgetLeader() {
	r.raft.ForgetLeader()
	r.noteLeader(0)
}

// hurryElection cuts short a long wait between campaigns, when a voter is back.
func (r *Replica) hurryElection() {
	if soon := r.suspicionTimeout() + r.turn(); r.election.due > r.now()+soon {
		r.campaignIn(soon)
	}
}

// turn returns how long to leave the field to voters that should try first, so
// that votes rarely split.
func (r *Replica) turn() time.Duration {
	selfFit, before, ahead := r.host.self().FitToLead(), true, 0
	for _, m := range r.state.Config.Members {
		p := r.host.Roster.Get(m.Node)
		if m.ID == r.ID() {
			before = false
		} else if m.Role != cluster.Learner && !p.Silent() && ((p.FitToLead() == selfFit && before) || (p.FitToLead() && !selfFit)) {
			ahead++
		}
	}
	return time.Duration(ahead) * r.suspicionTimeout() / 10
}

func (r *Replica) tickElection() {
	e := &r.election
	if e.due == 0 && r.liveLeader() == 0 {
		r.campaignIn(r.suspicionTimeout())
	}
	if e.due == 0 || r.now() < e.due {
		return
	}
	r.host.Roster.Check(r.nodeOf(e.lead))
	r.forgetLeader()
	if r.mayCampaign() {
		e.ballot, e.began = ballot{}, r.now()
		r.raft.Campaign()
	} else {
		r.askEveryone()
	}
	// Waiting longer each time leaves room for slow disks and long links.
	wait := r.suspicionTimeout() + min((r.now()-e.since)/4, time.Second)
	r.campaignIn(wait + time.Duration(r.host.Rand.Int64N(int64(wait))))
}

// retrySplitVote is for a candidate that was refused a vote, and so has a rival. If neither wins, it tries again
// after a few times what this round took. The suspicion timeout may still be seconds long from an earlier overload.
func (r *Replica) retrySplitVote() {
	e := &r.election
	wait := max(4*(r.now()-e.began), leastRetry)
	if e.lead == 0 && e.due > r.now()+2*wait {
		r.campaignIn(wait + time.Duration(r.host.Rand.Int64N(int64(wait))))
	}
}

// mayCampaign is false until the cell has had its say after a start: a recovery may have fenced the node meanwhile.
func (r *Replica) mayCampaign() bool {
	self := r.state.Config.Member(r.ID())
	return self != nil && self.Role != cluster.Learner && r.doubt&blankBit == 0 && !r.host.Inquiry.Checking
}

func (r *Replica) onVoteRequest(m *wire.ShardMessage) {
	if r.doubt&blankBit != 0 {
		return
	}
	e := &r.election
	switch {
	case m.Kind == wire.Vote:
		// A candidate on an old disk may be running for a term that it has already won.
		if m.Term == r.Term() && r.state.Hard.Vote == m.From {
			return
		}
		e.asker = m.Hint
	case r.leader != nil:
		r.leader.onFollowerMessage(&wire.ShardMessage{Kind: wire.AskLeader, From: m.From, Term: r.Term(), Doubt: m.Doubt, Standing: m.Standing, Token: m.Token})
		return
	case m.From != e.lead && r.liveLeader() != 0 && !r.outranksSlowLeader(r.host.Roster.Get(r.nodeOf(m.From))):
		// One follower's trouble is no reason to depose a leader, but one to look.
		r.questionLeader()
		return
	case e.lead != 0:
		r.loseLeader()
	}
	r.raft.Step(m)
	settled := min(r.state.Hard.Commit, m.Index)
	if term, ok := r.log.term(settled); ok && m.Kind == wire.PreVote && settled > m.Commit {
		r.send(&wire.ShardMessage{Kind: wire.Settled, To: m.From, Term: r.Term(), Index: settled, LogTerm: term})
	}
	better := r.outrankedBy(m)
	same := m.LogTerm == r.log.lastTerm() && m.Index == r.log.last()
	term, _, _ := r.raft.Role() // it may have begun an election in this very step, which must not be called off
	if m.Kind == wire.PreVote && m.Term > term && !better && !same && e.lead == 0 && (r.now()-e.since < r.suspicionTimeout() || r.awaitsPreVote(m.From)) {
		r.campaignIn(0) // its turn has come, since those ahead of it may all lack the last entries
	}
	if m.Term > r.Term() && (better || same) {
		// Of two that ask at once, one gives way.
		e.ballot.yielded = e.ballot.yielded || better || m.From < r.ID()
		if e.lead == 0 {
			r.campaignIn(max(e.due-r.now(), r.suspicionTimeout()+r.turn()))
		}
	}
}

// awaitsPreVote reports whether a round of pre-votes is open, and lacks a voter's. That voter
// may have ignored the request, if it was slower to give the leader up.
func (r *Replica) awaitsPreVote(from cluster.ReplicaID) bool {
	b := &r.election.ballot
	return b.kind == wire.PreVoteReply && b.term == r.Term()+1 && !b.yielded &&
		!slices.ContainsFunc(b.votes, func(vote wire.ShardMessage) bool { return vote.From == from })
}

// onSettled lets a candidate learn of a commit with no leader to tell it. It may
// otherwise stay in a joint configuration that has ended, and wait for the vote
// of a demoted member whose log is longer, and which cannot campaign itself.
func (r *Replica) onSettled(m *wire.ShardMessage) {
	if r.election.lead != 0 || m.Index <= r.state.Hard.Commit || !r.log.has(m.Index, m.LogTerm) {
		return
	}
	if slices.ContainsFunc(r.log.after(r.Applied())[:m.Index-r.Applied()], entry.IsConfig) {
		r.raft.Commit(m.Index)
		r.campaignIn(r.turn())
	}
}

func (r *Replica) onTimeoutNow(m *wire.ShardMessage) {
	if m.Term == r.Term() && r.doubt == 0 && r.leader == nil {
		r.election.ballot, r.election.began = ballot{}, r.now()
		r.raft.Step(m)
	}
}
