package elect

import (
	"math"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A leadership transfer has up to four stages, each with a deadline. That of draining moves on with
// the entries that are on their way. Any of its messages may come after that:
//
//	Stage     The leader                         Late message  What becomes of it
//	offered   asks a successor; writes go on     Offer         Accepted, and never followed up
//	                                             OfferReply    Ignored, unless that follower is being asked again
//	draining  holds writes until it has them all
//	renewing  asks it again, if that took long   Offer         As above
//	passed    tells it to campaign               TimeoutNow    Refused, since the acceptance has lapsed
//	                                             Vote          Deposes the leader, which stands again at once if it has written since
//
// None of this bears on safety: the successor still has to win an election.
// The stories in ../testdata/stories/transfer_with_* play each case.

type stage uint8

const (
	idle stage = iota
	offered
	draining
	renewing
	passed
)

// attempt is the leader's side of one transfer.
type attempt struct {
	to    cluster.ReplicaID
	stage stage
	began time.Duration
	// until is when the stage runs out of time. While idle, it is when another attempt may begin.
	until time.Duration
	// freshUntil is how long the successor's acceptance can be relied on.
	freshUntil time.Duration
	// match is the successor's, as of when draining was last given more time.
	match uint64
	// failures counts those of this term.
	failures int
}

// Active reports whether a transfer is under way.
func (t *attempt) Active() bool { return t.stage != idle }

// Pausing reports whether the leader must propose nothing.
func (t *attempt) Pausing() bool { return t.stage >= draining }

// Failed reports whether some transfer of this term has failed.
func (t *attempt) Failed() bool { return t.failures > 0 }

// patience doubles a stage's usual time with each failure, up to eight times.
func (t *attempt) patience(usual time.Duration) time.Duration { return usual << min(t.failures, 3) }

func (t *attempt) mayBegin(now time.Duration) bool { return !t.Active() && now >= t.until }

func (t *attempt) isTo(id cluster.ReplicaID) bool { return t.Active() && t.to == id }

func (t *attempt) expired(now time.Duration) bool { return t.Active() && now >= t.until }

func (t *attempt) offer(to cluster.ReplicaID, now, patience time.Duration) {
	*t = attempt{to: to, stage: offered, began: now, until: now + patience, freshUntil: now + patience/2, failures: t.failures}
}

// renew is for a successor that has every entry. It is told to campaign as soon as it answers.
func (t *attempt) renew(until time.Duration) {
	t.stage = renewing
	t.until = until
	t.freshUntil = math.MaxInt64
}

func (t *attempt) onAccepted(by cluster.ReplicaID, until time.Duration) {
	if (t.stage == offered || t.stage == renewing) && t.to == by {
		t.stage = draining
		t.until = until
	}
}

func (t *attempt) pass(until time.Duration) {
	t.stage = passed
	t.until = until
}

// fail bars another attempt for a while. Transfers that keep failing must leave room for writes, and for parking.
func (t *attempt) fail(restUntil time.Duration) {
	*t = attempt{until: restUntil, failures: t.failures + 1}
}

// acceptance is the successor's side: an offer that it has accepted. It lapses before
// the leader can have gone back to its writes, since that waits as long from a later moment.
type acceptance struct {
	term  uint64
	until time.Duration
}

// holds reports whether to obey a TimeoutNow.
func (s *acceptance) holds(term uint64, now time.Duration) bool {
	return s.term == term && now < s.until
}
