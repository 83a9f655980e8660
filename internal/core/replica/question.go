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
func (r *Replica) questionLeader() {
	if r.election.due == 0 {
		r.campaignIn(2*r.suspicionTimeout() + r.turn())
		r.election.question.stage = toAsk
		r.askLeader()
	}
}

func (r *Replica) askLeader() {
	if leader := r.liveLeader(); leader != 0 && !r.host.Roster.Get(leader).Suspect(r.now()) {
		r.send(&wire.ShardMessage{Kind: wire.AskLeader, To: r.election.lead, Term: r.Term()})
		r.campaignIn(2*r.suspicionTimeout() + r.turn())
		r.election.question.stage, r.election.question.asked = asked, r.now()
	}
}

// pursueQuestion reports whether there is to be no campaign in this tick.
func (r *Replica) pursueQuestion() bool {
	q := &r.election.question
	switch leader := r.liveLeader(); {
	case leader == 0 && q.preVote != nil:
		m := q.preVote
		q.preVote = nil
		r.onVoteRequest(m)
		return true
	case leader == 0:
	case q.stage == toAsk:
		r.askLeader()
		return true
	case q.stage == asked && r.now() >= r.election.due && !r.host.Roster.Get(leader).AnsweredSince(q.asked):
		r.host.Roster.Check(leader)
		return true
	}
	return false
}
