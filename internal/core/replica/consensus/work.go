package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Work is what a node needs done. Put Hard and Entries in the log, send the messages, call
// Logged, apply Committed and call Applied, all before the next call of Next.
type Work struct {
	// Hard is the new hard state, if its Term is not zero.
	Hard disk.HardState
	// Entries replace any from their first index on.
	Entries []*raftpb.Entry
	// MustSync is false if only the commit index has changed, which need not be durable.
	MustSync  bool
	Committed []*raftpb.Entry

	node             *Node
	messages         []*raftpb.Message
	toStore, toApply *raftpb.Message
	// acknowledge is the index to acknowledge to the leader after a routine append, or zero.
	acknowledge uint64
}

// Next returns the work that is ready, if there is any.
func (n *Node) Next() (w Work, ok bool) {
	resigned := n.resigned
	if n.resigned = false; n.raw == nil {
		w, ok = n.nextRoutine()
		return w, ok || resigned
	}
	if n.busy = n.busy && n.raw.HasReady(); !n.busy {
		if n.stepped = false; n.leads && !n.libraryOnly {
			n.takeOver()
		}
		return Work{node: n}, resigned
	}
	ready := n.raw.Ready()
	w = Work{node: n, messages: ready.Messages, Entries: ready.Entries, MustSync: ready.MustSync}
	if h := ready.HardState; h != nil {
		w.Hard = disk.HardState{Term: h.GetTerm(), Vote: cluster.ReplicaID(h.GetVote()), Commit: h.GetCommit()}
		n.hard = w.Hard
	}
	if s := ready.SoftState; s != nil {
		n.lead, n.leads = cluster.ReplicaID(s.Lead), s.RaftState == raft.StateLeader
	}
	n.stepped = false
	for _, m := range ready.Messages {
		switch m.GetType() {
		case raftpb.MsgStorageAppend:
			w.toStore = m
		case raftpb.MsgStorageApply:
			w.toApply, w.Committed = m, m.Entries
			n.applied += uint64(len(m.Entries))
		default:
		}
	}
	return w, true
}

// AppendMessages adds those to a list that may be sent at once. Answers to heartbeats are left out: see Follow.
func (w *Work) AppendMessages(list []wire.ShardMessage) []wire.ShardMessage {
	if w.node.inOffice() {
		if len(w.Entries) > 0 {
			w.node.due = everyone
		}
		return w.node.appendFeeds(list)
	}
	for _, m := range w.messages {
		if m != w.toStore && m != w.toApply && m.GetType() != raftpb.MsgHeartbeatResp {
			list = append(list, fromRaft(m))
		}
	}
	return list
}

// Logged says that the entries can be read back from the Log. It gives promise each
// acknowledgement and vote, this replica's own included, which must wait until all that
// has been logged is durable.
//
// The library's contract has this called only after the sync. Calling it before lets a
// leader apply what others have made durable without waiting for its own disk, and is safe
// because only promises count towards a commit or an election.
func (w *Work) Logged(promise func(wire.ShardMessage)) {
	if n := w.node; w.acknowledge != 0 {
		promise(wire.ShardMessage{Kind: wire.AppendReply, From: n.id, To: n.lead, Term: n.hard.Term, Index: w.acknowledge})
	}
	for _, m := range w.toStore.GetResponses() {
		if m.GetType() == raftpb.MsgStorageAppendResp {
			_ = w.node.raw.Step(m)
		} else {
			promise(fromRaft(m))
		}
	}
}

// Applied says that the committed entries have been applied.
func (w *Work) Applied() {
	for _, m := range w.toApply.GetResponses() {
		_ = w.node.raw.Step(m)
	}
}
