package replica

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Just after a machine's pause all its round trips are long, and its timeouts with them. No request may wait out a timer from then.

func pausedLoneNode(t *testing.T) *follower5 {
	t.Helper()
	n := &follower5{loneNode: admittedLoneNode(t)}
	n.pass(2 * time.Second)
	n.stretch(time.Second)
	return n
}

func TestALostOrderToCampaignHoldsWritesForLessThanTheirHold(t *testing.T) {
	n := pausedLoneNode(t)
	r := n.Replica(0)
	r.election.Campaign()
	r.drain()
	n.hearVotes(wire.PreVoteReply, 3)
	n.hearVotes(wire.VoteReply, 3)
	for from := cluster.ReplicaID(2); from <= 5; from++ {
		n.hear(wire.ShardMessage{Kind: wire.AppendReply, From: from, Term: 3, Index: r.log.last()})
	}
	offer := func(refused bool) {
		for !r.leader.transfer.Active() {
			n.pass(time.Millisecond)
			r.leader.transfer.Offer(r.leader.follower(2), true)
		}
		n.hear(wire.ShardMessage{Kind: wire.OfferReply, From: 2, Term: 3, Reject: refused})
	}
	for range 3 {
		offer(true)
	}
	offer(false)
	if !r.leader.transfer.Pausing() {
		t.Fatalf("it holds no writes: %v", r)
	}
	n.trip = 0
	n.pass(2100 * time.Millisecond)
	if r.leader.transfer.Pausing() {
		t.Errorf("it still holds writes: %v", r)
	}
}

func TestALostPreVoteIsRepeatedAtThePresentPaceIfARequestWaits(t *testing.T) {
	n := pausedLoneNode(t)
	r := n.Replica(0)
	r.election.Campaign()
	r.drain()
	n.trip = 0
	n.pass(1500 * time.Millisecond)
	n.sent = nil
	passedOn := wire.Request{Seq: 1, Attempt: 1, Write: true}
	passedOn.Trail.Push(clientID)
	n.Serving.Serve(2, &passedOn)
	n.pass(300 * time.Millisecond)
	for _, m := range n.sent {
		if m.Kind == wire.PreVote {
			return
		}
	}
	t.Errorf("its next campaign is due in %v", r.election.Due()-r.now())
}
