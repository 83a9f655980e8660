package replica

import (
	"github.com/spotkv/spotkv/internal/base/wire"
)

// In a partial partition, the only voter that reaches a majority may lack entries that the
// others have. They refuse it their votes, and cannot win themselves. So once an election has
// stalled, a voter that refuses a pre-vote sends the end of its log with the refusal.
//
// Any log is the start of some leader's. One that Raft ranks above a replica's own therefore
// has each entry that this replica has helped to commit, and may replace it. Nothing is
// acknowledged, so nothing commits by it.

// stalled reports whether every voter has had its turn to campaign, and none has won.
func (r *Replica) stalled() bool {
	return r.election.lead == 0 && r.now()-r.election.since >= 2*r.suspicionTimeout()
}

// sharesTail reports whether entries may pass between this replica and the sender of a message.
// Both must be admitted members: a doubtful log is for a leader to mend, and a recovery changes members outside the log.
func (r *Replica) sharesTail(m *wire.ShardMessage) bool {
	return r.doubt == 0 && m.Doubt == 0 && r.state.Config.Member(m.From) != nil
}

// sendTail answers the pre-vote of a candidate whose log is behind with one message of entries.
func (r *Replica) sendTail(preVote *wire.ShardMessage) {
	prev := preVote.Index
	if !r.log.has(prev, preVote.LogTerm) {
		prev = preVote.Commit
	}
	if !r.sharesTail(preVote) || prev < r.log.base() || prev >= r.log.last() {
		return
	}
	term, _ := r.log.term(prev)
	r.send(&wire.ShardMessage{
		Kind: wire.Tail, To: preVote.From, Term: r.Term(), Index: prev, LogTerm: term, Commit: r.state.Hard.Commit,
		Entries: raftView{r}.Entries(prev+1, r.log.last()+1, fullEntryBytes),
	})
}

// onTail takes entries that leave the log further ahead than it was, and campaigns with them.
func (r *Replica) onTail(m *wire.ShardMessage) {
	if r.election.lead != 0 || !r.sharesTail(m) || len(m.Entries) == 0 || m.Entries[0].GetIndex() != m.Index+1 ||
		!r.log.has(m.Index, m.LogTerm) || !r.host.checkpoints.takesAppends() {
		return
	}
	end := m.Entries[len(m.Entries)-1]
	if !r.log.behind(end.GetIndex(), end.GetTerm()) || m.Index < r.state.Hard.Commit || end.GetTerm() > m.Term {
		return
	}
	term := max(r.Term(), m.Term)
	if m.Index < r.log.last() && end.GetTerm() < r.Term() {
		term++ // a leader of its term may count on the entries that are replaced
	}
	r.raft.Adopt(term, m)
	r.campaignIn(0)
}
