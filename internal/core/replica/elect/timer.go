package elect

import "time"

// state is what a replica's next campaign waits for. A leader that shows itself leads back
// to settled from any state, and a campaign leads to voting.
type state uint8

const (
	// A settled replica has no reason to campaign, and needs no ticks.
	settled state = iota
	// In toQuestion it has a reason to doubt its leader, and asks it once its machine is not suspect: see question.go.
	toQuestion
	// In questioning it has asked. It campaigns when due, if the leader's machine has answered a later ping.
	questioning
	// A scheduled replica campaigns when due, in its node's next turn, or at once if a request waits here: see turns.go.
	scheduled
	// An urgent replica campaigns when due without a turn, since a request may be waiting on another node.
	urgent
	// In voting it has asked for pre-votes, or has granted a vote or been refused one. The round gets
	// the suspicion timeout, even if that stretches meanwhile. After that it is as if scheduled.
	voting
	// running is voting for a replica that has asked for votes, and may yet win. A waiting call stays with it: see takeover.go.
	running
)

// timer is a replica's state, since when it has been in it, and when it campaigns at the earliest. It is zero while settled.
type timer struct {
	state      state
	since, due time.Duration
}

// Due returns when the replica campaigns at the earliest, or zero while it has no reason to.
func (e *Election) Due() time.Duration { return e.timer.due }

// enter moves to a state in which a campaign is due after a delay.
func (e *Election) enter(s state, delay time.Duration) {
	e.turn.awaited = false
	e.timer = timer{state: s, since: e.now(), due: e.now() + delay}
	e.group.Wake()
}

// awaitRound leaves a round of votes some time to finish. It never brings the next campaign forward.
func (e *Election) awaitRound(atLeast time.Duration) {
	e.enter(voting, max(e.timer.due-e.now(), atLeast))
}

// settle calls off the next campaign.
func (e *Election) settle() {
	e.timer = timer{}
	e.turn.awaited = false
	e.deferred = nil
}
