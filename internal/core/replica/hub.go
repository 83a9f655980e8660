package replica

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// With several links cut, a voter that reaches a majority, the hub, may have too short a log to be elected. So it
// passes on the requests of a candidate with a longer one, and the answers, unchanged. The winner cannot commit.
// It gives the hub its log as any leader would, and steps down. To Raft all of this is delay and repetition.

// hub is a replica's part in elections that go through a third voter.
type hub struct {
	// stalled are the candidates with longer logs that have asked this replica for a pre-vote for term.
	stalled cluster.MemberSet
	term    uint64
	// client is the one whose requests it passes on in that term.
	client cluster.ReplicaID
	// way is how to answer the last candidate that asked through another.
	way struct {
		candidate, via cluster.ReplicaID
		term           uint64
	}
}

func isVoteReply(kind wire.ShardKind) bool {
	return kind == wire.PreVoteReply || kind == wire.VoteReply
}

// takesRelayed reports whether to take a message that came by way of another member. Answers go to
// its first sender, so that must be known. And a hub is no way round a recovery's fence.
func (e *election) takesRelayed(from cluster.NodeID, m *wire.ShardMessage) bool {
	via, sender := e.r.state.Config.Member(m.Via), e.r.state.Config.Member(m.From)
	if via == nil || via.Node != from || sender == nil || m.From == e.r.ID() {
		return false
	}
	if m.Kind == wire.PreVote || m.Kind == wire.Vote || isVoteReply(m.Kind) || m.Kind == wire.AppendReply {
		p := e.r.host.Roster.Get(sender.Node)
		return p != nil && !p.Fenced
	}
	return m.Kind == wire.Append || m.Kind == wire.Committed
}

// passOnRequest follows a request for a vote that this replica has taken in.
func (e *election) passOnRequest(m *wire.ShardMessage) {
	h, c := &e.hub, &e.r.state.Config
	switch {
	case m.Via != 0:
		h.way.candidate, h.way.via, h.way.term = m.From, m.Via, m.Term
	case m.Kind == wire.PreVote && !e.takesOn(m):
	case h.client == m.From && h.term == m.Term:
		for _, voter := range c.Members {
			if voter.Role != cluster.Learner && voter.ID != m.From && voter.ID != e.r.ID() {
				next := *m
				next.To, next.Via = voter.ID, e.r.ID()
				e.r.host.send(voter.Node, &next)
			}
		}
	}
}

// takesOn makes a candidate the hub's client if it has failed once, has a log that the hub lacks, and is in reach to give it.
func (e *election) takesOn(m *wire.ShardMessage) bool {
	h, c := &e.hub, &e.r.state.Config
	reached := c.Select(func(member *cluster.Member) bool { return !e.r.host.Roster.Get(member.Node).Silent() })
	candidate := reached & c.Select(func(member *cluster.Member) bool { return member.ID == m.From })
	if candidate == 0 || e.lead != 0 || m.Term <= e.r.Term() || !e.outrankedBy(m) || !c.Quorum(reached) {
		return false
	}
	if h.term != m.Term {
		h.term, h.stalled, h.client = m.Term, 0, 0
	}
	// Its requests show only that it can be heard, and it cannot give its log to a voter that it does not hear.
	if p := e.r.host.Roster.Get(e.r.nodeOf(m.From)); h.stalled&candidate == 0 || !p.AnsweredSince(e.since) {
		h.stalled |= candidate
		e.r.host.Out.Control(p.Contact(), &wire.Ping{})
		return false
	}
	h.client = m.From
	return true
}

// answerByHub sends a copy of an answer the way that its request came. It still names the candidate
// as its receiver, so that no hub of any release can take the vote for its own.
func (e *election) answerByHub(m *wire.ShardMessage) {
	way := e.hub.way
	if via := e.r.state.Config.Member(way.via); via != nil && isVoteReply(m.Kind) && m.To == way.candidate && e.r.Term() <= way.term {
		copied := *m
		copied.Via = via.ID
		e.r.host.send(via.Node, &copied)
	}
}

// passOnAnswer takes what answerByHub sent, or the acknowledgement of an append that this replica passed on.
func (e *election) passOnAnswer(from cluster.NodeID, m *wire.ShardMessage) {
	voter, candidate := e.r.state.Config.Member(m.From), e.r.state.Config.Member(m.To)
	if voter != nil && voter.Node == from && candidate != nil {
		e.r.host.send(candidate.Node, m)
	}
}

// feedsHub reports whether a new leader that reaches no quorum has yet to give its log to a voter that it does reach.
func (l *leader) feedsHub() bool {
	behind := l.members(func(f *follower) bool {
		return f.ID != l.r.ID() && f.Present() && max(f.Match, f.Admission.Claimed) < l.first
	})
	return !l.ready() && behind&l.config().Voting() != 0
}
