package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// maxTerm is far beyond any real term, and keeps a faulty peer from making one wrap.
const maxTerm = 1 << 62

var raftTypes = [...]raftpb.MessageType{
	wire.Append: raftpb.MsgApp, wire.AppendReply: raftpb.MsgAppResp,
	wire.Heartbeat: raftpb.MsgHeartbeat, wire.HeartbeatReply: raftpb.MsgHeartbeatResp,
	wire.PreVote: raftpb.MsgPreVote, wire.PreVoteReply: raftpb.MsgPreVoteResp,
	wire.Vote: raftpb.MsgVote, wire.VoteReply: raftpb.MsgVoteResp,
	wire.TimeoutNow: raftpb.MsgTimeoutNow,
}

func toRaft(m *wire.ShardMessage) *raftpb.Message {
	// One allocation holds the message and the numbers that it points to.
	s := &struct {
		raftpb.Message
		kind                                         raftpb.MessageType
		reject                                       bool
		from, to, term, logTerm, index, commit, hint uint64
	}{
		kind: raftTypes[m.Kind], reject: m.Reject, from: uint64(m.From), to: uint64(m.To),
		term: m.Term, logTerm: m.LogTerm, index: m.Index, commit: m.Commit, hint: m.Hint,
	}
	s.Type, s.Reject, s.From, s.To, s.Term = &s.kind, &s.reject, &s.from, &s.to, &s.term
	s.LogTerm, s.Index, s.Commit, s.RejectHint, s.Entries = &s.logTerm, &s.index, &s.commit, &s.hint, m.Entries
	return &s.Message
}

func (r *Replica) fromRaft(m *raftpb.Message) wire.ShardMessage {
	return wire.ShardMessage{
		Kind: wire.ShardKind(slices.Index(raftTypes[:], m.GetType())), Reject: m.GetReject(),
		Shard: r.shard, From: r.ID(), To: cluster.ReplicaID(m.GetTo()), Term: m.GetTerm(), LogTerm: m.GetLogTerm(),
		Index: m.GetIndex(), Commit: m.GetCommit(), Hint: m.GetRejectHint(), Entries: m.Entries,
	}
}

// sendRaft sends a message that Raft made.
func (r *Replica) sendRaft(raftMessage *raftpb.Message) {
	if raftMessage.GetType() == raftpb.MsgHeartbeatResp {
		return // onHeartbeat decides whether to answer
	}
	m := r.fromRaft(raftMessage)
	if m.Kind == wire.Vote {
		m.Hint = r.host.marks.run
	}
	if m.Kind == wire.PreVote {
		m.Commit = r.state.Hard.Commit // see onSettled
	}
	if m.Kind != wire.Append || (r.leader != nil && r.leader.worthSending(&m)) {
		r.send(&m)
	}
}

// send fills in the sender and sends a message to replica m.To.
func (r *Replica) send(m *wire.ShardMessage) {
	m.Shard, m.From = r.shard, r.ID()
	r.sign(m)
	if m.Kind == wire.Append || m.Kind == wire.Heartbeat {
		m.Keep = r.log.keepFrom
	}
	if node := r.nodeOf(m.To); node != 0 {
		r.host.send(node, m)
	}
}

// nodeOf returns the node of a replica, or zero.
func (r *Replica) nodeOf(id cluster.ReplicaID) cluster.NodeID {
	if m := r.state.Config.Member(id); m != nil {
		return m.Node
	}
	if r.stranger.ID == id {
		return r.stranger.Node
	}
	return 0
}

// receive takes a message that names this replica.
func (r *Replica) receive(from cluster.NodeID, m *wire.ShardMessage) {
	if sender := r.state.Config.Member(m.From); sender == nil {
		r.stranger = cluster.Member{ID: m.From, Node: from}
	} else if sender.Node != from || m.From == r.ID() {
		return
	}
	if m.Kind == wire.Removed {
		r.onRemoved(m.Reject)
	} else if (m.Term != 0 && m.Term < maxTerm) || m.Kind == wire.Missing {
		r.handle(m)
	}
}

// handle acts on a message from another replica, or on this one's own promise.
func (r *Replica) handle(m *wire.ShardMessage) {
	if r.raft == nil {
		return
	}
	newTerm := m.Term > r.Term()
	if (m.Kind == wire.Append || m.Kind == wire.Heartbeat) && m.Term >= r.Term() {
		r.log.keepFrom = m.Keep
	}
	switch m.Kind {
	case wire.Append:
		r.onAppend(m)
	case wire.Heartbeat, wire.Committed, wire.Confirm, wire.Offer:
		r.onHeartbeat(m)
	case wire.PreVote, wire.Vote:
		r.onVoteRequest(m)
	case wire.PreVoteReply, wire.VoteReply:
		r.onVoteReply(m)
	case wire.TimeoutNow:
		r.onTimeoutNow(m)
	case wire.Settled:
		r.onSettled(m)
	case wire.Superseded:
		r.onSuperseded(m.Index)
	default:
		switch {
		case newTerm:
			r.learnTerm(m)
		case r.leader != nil:
			r.leader.onFollowerMessage(m)
		case m.Kind == wire.AskLeader && m.From == r.election.lead && m.Term == r.Term():
			r.loseLeader() // it has stepped down, and as a learner cannot say so by campaigning
		}
	}
	// Everything else in this package reads the term and the role from what drain recorded.
	if r.raft != nil && (newTerm || r.election.lead == 0) {
		r.drain()
	}
}

// learnTerm has Raft take a higher term from a message that it has no use for.
func (r *Replica) learnTerm(m *wire.ShardMessage) {
	r.step(toRaft(&wire.ShardMessage{Kind: wire.HeartbeatReply, From: r.ID(), To: r.ID(), Term: m.Term}))
}

func (r *Replica) onAppend(m *wire.ShardMessage) {
	if len(m.Entries) > 0 && (m.Entries[0].GetIndex() != m.Index+1 || !r.host.journal.takesAppends()) {
		return // the leader sends them again
	}
	r.heardLeader(m)
	if r.step(toRaft(m)); len(m.Entries) > 0 && m.Index < r.log.last() {
		r.drain() // the log may have been cut, and the next heartbeat is checked against it
	}
}

// onHeartbeat handles a leader's messages that carry no entries.
func (r *Replica) onHeartbeat(m *wire.ShardMessage) {
	reply := wire.ShardMessage{Kind: wire.HeartbeatReply, To: m.From, Term: max(m.Term, r.Term())}
	if m.Term < r.Term() {
		r.send(&reply)
		return
	}
	// The leader goes by earlier acknowledgements, which may be another incarnation's.
	commit := m.Commit
	if !r.log.has(commit, m.LogTerm) {
		commit = 0
	}
	r.heardLeader(m)
	if m.Term > r.Term() || m.From != r.election.lead || commit > r.state.Hard.Commit {
		r.step(toRaft(&wire.ShardMessage{Kind: wire.Heartbeat, From: m.From, To: m.To, Term: m.Term, Commit: commit}))
		if r.drain(); r.raft == nil {
			return
		}
	}
	switch m.Kind {
	case wire.Committed:
		return
	case wire.Confirm:
		reply.Kind, reply.Index = wire.ConfirmReply, m.Index
	case wire.Offer:
		reply.Kind, reply.Reject = wire.OfferReply, !r.wouldLead()
	default:
	}
	r.send(&reply)
}
