// Package consensus is all of spotkv's use of etcd's Raft library. It speaks in
// wire.ShardMessage and cluster.Config, and is never ticked: timeouts are the caller's.
//
// Several methods steer the library with messages that no peer sent, and so rest on
// behaviour that it does not document. The tests pin each, for when it is upgraded.
package consensus

import (
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
)

// nobody is the id of no replica.
const nobody cluster.ReplicaID = math.MaxUint32

// Options describes a replica as it starts.
type Options struct {
	ID      cluster.ReplicaID
	Hard    disk.HardState
	Config  *cluster.Config
	Applied uint64
	Log     Log
	// MessageBytes bounds the entries in one append, and ApplyBytes those in one Work, but for the first of them.
	MessageBytes, ApplyBytes int
}

// Node is one replica's Raft. Its methods only change memory; Next says what must then be done.
type Node struct {
	id  cluster.ReplicaID
	raw *raft.RawNode
}

// New returns a follower that knows of no leader.
func New(o Options) *Node {
	raw, err := raft.NewRawNode(&raft.Config{
		ID:                          uint64(o.ID),
		Storage:                     storage{o.Log, o.Hard, confState(o.Config)},
		Applied:                     o.Applied,
		ElectionTick:                2,
		HeartbeatTick:               1,
		AsyncStorageWrites:          true,
		PreVote:                     true,
		StepDownOnRemoval:           true,
		DisableProposalForwarding:   true,
		DisableConfChangeValidation: true, // membership.CheckSuccessor checks more, and on every replica
		MaxSizePerMsg:               uint64(o.MessageBytes),
		MaxCommittedSizePerReady:    uint64(o.ApplyBytes),
		MaxInflightMsgs:             512,
		MaxInflightBytes:            8 << 20,
		Logger:                      quietLogger{},
	})
	if err != nil {
		panic(err)
	}
	return &Node{o.ID, raw}
}

// Step takes a message of one of Raft's own kinds. The library's only errors are for messages that it ignores.
func (n *Node) Step(m *wire.ShardMessage) { _ = n.raw.Step(toRaft(m)) }

// Role returns the current term, its leader or zero, and whether that is this replica.
func (n *Node) Role() (term uint64, lead cluster.ReplicaID, leads bool) {
	status := n.raw.BasicStatus()
	return status.GetTerm(), cluster.ReplicaID(status.Lead), status.RaftState == raft.StateLeader
}

// Propose appends an entry to a leader's log. It copies the data.
func (n *Node) Propose(data []byte) error { return n.raw.Propose(data) }

// ProposeConfig appends a configuration, which takes effect with ApplyConfig.
func (n *Node) ProposeConfig(next *cluster.Config) error {
	return n.raw.ProposeConfChange(entry.ConfigChange(next))
}

// ApplyConfig moves from one configuration to a successor whose entry has committed.
func (n *Node) ApplyConfig(from, to *cluster.Config) {
	for _, step := range confSteps(from, to) {
		n.raw.ApplyConfChange(step)
	}
}

// Campaign asks for pre-votes.
func (n *Node) Campaign() { _ = n.raw.Campaign() }

// ForgetLeader has a follower grant pre-votes again. It stays in its term.
func (n *Node) ForgetLeader() { _ = n.raw.ForgetLeader() }

// StepDown makes a leader a follower in the same term. The library does so when two
// checks in a row find no follower active.
func (n *Node) StepDown() {
	for range 2 {
		_ = n.raw.Step(&raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
	}
}

// LearnTerm moves to a higher term, as a follower of nobody.
func (n *Node) LearnTerm(term uint64) {
	n.Step(&wire.ShardMessage{Kind: wire.HeartbeatReply, From: n.id, To: n.id, Term: term})
}

// Follow takes a replica for the leader of a term, and commits up to an index. The
// caller must have checked that its log matches that leader's so far. Nothing is sent.
func (n *Node) Follow(lead cluster.ReplicaID, term, commit uint64) {
	n.Step(&wire.ShardMessage{Kind: wire.Heartbeat, From: lead, To: n.id, Term: term, Commit: commit})
}

// Commit takes in that an entry of its log has committed, on another word than the
// leader's. It ends a campaign, and a follower keeps its leader. A leader must not call it.
func (n *Node) Commit(index uint64) {
	term, lead, _ := n.Role()
	if lead != 0 {
		n.Follow(lead, term, index)
		return
	}
	n.Follow(nobody, term, index)
	n.ForgetLeader()
}

// Acknowledge has a leader count a member's log as durable up to an index.
func (n *Node) Acknowledge(member cluster.ReplicaID, term, index uint64) {
	n.Step(&wire.ShardMessage{Kind: wire.AppendReply, From: member, To: n.id, Term: term, Index: index})
}

// Resend has a leader send one append to a member that is behind, even if it has paused for an answer.
func (n *Node) Resend(member cluster.ReplicaID, term uint64) {
	n.Step(&wire.ShardMessage{Kind: wire.HeartbeatReply, From: member, To: n.id, Term: term})
}

// Progress returns the next entry that a leader would send a member, and whether it is
// still looking for the end of that member's log.
func (n *Node) Progress(member cluster.ReplicaID) (next uint64, probing bool) {
	n.raw.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == uint64(member) {
			next, probing = p.Next, p.State == tracker.StateProbe
		}
	})
	return next, probing
}
