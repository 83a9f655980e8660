package replica

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// A follower that has a reason to doubt its leader asks it to show itself. Only the roster decides
// whether a machine is dead, so the question waits while the machine is suspect, and it is taken
// for unanswered only once the machine has answered a later ping.

type question struct {
	stage questionStage
	asked time.Duration
	// preVote is a request that came while the leader counted as alive. It is answered if the
	// leader's machine turns out silent, so that a candidate with an earlier verdict need not ask again.
	preVote *wire.ShardMessage
}

type questionStage uint8

const (
	notAsking questionStage = iota
	toAsk
	asked
)

// questionLeader has the leader show itself, or be replaced.
func (e *election) questionLeader() {
	if e.due == 0 {
		e.campaignIn(2*e.r.suspicionTimeout() + e.turn())
		e.question.stage = toAsk
		e.askLeader()
	}
}

func (e *election) askLeader() {
	if leader := e.r.liveLeader(); leader != 0 && !e.r.host.Roster.Get(leader).Suspect(e.r.now()) {
		e.r.send(&wire.ShardMessage{Kind: wire.AskLeader, To: e.lead, Term: e.r.Term()})
		e.campaignIn(2*e.r.suspicionTimeout() + e.turn())
		e.question.stage, e.question.asked = asked, e.r.now()
	}
}

// pursueQuestion reports whether there is to be no campaign in this tick.
func (e *election) pursueQuestion() bool {
	q := &e.question
	switch leader := e.r.liveLeader(); {
	case leader == 0 && q.preVote != nil:
		m := q.preVote
		q.preVote = nil
		e.onVoteRequest(m)
		return true
	case leader == 0:
	case q.stage == toAsk:
		e.askLeader()
		return true
	case q.stage == asked && e.r.now() >= e.due && !e.r.host.Roster.Get(leader).AnsweredSince(q.asked):
		e.r.host.Roster.Check(leader)
		return true
	}
	return false
}
