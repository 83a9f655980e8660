package replica

import (
	"slices"
	"testing"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// A demoted leader is a learner, which cannot campaign. Its asking is all that its idle followers hear.
func TestALeaderThatAsksForALeaderIsGivenUp(t *testing.T) {
	n := admittedLoneNode(t)
	if r := n.hear(wire.ShardMessage{Kind: wire.AskLeader, From: 4, Term: 2}); r.election.lead != 5 {
		t.Errorf("another follower's question cost it its leader: %v", r)
	}
	if r := n.hear(wire.ShardMessage{Kind: wire.AskLeader, From: 5, Term: 2}); r.election.lead != 0 || r.election.due == 0 {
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
	tick := func() {
		r.tickElection()
		r.touch()
		n.settle()
	}
	r.election.since, r.election.due = r.now()-2*r.suspicionTimeout(), r.now()
	if tick(); !asked() {
		t.Fatalf("it does not campaign: %v", r)
	}
	n.hear(wire.ShardMessage{Kind: wire.PreVoteReply, From: 2, Term: 3})
	n.hear(wire.ShardMessage{Kind: wire.PreVote, From: 2, Term: 3, Index: 1, LogTerm: 1})
	if tick(); asked() {
		t.Error("it campaigns again for a voter that has already agreed")
	}
	n.hear(wire.ShardMessage{Kind: wire.PreVote, From: 3, Term: 3, Index: 1, LogTerm: 1})
	if tick(); !asked() {
		t.Errorf("it leaves a voter waiting that had ignored it: %v", r)
	}
}
