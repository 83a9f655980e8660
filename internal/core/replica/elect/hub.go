package elect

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
	// client is the candidate whose requests it passes on in that term.
	client cluster.ReplicaID
	way    wayBack
}

// wayBack is how to answer the last candidate that asked through another voter.
type wayBack struct {
	candidate, via cluster.ReplicaID
	term           uint64
}

// IsVoteReply reports whether a kind of message answers a request for a vote or a pre-vote.
func IsVoteReply(kind wire.ShardKind) bool {
	return kind == wire.PreVoteReply || kind == wire.VoteReply
}

// TakesRelayed reports whether to take a message that came by way of another member. Answers go to
// its first sender, so that must be known. And a hub is no way round a recovery's fence.
func (e *Election) TakesRelayed(from cluster.NodeID, m *wire.ShardMessage) bool {
	via, sender := e.config.Member(m.Via), e.config.Member(m.From)
	if via == nil || via.Node != from || sender == nil || m.From == e.self {
		return false
	}
	if m.Kind == wire.PreVote || m.Kind == wire.Vote || IsVoteReply(m.Kind) || m.Kind == wire.AppendReply {
		p := e.node.roster.Get(sender.Node)
		return p != nil && !p.Fenced
	}
	return m.Kind == wire.Append || m.Kind == wire.Committed
}

// passOnRequest follows a request for a vote that this replica has taken in.
func (e *Election) passOnRequest(m *wire.ShardMessage) {
	h := &e.hub
	switch {
	case m.Via != 0:
		h.way = wayBack{candidate: m.From, via: m.Via, term: m.Term}
	case m.Kind == wire.PreVote && !e.takesOn(m):
	case h.client == m.From && h.term == m.Term:
		for _, voter := range e.config.Members {
			if voter.Role != cluster.Learner && voter.ID != m.From && voter.ID != e.self {
				next := *m
				next.To = voter.ID
				next.Via = e.self
				e.group.Forward(voter.Node, next)
			}
		}
	}
}

// takesOn makes a candidate the hub's client if it has failed once, has a log that the hub lacks, and is in reach to give it.
func (e *Election) takesOn(m *wire.ShardMessage) bool {
	h, c := &e.hub, e.config
	reached := c.Select(func(member *cluster.Member) bool { return !e.node.roster.Get(member.Node).Silent() })
	candidate := reached & c.Select(func(member *cluster.Member) bool { return member.ID == m.From })
	if candidate == 0 || e.leader != 0 || m.Term <= e.term() || !e.outrankedBy(m) || !c.Quorum(reached) {
		return false
	}
	if h.term != m.Term {
		*h = hub{term: m.Term, way: h.way}
	}
	// Its requests show only that it can be heard, and it cannot give its log to a voter that it does not hear.
	p := e.peerOf(m.From)
	if h.stalled&candidate == 0 || !p.AnsweredSince(e.leaderlessSince) {
		h.stalled |= candidate
		e.node.out.Control(p.Contact(), &wire.Ping{})
		return false
	}
	h.client = m.From
	return true
}

// AnswerByHub sends a copy of a vote the way that its request came, and ignores other messages. The copy
// still names the candidate as its receiver, so that no hub of any release can take the vote for its own.
func (e *Election) AnswerByHub(m *wire.ShardMessage) {
	if !IsVoteReply(m.Kind) {
		return
	}
	way := e.hub.way
	via := e.config.Member(way.via)
	if via != nil && m.To == way.candidate && e.term() <= way.term {
		copied := *m
		copied.Via = via.ID
		e.group.Forward(via.Node, copied)
	}
}

// PassOnAnswer takes what AnswerByHub sent, or the acknowledgement of an append that this replica passed on.
func (e *Election) PassOnAnswer(from cluster.NodeID, m *wire.ShardMessage) {
	voter, candidate := e.config.Member(m.From), e.config.Member(m.To)
	if voter != nil && voter.Node == from && candidate != nil {
		e.group.Forward(candidate.Node, *m)
	}
}
