package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/elect"
)

const manyShards = 5 * elect.TurnShards

// follower5 is a lone node with many shards, all led by machine 5. The other machines answer its pings.
type follower5 struct {
	*loneNode
	dead bool
	// trip is how long ago the pings left that are being answered.
	trip time.Duration
}

func newFollower5(t *testing.T) *follower5 {
	t.Helper()
	n := &follower5{loneNode: admittedLoneNode(t)}
	for shard := cluster.ShardID(1); shard <= manyShards; shard++ {
		r := n.newReplica(shard, firstState(1, n.Replica(0).Config()))
		n.put(r)
		r.start()
	}
	n.settle()
	for shard := cluster.ShardID(1); shard <= manyShards; shard++ {
		n.Receive(5, &wire.ShardMessage{Kind: wire.Heartbeat, Shard: shard, From: 5, To: 1, Term: 2})
	}
	n.pass(50 * time.Millisecond)
	n.sent = nil
	return n
}

func (n *follower5) pass(d time.Duration) {
	for end := n.now + d; n.now < end; {
		n.Roster.Advance(n.now + time.Millisecond)
		n.Advance(n.now+time.Millisecond, cluster.Moment{})
		for id := cluster.NodeID(2); id < 5 || (id == 5 && !n.dead); id++ {
			n.Roster.OnPong(id, &wire.Pong{Sent: n.now - n.trip})
		}
		n.Roster.Tick()
		for _, c := range n.Roster.TakeChanges() {
			n.OnPeerChange(c)
		}
		n.settle()
	}
}

func (n *follower5) awaitVerdict() {
	for n.dead = true; !n.Roster.Get(5).Silent(); n.pass(time.Millisecond) {
		n.Roster.Check(5)
	}
}

// shardsThatSent lists each once.
func (n *follower5) shardsThatSent(kind wire.ShardKind) (shards []cluster.ShardID) {
	for _, m := range n.sent {
		if m.Kind == kind && m.Shard != 0 && !slices.Contains(shards, m.Shard) {
			shards = append(shards, m.Shard)
		}
	}
	return shards
}

func TestCampaignsTakeTurnsUnlessARequestWaits(t *testing.T) {
	n := newFollower5(t)
	n.awaitVerdict()
	if n.pass(10 * time.Millisecond); len(n.shardsThatSent(wire.PreVote)) > elect.SavedTurns*elect.TurnShards {
		t.Fatalf("%d campaigns at once", len(n.shardsThatSent(wire.PreVote)))
	}
	n.Serving.Serve(clientID, &wire.Request{Shard: manyShards, Seq: 1, Attempt: 1, Write: true})
	if n.pass(tickInterval); !slices.Contains(n.shardsThatSent(wire.PreVote), manyShards) {
		t.Error("a request waits in line")
	}
	if n.pass(150 * time.Millisecond); len(n.shardsThatSent(wire.PreVote)) != manyShards {
		t.Errorf("only %d shards have had a turn", len(n.shardsThatSent(wire.PreVote)))
	}
}

func TestALeaderThatReturnsKeepsTheShardsThatStillWait(t *testing.T) {
	n := newFollower5(t)
	n.awaitVerdict()
	n.pass(50 * time.Millisecond)
	begun := len(n.shardsThatSent(wire.PreVote))
	n.dead = false
	if n.pass(100 * time.Millisecond); len(n.shardsThatSent(wire.PreVote)) != begun || len(n.shardsThatSent(wire.AskLeader)) != manyShards-begun {
		t.Errorf("%d campaigns became %d, and %d asked their leader", begun, len(n.shardsThatSent(wire.PreVote)), len(n.shardsThatSent(wire.AskLeader)))
	}
}

func TestAPreVoteFromBeforeTheVerdictIsAnsweredAtIt(t *testing.T) {
	n := newFollower5(t)
	n.dead = true
	n.pass(30 * time.Millisecond)
	n.Roster.Check(5)
	n.pass(20 * time.Millisecond)
	n.Receive(2, &wire.ShardMessage{Kind: wire.PreVote, Shard: manyShards, From: 2, To: 1, Term: 3, Index: 9, LogTerm: 2})
	if n.pass(tickInterval); len(n.shardsThatSent(wire.PreVoteReply))+len(n.shardsThatSent(wire.AskLeader)) != 0 {
		t.Errorf("before the verdict it sent %v", n.sent)
	}
	n.awaitVerdict()
	if n.pass(tickInterval); !slices.Contains(n.shardsThatSent(wire.PreVoteReply), manyShards) {
		t.Error("the candidate has to ask again")
	}
}

func TestPromotionsWaitForCampaigns(t *testing.T) {
	n := newFollower5(t)
	n.awaitVerdict()
	n.pass(10 * time.Millisecond)
	n.Obey(&wire.Order{Action: wire.AddReplica, Standby: true, Shard: 2})
	for range 2 {
		n.Obey(&wire.Order{Action: wire.Promote, Shard: 1})
	}
	for ; len(n.shardsThatSent(wire.PreVote)) < manyShards; n.pass(time.Millisecond) {
		if len(n.elections.WaitingOrders()) != 2 || n.elections.WaitingOrders()[0].Action != wire.Promote {
			t.Fatalf("%d orders wait beside the campaigns, want a promotion and then a standby", len(n.elections.WaitingOrders()))
		}
	}
	for shard := cluster.ShardID(1); shard <= manyShards; shard++ {
		n.Receive(2, &wire.ShardMessage{Kind: wire.Heartbeat, Shard: shard, From: 2, To: 1, Term: 3})
	}
	if n.pass(200 * time.Millisecond); len(n.elections.WaitingOrders()) != 0 {
		t.Error("it still waits once every shard has a leader")
	}
}

// stretch has the other machines answer late, until the suspicion timeout is three times that.
func (n *follower5) stretch(trip time.Duration) {
	n.trip = trip
	for n.Roster.SlowTrip() < trip {
		n.pass(time.Millisecond)
	}
}

func TestIdleCampaignsSlowDownInALateCellHoweverManyWait(t *testing.T) {
	for _, notice := range []bool{false, true} {
		n := newFollower5(t)
		n.stretch(150 * time.Millisecond)
		if notice {
			n.Roster.Get(4).Deadline = cluster.Never
		}
		n.awaitVerdict()
		n.pass(time.Second)
		if begun := n.shardsThatCampaigned(); (begun > 70) != notice || begun < 30 {
			t.Errorf("%d campaigns began in a second, with a notice in the cell: %t", begun, notice)
		}
	}
}

func (n *follower5) shardsThatCampaigned() (count int) {
	for _, r := range n.Replicas() {
		if r.shard != 0 && r.election.Leader() == 0 {
			count++
		}
	}
	return count
}

func TestAWaitingRequestsPreVotePassesThoseOfIdleShards(t *testing.T) {
	n := newFollower5(t)
	n.stretch(150 * time.Millisecond)
	n.Roster.Get(4).Deadline = cluster.Never // so that idle campaigns fill the windows
	n.awaitVerdict()
	n.pass(20 * time.Millisecond)
	n.Serving.Serve(clientID, &wire.Request{Shard: manyShards, Seq: 1, Attempt: 1, Write: true})
	n.pass(tickInterval)
	if !slices.Contains(n.shardsThatSent(wire.PreVote), manyShards) {
		t.Errorf("it waits behind those of %d campaigns", n.shardsThatCampaigned()-1)
	}
}

func TestReplicasThatAwaitATurnAreNotVisitedInEveryTick(t *testing.T) {
	n := newFollower5(t)
	n.stretch(150 * time.Millisecond)
	n.awaitVerdict()
	n.pass(20 * time.Millisecond)
	visited := slices.DeleteFunc(n.Replicas(), func(r *Replica) bool { return r.activity != alert })
	if len(visited) > elect.TurnShards {
		t.Errorf("%d replicas are visited in every tick", len(visited))
	}
}
