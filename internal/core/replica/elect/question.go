package elect

import "github.com/spotkv/spotkv/internal/base/wire"

// A follower that has a reason to doubt its leader asks it to show itself. Only the roster decides
// whether a machine is dead, so the question waits while the machine is suspect, and it is taken
// for unanswered only once the machine has answered a later ping.

// QuestionLeader has the leader show itself, or be replaced.
func (e *Election) QuestionLeader() {
	if e.timer.state == settled {
		e.enter(toQuestion, e.questionTimeout())
		e.askLeader()
	}
}

func (e *Election) askLeader() {
	leader := e.LiveLeader()
	if leader != 0 && !e.node.roster.Get(leader).Suspect(e.now()) {
		e.group.Send(wire.ShardMessage{Kind: wire.AskLeader, To: e.leader, Term: e.term()})
		e.enter(questioning, e.questionTimeout())
	}
}

// pursueQuestion reports whether there is to be no campaign in this tick.
func (e *Election) pursueQuestion() bool {
	leader := e.LiveLeader()
	switch {
	case leader == 0 && e.deferred != nil:
		m := e.deferred
		e.deferred = nil
		e.onVoteRequest(m)
		return true
	case leader == 0:
	case e.timer.state == toQuestion:
		e.askLeader()
		return true
	case e.timer.state == questioning && e.now() >= e.timer.due && !e.node.roster.Get(leader).AnsweredSince(e.timer.since):
		e.node.roster.Check(leader)
		return true
	}
	return false
}
