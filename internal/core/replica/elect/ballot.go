package elect

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// candidacy is a replica's own run for leader.
type candidacy struct {
	// began is when the latest campaign did.
	began  time.Duration
	ballot ballot
	// vetoedUntil is when a voter with a longer log stops holding back unadmitted votes. It outlasts a campaign.
	vetoedUntil time.Duration
}

// ballot is the votes that one round of a campaign has been granted.
type ballot struct {
	kind  wire.ShardKind
	term  uint64
	votes []wire.ShardMessage
	// yielded means that a rival should win instead.
	yielded bool
}

// find returns the place of a member's vote, or -1.
func (b *ballot) find(from cluster.ReplicaID) int {
	return slices.IndexFunc(b.votes, func(vote wire.ShardMessage) bool { return vote.From == from })
}

func (e *Election) beginCandidacy() {
	e.DiscardVotes()
	e.candidacy.began = e.now()
}

// DiscardVotes forgets the votes that the replica has been granted.
func (e *Election) DiscardVotes() { e.candidacy.ballot = ballot{} }

// VetoedUntil returns how long waiting for absent voters cannot elect this replica, since one of them has a longer log.
func (e *Election) VetoedUntil() time.Duration { return e.candidacy.vetoedUntil }

func (e *Election) tally(b *ballot) (t cluster.Tally) {
	for i, m := range e.config.Members {
		at := b.find(m.ID)
		switch {
		case at < 0:
		case b.votes[at].Doubt == 0:
			t.Admitted = t.Admitted.With(i)
		default:
			t.AddDoubtful(i, e.group.Weigh(b.votes[at]))
		}
	}
	return t
}

// onVoteReply hands Raft an admitted voter's vote at once, and unadmitted ones only when they carry.
func (e *Election) onVoteReply(m *wire.ShardMessage) {
	s, b := e.group.Status(), &e.candidacy.ballot
	if m.Reject || m.Term > s.Term+1 {
		if m.Kind == wire.PreVoteReply && (m.Term <= s.Term || (m.Reject && e.outrankedBy(m))) {
			e.onRefusal(m)
		} else if m.Kind == wire.VoteReply && m.Term == s.Term {
			e.retrySplitVote()
		}
		e.raft.Step(m)
		return
	}
	current := m.Term == s.Term+1 && !b.yielded
	if m.Kind == wire.VoteReply {
		// A twin may be running for the same term, with another log.
		current = m.Term == s.Term && (m.From == e.self || m.Hint == s.Run)
	}
	if !current || s.Leads || e.group.Superseded(*m) {
		return
	}
	if b.kind != m.Kind || b.term != m.Term {
		// A late answer from the round before must not close the one that is open.
		if b.kind != 0 && b.kind != m.Kind && (m.Kind == wire.PreVoteReply || b.term > m.Term) {
			return
		}
		*b = ballot{kind: m.Kind, term: m.Term}
	}
	b.votes = slices.DeleteFunc(b.votes, func(vote wire.ShardMessage) bool { return vote.From == m.From })
	b.votes = append(b.votes, *m)
	if m.Doubt == 0 {
		e.raft.Step(m)
	}
	t := e.tally(b)
	if e.now() < e.candidacy.vetoedUntil {
		t.Waited = 0
	}
	if !e.config.Quorum(t.Admitted) && e.config.Carries(t) {
		for i := range b.votes {
			if b.votes[i].Standing&cluster.Checked != 0 {
				e.raft.Step(&b.votes[i])
			}
		}
	}
}

// onRefusal leaves the election to a voter that refuses a pre-vote, if its log is longer or it
// does not say. It may have refused only because the term had moved on. The voter may
// not know of its own promotion, so it is told what has committed.
func (e *Election) onRefusal(m *wire.ShardMessage) {
	voter := e.config.Member(m.From)
	if voter == nil || voter.Role == cluster.Learner {
		return
	}
	if m.LogTerm == 0 || e.outrankedBy(m) {
		e.candidacy.vetoedUntil = e.now() + vetoFor
	}
	e.sendSettled(m.From, e.group.Status().Applied)
}

// awaitsPreVote reports whether a round of pre-votes is open, and lacks a voter's. That voter
// may have ignored the request, if it was slower to give the leader up.
func (e *Election) awaitsPreVote(from cluster.ReplicaID) bool {
	b := &e.candidacy.ballot
	return b.kind == wire.PreVoteReply && b.term == e.term()+1 && !b.yielded && b.find(from) < 0
}
