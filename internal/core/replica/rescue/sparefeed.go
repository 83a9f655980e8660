package rescue

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
	"github.com/spotkv/spotkv/internal/core/replica/move"
	"github.com/spotkv/spotkv/internal/core/replica/serve"
)

// Parking leaves no time for another copy. So a lone voter sends its spare the applied entries, as ordinary appends.
// The spare stays a stray, and its acknowledgements count for nothing but the next append.

// spareFeed is a leader's record of that.
type spareFeed struct {
	// to is the spare's node, or zero. Reach is how much of the log it has, or zero until it has said.
	to    cluster.NodeID
	reach uint64
	// least is how much the copy that was ordered will have.
	least uint64
	// resend is when the entries on their way are taken for lost.
	resend time.Duration
}

// turnFeedTo keeps the log for a node's copy. A leader also asks how far that goes, unless it knows. There may be none yet.
func (s *Shard) turnFeedTo(node cluster.NodeID, least uint64) {
	f := &s.spare.feed
	if f.to == node && f.reach != 0 && f.reach >= s.prev() {
		return
	}
	f.reach = 0
	if f.to != node {
		*f = spareFeed{to: node, least: least}
	}
	if s.leader != nil {
		s.leader.appendToSpare(s.prev(), nil)
	}
}

func (l *Leader) appendToSpare(after uint64, entries []*raftpb.Entry) {
	s := l.shard
	term, _ := s.log.Term(after)
	s.group.SendTo(s.spare.feed.to, wire.ShardMessage{
		Kind: wire.Append, To: cluster.Salvaged, Term: l.number, Commit: s.log.Applied(), Index: after, LogTerm: term, Entries: entries,
	})
}

// feedSpare sends what the spare lacks, one message at a time.
func (l *Leader) feedSpare() {
	s, f := l.shard, &l.shard.spare.feed
	if f.reach == 0 || f.reach < s.prev() || f.reach >= s.log.Applied() || l.node.now < f.resend {
		return
	}
	entries := s.log.Entries(f.reach+1, s.log.Applied()+1, serve.FullEntryBytes)
	if len(entries) > 0 {
		f.resend = l.node.now + move.OrderInterval + l.followers.TimeToSend(entry.Memory(entries))
		l.appendToSpare(f.reach, entries)
	}
}

// OnSpareReply takes the spare's answer to an append. It orders a later copy, if neither the spare's nor the one on order meets the log.
func (s *Shard) OnSpareReply(from cluster.NodeID, m *wire.ShardMessage) {
	f := &s.spare.feed
	switch {
	case s.leader == nil || from != f.to || m.Term != s.group.Term():
	case m.Reject:
		f.reach = 0
		if min(s.spare.end.Index, f.least) < s.prev() {
			s.spare.end = s.log.End()
			f.least = s.log.Applied()
		}
	case m.Index > f.reach:
		f.reach = m.Index
		f.resend = 0
		s.group.Touch()
	}
}

// KeepForSpare returns the index after which the replica keeps the log, if it would otherwise keep it after another.
func (s *Shard) KeepForSpare(keep uint64) uint64 {
	f := &s.spare.feed
	has := max(f.reach, f.least)
	if f.to == 0 || has < s.prev() {
		return keep
	}
	return min(keep, has)
}
