package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A demoted leader is a learner, which cannot campaign. Its asking is all that its idle followers hear.
func TestALeaderThatAsksForALeaderIsGivenUp(t *testing.T) {
	n := admittedLoneNode(t)
	if r := n.hear(wire.ShardMessage{Kind: wire.AskLeader, From: 4, Term: 2}); r.election.Leader() != 5 {
		t.Errorf("another follower's question cost it its leader: %v", r)
	}
	if r := n.hear(wire.ShardMessage{Kind: wire.AskLeader, From: 5, Term: 2}); r.election.Leader() != 0 || r.election.Due() == 0 {
		t.Errorf("it still waits for a leader that has stepped down: %v", r)
	}
}

// Voters give a leader up at different times, and ignore pre-votes until then. If the last of them has a short
// log it cannot win, and the shard should not wait out the pause of the one that can.
func TestALateVoterWithAShortLogIsAskedAgainAtOnce(t *testing.T) {
	n := admittedLoneNode(t)
	n.hear(wire.ShardMessage{Kind: wire.AskLeader, From: 5, Term: 2})
	asked := func() bool {
		defer func() { n.sent = nil }()
		return slices.ContainsFunc(n.sent, func(m wire.ShardMessage) bool { return m.Kind == wire.PreVote })
	}
	r := n.Replica(0)
	n.Advance(r.now()+2*r.suspicionTimeout(), cluster.Moment{})
	if n.tickElection(); !asked() {
		t.Fatalf("it does not campaign: %v", r)
	}
	n.hear(wire.ShardMessage{Kind: wire.PreVoteReply, From: 2, Term: 3})
	n.hear(wire.ShardMessage{Kind: wire.PreVote, From: 2, Term: 3, Index: 1, LogTerm: 1})
	if n.tickElection(); asked() {
		t.Error("it campaigns again for a voter that has already agreed")
	}
	n.hear(wire.ShardMessage{Kind: wire.PreVote, From: 3, Term: 3, Index: 1, LogTerm: 1})
	if n.tickElection(); !asked() {
		t.Errorf("it leaves a voter waiting that had ignored it: %v", r)
	}
}

func (n *loneNode) tickElection() {
	r := n.Replica(0)
	r.election.Tick()
	n.elections.Tick()
	r.touch()
	n.settle()
}

// candidate returns a replica that has been without a leader for some time, and has just asked for pre-votes for term 3.
func candidate(t *testing.T, leaderless time.Duration) (*loneNode, *Replica) {
	t.Helper()
	n := admittedLoneNode(t)
	r := n.hear(wire.ShardMessage{Kind: wire.AskLeader, From: 5, Term: 2})
	n.Advance(r.election.Due()+leaderless, cluster.Moment{})
	n.tickElection()
	return n, r
}

func (n *loneNode) hearVotes(kind wire.ShardKind, term uint64) {
	for _, from := range []cluster.ReplicaID{2, 3} {
		n.hear(wire.ShardMessage{Kind: kind, From: from, Term: term, Hint: n.wal.Marks.Run()})
	}
}

func TestAShortLogsPreVoteDoesNotCallOffAnElectionForThatTerm(t *testing.T) {
	n, r := candidate(t, 0)
	n.hearVotes(wire.PreVoteReply, 3)
	n.hear(wire.ShardMessage{Kind: wire.PreVote, From: 4, Term: 3, Index: 1, LogTerm: 1})
	n.tickElection()
	if n.hearVotes(wire.VoteReply, 3); !r.Leads() {
		t.Errorf("with three votes it is %v", r)
	}
}

func TestLateVotesDoNotStallTheNextRound(t *testing.T) {
	n, r := candidate(t, 0)
	n.hearVotes(wire.PreVoteReply, 3)
	n.Advance(r.election.Due(), cluster.Moment{})
	n.tickElection()
	n.hearVotes(wire.VoteReply, 3)
	n.hearVotes(wire.PreVoteReply, 4)
	if n.hearVotes(wire.VoteReply, 4); !r.Leads() || r.Term() != 4 {
		t.Errorf("with three pre-votes and three votes it is %v", r)
	}
}

func TestASplitVoteIsRetriedAtThePaceOfItsRound(t *testing.T) {
	n, r := candidate(t, 4*time.Second) // so that its next campaign is over a second away
	n.hearVotes(wire.PreVoteReply, 3)
	n.Advance(r.now()+50*time.Millisecond, cluster.Moment{})
	n.hear(wire.ShardMessage{Kind: wire.VoteReply, From: 2, Term: 3, Reject: true})
	if wait := r.election.Due() - r.now(); wait < 200*time.Millisecond || wait > 400*time.Millisecond {
		t.Errorf("after a round of 50 ms it campaigns again in %v, want four to eight rounds", wait)
	}
}

func TestVotesGetTheirFullTimeHoweverLateThePreVotesCame(t *testing.T) {
	n, r := candidate(t, 0)
	n.Advance(r.election.Due()-time.Millisecond, cluster.Moment{})
	n.hearVotes(wire.PreVoteReply, 3)
	n.Advance(r.now()+r.suspicionTimeout()-time.Millisecond, cluster.Moment{})
	n.tickElection()
	if n.hearVotes(wire.VoteReply, 3); !r.Leads() {
		t.Errorf("with three votes it is %v", r)
	}
}
