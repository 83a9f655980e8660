// Package elect decides when a shard changes its leader, and to whom. It does no I/O.
//
// Raft (package consensus) grants and counts votes, but has no timers here: an idle shard sends no heartbeats.
// A replica campaigns only when this package has a reason, such as the roster's word that the leader's machine
// is silent. It asks for pre-votes first. A leader that should go transfers its leadership instead.
//
// The timing bears on no promise, since there are no leases. Which votes Raft gets to count does: see ballot.go,
// and docs/replication.md for the argument.
//
// An [Election] lasts as long as its replica, and a [Transfer] for one term as the leader. A [Node] paces them
// for a whole machine. They see the rest only through [Group], [Term] and [Shards].
//
//	timer.go           a replica's states between leaders
//	campaign.go        when to campaign, and which voter goes first
//	question.go        asking a leader to show itself
//	takeover.go        campaigning for a call that its leader keeps waiting
//	voter.go           answering other candidates
//	ballot.go          counting votes, also of unadmitted voters
//	hub.go             elections through a third voter, when links are cut
//	turns.go           pacing a node's campaigns, and the promotions behind them
//	spare.go           how much of that work the cell has time for
//	successor.go       whether a leader should go, and who should follow it
//	transfer.go        handing over, by the stages of transferstages.go
//	transferpace.go    pacing a node's transfers
//	timeouts.go        every duration, with its reason
package elect

import (
	"math/rand/v2"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/consensus"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// Group is the rest of a replica. Its methods take messages by value, so that none escapes to the heap.
type Group interface {
	Status() Status
	// NodeOf returns the node of a replica, or zero.
	NodeOf(id cluster.ReplicaID) cluster.NodeID
	// EntryTerm returns the term of an entry, if the log has it.
	EntryTerm(index uint64) (term uint64, ok bool)
	// HasUnappliedConfig reports whether a configuration is among the unapplied entries up to an index.
	HasUnappliedConfig(until uint64) bool

	// Superseded reports whether a vote is from an incarnation that the log has replaced, and if so tells its sender.
	Superseded(vote wire.ShardMessage) bool
	// Weigh returns the standing of an unadmitted voter, as this replica judges it.
	Weigh(vote wire.ShardMessage) cluster.Standing

	// Send signs a message and sends it to member m.To. Forward sends a message to a node as it is.
	Send(m wire.ShardMessage)
	Forward(to cluster.NodeID, m wire.ShardMessage)

	// Wake has Election.Tick and Transfer.Tick called until there is nothing left to wait for.
	Wake()
	// RetryHeld looks again at the requests that wait for a leader.
	RetryHeld()
	// Review has the replica, if it leads, look again at whether it should.
	Review()
	// OnCampaign follows the start of each campaign.
	OnCampaign()
	// Drain carries out what Raft has ready. It may close the replica. Only Node.Tick calls it.
	Drain()
}

// Status is a replica as of its last drain. What Raft has been told since does not show.
type Status struct {
	Term            uint64
	Vote            cluster.ReplicaID
	Commit, Applied uint64
	End             wire.LogEnd
	// Run identifies this process among all that have used its disk or a copy.
	Run uint64

	Running, Leads bool
	// Unadmitted means that this incarnation's word does not count yet, and Blank that it may not vote at all.
	Unadmitted, Blank bool
	// Checking means that the cell has yet to have its say after a start. A recovery may have fenced the node meanwhile.
	Checking bool
	// Hollow means that the replica has a log but no rows.
	Hollow bool
	// Syncing means that some answer waits for the disk, and Wanted that some request waits for a leader.
	Syncing, Wanted bool
}

// Shards is all of a node's replicas.
type Shards interface {
	Len() int
	// Election returns that of a shard's running replica, or nil.
	Election(shard cluster.ShardID) *Election
	// Obey carries out a planner's order that has had to wait.
	Obey(o *wire.Order)
}

// Node paces the elections and transfers of all the replicas on one machine.
type Node struct {
	// UsualTransfers bounds the transfers at one time, unless they are late.
	UsualTransfers int

	roster *roster.Roster
	out    *wire.Outbox
	rand   *rand.Rand
	shards Shards

	now time.Duration
	// time is the cell's running time, in which deadlines are given.
	time cluster.Millis

	turns     turns
	spare     spare
	transfers transfers
}

// NewNode returns a node with no elections.
func NewNode(peers *roster.Roster, out *wire.Outbox, random *rand.Rand, shards Shards, now time.Duration) *Node {
	return &Node{UsualTransfers: usualTransfers, roster: peers, out: out, rand: random, shards: shards, now: now, spare: spare{shards: SavedTurns * TurnShards, at: now}}
}

// Advance sets the time: the machine's own, and the cell's running time.
func (n *Node) Advance(now time.Duration, running cluster.Millis) {
	n.now = now
	n.time = running
}

// Election is one replica's part in finding a leader. It must not be copied once it has started.
type Election struct {
	node   *Node
	group  Group
	config *cluster.Config
	self   cluster.ReplicaID
	raft   *consensus.Node

	// leader is that of the current term, or zero.
	leader cluster.ReplicaID
	// leaderlessSince is when the replica was last left without a leader.
	leaderlessSince time.Duration
	// everLed means that it has had a leader in this run.
	everLed bool

	timer     timer
	turn      turn
	candidacy candidacy
	ownVote   ownVote
	hub       hub
	patience  patience
	// deferred is a pre-vote that came while the leader counted as alive. It is answered if the leader's
	// machine turns out silent, so that a candidate with an earlier verdict need not ask again.
	deferred *wire.ShardMessage

	acceptance acceptance
	past       pastTransfers
}

// NewElection returns a replica's election. Config is the applied configuration, which the replica changes in place.
func (n *Node) NewElection(group Group, config *cluster.Config) Election {
	return Election{node: n, group: group, config: config}
}

// Start looks for the leader of a replica that has just come to life.
func (e *Election) Start(self cluster.ReplicaID, raft *consensus.Node) {
	e.self = self
	e.raft = raft
	e.leaderlessSince = e.now()
	e.AskEveryone()
	// It is urgent, since gateways may have no route by which to say that they wait.
	e.enter(urgent, e.timeout()+10*e.stagger())
}

// Step takes a message about an election. At a leader, the caller answers pre-votes itself.
func (e *Election) Step(m *wire.ShardMessage) {
	switch m.Kind {
	case wire.PreVote, wire.Vote:
		e.onVoteRequest(m)
	case wire.PreVoteReply, wire.VoteReply:
		e.onVoteReply(m)
	case wire.TimeoutNow:
		e.onTimeoutNow(m)
	case wire.Settled:
		e.onSettled(m)
	default:
	}
}

// Leader returns the leader of the current term, or zero.
func (e *Election) Leader() cluster.ReplicaID { return e.leader }

// LiveLeader returns the node of a leader that there is no reason to give up on, or zero.
func (e *Election) LiveLeader() cluster.NodeID {
	node := e.group.NodeOf(e.leader)
	if e.node.roster.Get(node).Silent() {
		return 0
	}
	return node
}

// LeaderlessSince returns when the replica was last left without a leader. It may have a leader again.
func (e *Election) LeaderlessSince() time.Duration { return e.leaderlessSince }

// EverLed reports whether the replica has had a leader in this run.
func (e *Election) EverLed() bool { return e.everLed }

// WithoutLeaderFor returns how long the replica has had no leader that it could ask. Entries
// that come by relay name a leader again and again, though its machine is silent to this one.
func (e *Election) WithoutLeaderFor() time.Duration {
	if e.leader == 0 {
		return e.now() - e.leaderlessSince
	}
	if p := e.peerOf(e.leader); p != nil && p.Silent() {
		return e.now() - p.SilentSince
	}
	return 0
}

func (e *Election) now() time.Duration { return e.node.now }
func (e *Election) term() uint64       { return e.group.Status().Term }

// peerOf returns the machine of a replica, or nil.
func (e *Election) peerOf(id cluster.ReplicaID) *roster.Peer {
	return e.node.roster.Get(e.group.NodeOf(id))
}
