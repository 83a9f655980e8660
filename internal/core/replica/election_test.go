package replica

import (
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
