package wire

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
)

// ShardKind is the kind of a message between two replicas of a shard.
type ShardKind uint8

// The kinds up to TimeoutNow are Raft's own. The numbers are part of the protocol.
const (
	Append ShardKind = iota + 1
	AppendReply
	Heartbeat
	HeartbeatReply
	PreVote
	PreVoteReply
	Vote
	VoteReply
	TimeoutNow
	// Committed is a Heartbeat that wants no reply.
	Committed
	// Confirm asks whether Term is still current, for the reads of round Index.
	Confirm
	ConfirmReply
	// Admit ends the doubt named in Index.
	Admit
	// AskLeader asks a leader to show that it still leads.
	AskLeader
	// Offer asks a follower whether it would take over now.
	Offer
	OfferReply
	// Removed says that the receiver is no longer a member, for good.
	Removed
	// Missing says that the node has no such replica. With Reject it wants none.
	Missing
	// Settled tells a candidate that the entry at Index with LogTerm is committed.
	Settled
)

// ShardMessage is a message between two replicas. Fields mean what they do in Raft.
type ShardMessage struct {
	Kind     ShardKind
	Reject   bool
	Shard    cluster.ShardID
	From, To cluster.ReplicaID
	// Doubt is not zero while the sender may have forgotten its promises. It is
	// drawn at random each time the replica is opened.
	Doubt                              uint64
	Term, LogTerm, Index, Commit, Hint uint64
	Entries                            []*raftpb.Entry
}

func (m *ShardMessage) append(dst []byte) []byte {
	dst = codec.AppendUints(dst, uint64(m.Kind), codec.Flag(m.Reject), uint64(m.Shard), uint64(m.From), uint64(m.To),
		m.Doubt, m.Term, m.LogTerm, m.Index, m.Commit, m.Hint)
	return AppendEntries(dst, m.Entries)
}

func (m *ShardMessage) read(r *codec.Reader) {
	*m = ShardMessage{
		Kind: ShardKind(r.Uint()), Reject: r.Bool(), Shard: cluster.ShardID(r.Uint()),
		From: cluster.ReplicaID(r.Uint()), To: cluster.ReplicaID(r.Uint()),
		Doubt: r.Uint(), Term: r.Uint(), LogTerm: r.Uint(), Index: r.Uint(), Commit: r.Uint(), Hint: r.Uint(),
		Entries: ReadEntries(r),
	}
}

// AppendEntries encodes consecutive log entries, for the wire or the log.
func AppendEntries(dst []byte, entries []*raftpb.Entry) []byte {
	dst = codec.AppendUints(dst, uint64(len(entries)))
	if len(entries) > 0 {
		dst = codec.AppendUints(dst, entries[0].GetIndex())
	}
	for _, e := range entries {
		dst = codec.AppendBytes(codec.AppendUints(dst, e.GetTerm(), uint64(e.GetType())), e.Data)
	}
	return dst
}

// MaxEntries bounds the entries in one message or log record.
const MaxEntries = 1 << 18

// ReadEntries decodes what AppendEntries wrote.
func ReadEntries(r *codec.Reader) []*raftpb.Entry {
	n := r.Count(3)
	if n > MaxEntries {
		r.Fail()
	}
	if n == 0 || r.Err() != nil {
		return nil
	}
	// One allocation holds the entries and the numbers that they point to.
	slab := make([]struct {
		entry       raftpb.Entry
		index, term uint64
		kind        raftpb.EntryType
	}, n)
	entries := make([]*raftpb.Entry, n)
	first := r.Uint()
	for i := range slab {
		s := &slab[i]
		s.index, s.term, s.kind = first+uint64(i), r.Uint(), raftpb.EntryType(r.Uint())
		s.entry.Index, s.entry.Term, s.entry.Type, s.entry.Data = &s.index, &s.term, &s.kind, r.Bytes()
		entries[i] = &s.entry
	}
	return entries
}
