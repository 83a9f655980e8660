package replica

import (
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
// The stories in testdata/stories/transfer_with_* play each case.

type transferStage uint8

const (
	offered transferStage = iota + 1
	draining
	renewing
	passed
)

// transfer is the leader's side.
type transfer struct {
	to    cluster.ReplicaID
	stage transferStage
	began time.Duration
	// until is when the stage runs out of time. With no stage, it is when another may begin.
	until time.Duration
	// freshUntil is how long the successor's acceptance can be relied on.
	freshUntil time.Duration
	// match is the successor's, as of when draining was last given more time.
	match uint64
	// failures counts those of this term.
	failures int
}

// patience doubles a stage's usual time with each failure, up to eight times.
func (t *transfer) patience(usual time.Duration) time.Duration { return usual << min(t.failures, 3) }

// pausing reports whether the leader must propose nothing.
func (t *transfer) pausing() bool { return t.stage >= draining }

func (t *transfer) mayBegin(now time.Duration) bool { return t.stage == 0 && now >= t.until }

func (t *transfer) isTo(id cluster.ReplicaID) bool { return t.stage != 0 && t.to == id }

func (t *transfer) expired(now time.Duration) bool { return t.stage != 0 && now >= t.until }

func (t *transfer) offer(to cluster.ReplicaID, now, patience time.Duration) {
	t.to, t.stage, t.until, t.freshUntil, t.match = to, offered, now+patience, now+patience/2, 0
	t.began = now
}

// renew is for a successor that has every entry. It is told to campaign as soon as it answers.
func (t *transfer) renew(until time.Duration) {
	t.stage, t.until, t.freshUntil = renewing, until, never
}

func (t *transfer) onAccepted(by cluster.ReplicaID, until time.Duration) {
	if (t.stage == offered || t.stage == renewing) && t.to == by {
		t.stage, t.until = draining, until
	}
}

func (t *transfer) pass(until time.Duration) { t.stage, t.until = passed, until }

// fail bars another for a while. Transfers that keep failing must leave room for writes, and for parking.
func (t *transfer) fail(restUntil time.Duration) {
	*t = transfer{until: restUntil, failures: t.failures + 1}
}

// succession is the successor's side: an offer that it has accepted. It lapses before
// the leader can have gone back to its writes, since that waits as long from a later moment.
type succession struct {
	term  uint64
	until time.Duration
}

func (s *succession) accept(term uint64, until time.Duration) { *s = succession{term, until} }

// take reports whether to obey a TimeoutNow.
func (s *succession) take(term uint64, now time.Duration) bool {
	return s.term == term && now < s.until
}
