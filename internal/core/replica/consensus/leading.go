package consensus

import (
	"bytes"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// The library takes over a hundred allocations to commit one entry. So it only wins the election, and is then
// dropped, as for a follower. Within its term a leader just adds to its log, feeds that to the members, and counts
// their acknowledgements. A test runs this beside the library.
//
// A term ends as it would by a restart: what no Work has had is forgotten, and nobody has heard of it.

const everyone = ^cluster.MemberSet(0)

// leading is a leader's state for its term.
type leading struct {
	// feeds has one for each member, in the configuration's order. The leader's own has only a match.
	feeds []feed
	// due has the members that may have entries to be sent.
	due cluster.MemberSet
	// outbox has the messages that are ready for the next Work.
	outbox []wire.ShardMessage
}

// takeOver goes on from where the library has got, once that leads and has no more work.
func (n *Node) takeOver() {
	n.leading = leading{feeds: make([]feed, len(n.config.Members))}
	n.raw.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		seeking := p.State != tracker.StateReplicate
		n.feeds[n.position(cluster.ReplicaID(id))] = feed{match: p.Match, sent: p.Next - 1, seeking: seeking, asked: seeking && p.IsPaused()}
	})
	n.raw = nil
}

func (n *Node) inOffice() bool { return n.feeds != nil }

// resign makes a leader a follower of nobody, in the same term.
func (n *Node) resign() {
	n.leading, n.routine, n.lead, n.leads, n.resigned = leading{}, routine{}, 0, false, true
}

func (n *Node) position(id cluster.ReplicaID) int {
	for i := range n.config.Members {
		if n.config.Members[i].ID == id {
			return i
		}
	}
	return -1
}

// end returns the index of the last entry, counting those that no Work has had.
func (n *Node) end() uint64 {
	_, last := n.log.Bounds()
	return last + uint64(len(n.routine.entries))
}

// addEntry has a leader take an entry as a follower would, and so acknowledge it to itself.
func (n *Node) addEntry(kind raftpb.EntryType, data []byte) {
	r := &n.routine
	r.acknowledge = n.end() + 1
	if one := wire.OneEntry(r.acknowledge, n.hard.Term, kind, bytes.Clone(data)); r.entries == nil {
		r.entries = one
	} else {
		r.entries = append(r.entries, one...)
	}
}

// takeAsLeader takes a message, unless that ends the term.
func (n *Node) takeAsLeader(m *wire.ShardMessage) bool {
	// A pre-vote and its grant name a term that has not begun.
	if m.Kind == wire.PreVote || (m.Kind == wire.PreVoteReply && !m.Reject) {
		return true
	}
	switch term := n.hard.Term; {
	case m.Term > term:
		n.resign()
		return false
	case m.Term < term:
		if m.Kind == wire.Append || m.Kind == wire.Heartbeat { // so that a deposed leader learns of it
			n.outbox = append(n.outbox, wire.ShardMessage{Kind: wire.AppendReply, From: n.id, To: m.From, Term: term})
		}
	case m.Kind == wire.Vote:
		n.outbox = append(n.outbox, wire.ShardMessage{Kind: wire.VoteReply, From: n.id, To: m.From, Term: term, Reject: true})
	case m.Kind == wire.AppendReply || m.Kind == wire.HeartbeatReply:
		if at := n.position(m.From); at >= 0 {
			n.onAnswer(at, m)
		}
	}
	return true
}

func (n *Node) onAnswer(at int, m *wire.ShardMessage) {
	switch f := &n.feeds[at]; {
	case m.Kind == wire.HeartbeatReply:
		if f.match < n.end() || f.seeking {
			n.ask(at)
		}
	case m.Reject:
		if f.onRejection(m, n.log) {
			n.ask(at)
		}
	case f.onAcknowledgement(m.Index):
		if f.sent < n.end() && m.From != n.id {
			n.due = n.due.With(at)
		}
		if m.Index > n.commit() {
			n.countAcknowledgements()
		}
	}
}

func (n *Node) commit() uint64 { return max(n.hard.Commit, n.routine.commit) }

// countAcknowledgements commits the last entry that a quorum has, if it is of this term.
func (n *Node) countAcknowledgements() {
	for i := range n.feeds {
		index := n.feeds[i].match
		if index <= n.commit() {
			continue
		}
		var holders cluster.MemberSet
		for j := range n.feeds {
			if n.feeds[j].match >= index {
				holders = holders.With(j)
			}
		}
		if n.config.Quorum(holders) && n.holds(index, n.hard.Term) {
			n.routine.commit = index
		}
	}
}

// ask makes one append for a member now, if only an empty one, so that it says whether its log fits.
func (n *Node) ask(at int) {
	n.feeds[at].asked = false
	var m wire.ShardMessage
	if n.nextAppend(at, &m) {
		n.outbox = append(n.outbox, m)
	}
}

// nextAppend makes a member's next append, and counts it as sent. It reports false if the log cannot give what comes next.
func (n *Node) nextAppend(at int, m *wire.ShardMessage) bool {
	f := &n.feeds[at]
	term, known := n.log.Term(f.sent)
	if !known {
		return false
	}
	*m = wire.ShardMessage{
		Kind: wire.Append, From: n.id, To: n.config.Members[at].ID, Term: n.hard.Term, Index: f.sent, LogTerm: term, Commit: n.commit(),
	}
	if _, last := n.log.Bounds(); f.takesUpTo(last) {
		if m.Entries = n.log.Entries(f.sent+1, last+1, n.messageBytes); m.Entries == nil {
			return false
		}
		f.onSent(m)
	}
	return true
}

// appendFeeds adds the messages of a leader's Work to a list.
func (n *Node) appendFeeds(list []wire.ShardMessage) []wire.ShardMessage {
	list = append(list, n.outbox...)
	_, last := n.log.Bounds()
	for at := range n.feeds {
		var m wire.ShardMessage
		for n.due.Has(at) && n.config.Members[at].ID != n.id && n.feeds[at].takesUpTo(last) && n.nextAppend(at, &m) {
			list = append(list, m)
		}
	}
	n.outbox, n.due = nil, 0
	return list
}

// reconfigure lines a leader's feeds up with a new configuration.
func (n *Node) reconfigure(old *cluster.Config) {
	if self := n.config.Member(n.id); self == nil || self.Role == cluster.Learner {
		n.resign()
		return
	}
	_, last := n.log.Bounds()
	feeds := make([]feed, len(n.config.Members))
	for i, m := range n.config.Members {
		feeds[i] = feed{sent: last - 1, seeking: true}
		if at := slices.IndexFunc(old.Members, func(was cluster.Member) bool { return was.ID == m.ID }); at >= 0 {
			feeds[i] = n.feeds[at]
		}
	}
	n.feeds, n.due = feeds, everyone
	n.countAcknowledgements()
}
