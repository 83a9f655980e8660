package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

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

func fromRaft(m *raftpb.Message) wire.ShardMessage {
	return wire.ShardMessage{
		Kind: wire.ShardKind(slices.Index(raftTypes[:], m.GetType())), Reject: m.GetReject(),
		From: cluster.ReplicaID(m.GetFrom()), To: cluster.ReplicaID(m.GetTo()), Term: m.GetTerm(), LogTerm: m.GetLogTerm(),
		Index: m.GetIndex(), Commit: m.GetCommit(), Hint: m.GetRejectHint(), Entries: m.Entries,
	}
}

// confSteps returns the changes that take Raft from one configuration to the next.
func confSteps(from, to *cluster.Config) []*raftpb.ConfChangeV2 {
	if from.Joint() {
		return []*raftpb.ConfChangeV2{{}}
	}
	var singles []*raftpb.ConfChangeSingle
	add := func(kind raftpb.ConfChangeType, id cluster.ReplicaID) {
		singles = append(singles, &raftpb.ConfChangeSingle{Type: &kind, NodeId: new(uint64(id))})
	}
	for _, m := range from.Members {
		if to.Member(m.ID) == nil {
			add(raftpb.ConfChangeRemoveNode, m.ID)
		}
	}
	for _, m := range to.Members {
		if m.Role == cluster.Incoming {
			add(raftpb.ConfChangeAddNode, m.ID)
		} else if m.Role == cluster.Outgoing || from.Member(m.ID) == nil {
			add(raftpb.ConfChangeAddLearnerNode, m.ID)
		}
	}
	if to.Joint() {
		return []*raftpb.ConfChangeV2{{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(), Changes: singles}}
	}
	var steps []*raftpb.ConfChangeV2
	for i := range singles {
		steps = append(steps, &raftpb.ConfChangeV2{Changes: singles[i : i+1]})
	}
	return steps
}

func confState(c *cluster.Config) *raftpb.ConfState {
	cs := &raftpb.ConfState{AutoLeave: new(false)}
	for _, m := range c.Members {
		id := uint64(m.ID)
		switch {
		case m.Role&cluster.Incoming != 0:
			cs.Voters = append(cs.Voters, id)
		case m.Role == cluster.Outgoing:
			cs.LearnersNext = append(cs.LearnersNext, id)
		default:
			cs.Learners = append(cs.Learners, id)
		}
		if m.Role&cluster.Outgoing != 0 && c.Joint() {
			cs.VotersOutgoing = append(cs.VotersOutgoing, id)
		}
	}
	return cs
}
