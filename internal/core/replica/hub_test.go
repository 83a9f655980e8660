package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestAHubHelpsOnlyACandidateThatHearsIt(t *testing.T) {
	n := startLoneNode(t, 1, nil, nil)
	helps := func() bool {
		n.hear(wire.ShardMessage{Kind: wire.PreVote, From: 2, Term: 3, LogTerm: 2, Index: 9})
		return slices.ContainsFunc(n.sent, func(m wire.ShardMessage) bool { return m.Via == 1 })
	}
	for range 3 {
		if helps() {
			t.Fatal("it passes on the request of a candidate that has not answered it")
		}
	}
	n.Roster.Advance(time.Second + time.Millisecond)
	if n.Roster.OnPong(2, &wire.Pong{}); !helps() {
		t.Error("it does not help a candidate that has answered")
	}
}
