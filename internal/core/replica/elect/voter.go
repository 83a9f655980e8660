package elect

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// ownVote is the last vote that a replica has given, perhaps to itself.
type ownVote struct {
	// asker is the run of the candidate whose request is being answered.
	asker uint64
	// logged is when the vote went to the log, and synced when the last vote was durable and left.
	logged, synced time.Duration
}

// OnVoteLogged is for when Raft's answer to a request for a vote begins to wait
// for the disk. It returns the run of the candidate, which the answer must name.
func (e *Election) OnVoteLogged() (asker uint64) {
	e.ownVote.logged = e.now()
	return e.ownVote.asker
}

// OnVoteSynced is for when that answer leaves.
func (e *Election) OnVoteSynced() { e.ownVote.synced = e.now() }

// awaitsDisks gives the other voters twice the time that this one took to sync its vote.
// Round trips say nothing of that, and on slow disks each campaign would end the one before.
func (e *Election) awaitsDisks() bool {
	v := &e.ownVote
	return (v.logged > v.synced && e.group.Status().Syncing) || e.now() < v.synced+min(2*(v.synced-v.logged), mostDiskWait)
}

// onVoteRequest hands Raft a request for a vote or a pre-vote, unless this replica should not answer it.
func (e *Election) onVoteRequest(m *wire.ShardMessage) {
	s := e.group.Status()
	switch {
	case s.Blank:
		return
	case m.Kind == wire.Vote:
		// A candidate on an old disk may be running for a term that it has already won.
		if m.Term == s.Term && s.Vote == m.From {
			return
		}
		e.ownVote.asker = m.Hint
	case m.From != e.leader && e.LiveLeader() != 0:
		// One follower's trouble is no reason to depose a leader, but one to look.
		e.node.roster.Check(e.LiveLeader())
		e.QuestionLeader()
		e.deferred = new(*m)
		return
	case e.leader != 0:
		e.LoseLeader()
	}
	e.passOnRequest(m)
	e.raft.Step(m)
	if m.Kind == wire.Vote && m.Term > s.Term {
		e.noteLeader(0) // as the drain would, but before the next campaign is timed
	}
	committed := min(s.Commit, m.Index)
	if m.Kind == wire.PreVote && committed > m.Commit {
		e.sendSettled(m.From, committed)
	}
	e.timeAgainst(m, &s)
}

// timeAgainst times this replica's own campaign by the log of a candidate that has just asked it.
func (e *Election) timeAgainst(m *wire.ShardMessage, s *Status) {
	if e.outrankedBy(m) || s.End == endOf(m) {
		if m.Term > s.Term {
			// Of two that ask at once, one gives way.
			b := &e.candidacy.ballot
			b.yielded = b.yielded || e.outrankedBy(m) || m.From < e.self
			if e.leader == 0 {
				e.awaitRound(e.timeout() + e.stagger())
			}
		}
		return
	}
	term, _, _ := e.raft.Role() // it may have begun an election in this very step, which must not be called off
	open := e.leader == 0 && (e.now()-e.leaderlessSince < e.timeout() || e.awaitsPreVote(m.From))
	if m.Kind == wire.PreVote && m.Via == 0 && m.Term > term && open {
		e.enter(urgent, 0) // its turn has come, since those ahead of it may all lack the last entries
	}
	if s.Leads && m.Term > s.Term {
		e.enter(urgent, 0) // a successor has come too late to win, and has ended this term
	}
}

// outrankedBy reports whether the log whose end a message names is longer than this replica's, as an election judges.
func (e *Election) outrankedBy(m *wire.ShardMessage) bool {
	return e.group.Status().End.Before(endOf(m))
}

func endOf(m *wire.ShardMessage) wire.LogEnd { return wire.LogEnd{Term: m.LogTerm, Index: m.Index} }

// sendSettled tells a member that an entry has committed, if the log still has it.
func (e *Election) sendSettled(to cluster.ReplicaID, index uint64) {
	term, ok := e.group.EntryTerm(index)
	if ok {
		e.group.Send(wire.ShardMessage{Kind: wire.Settled, To: to, Term: e.term(), Index: index, LogTerm: term})
	}
}

// onSettled lets a candidate learn of a commit with no leader to tell it. It may
// otherwise stay in a joint configuration that has ended, and wait for the vote
// of a demoted member whose log is longer, and which cannot campaign itself.
// Reject means that a mend waits for the entry, so that it matters even without a configuration.
func (e *Election) onSettled(m *wire.ShardMessage) {
	term, ok := e.group.EntryTerm(m.Index)
	if e.leader != 0 || m.Index <= e.group.Status().Commit || !ok || term != m.LogTerm {
		return
	}
	if m.Reject || e.group.HasUnappliedConfig(m.Index) {
		e.raft.Commit(m.Index)
		e.enter(urgent, e.stagger())
	}
}
