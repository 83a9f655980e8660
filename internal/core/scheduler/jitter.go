package scheduler

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// A queue of copies grows by a chunk at a time. A delay that comes all at once, on an empty path, is a burst of other
// traffic or a stall of the source. Slowing down does not shorten it, so a late rescue bears it. Only an empty path can
// show one, so rescues that share a link cannot talk each other into ever longer queues.

// jitterFor is how long such a delay is expected again.
const jitterFor = 2 * time.Second

// jitter is the longest of them that a path has lately had.
type jitter struct {
	delay, until time.Duration
	// empty means that the last chunk met no queue.
	empty bool
}

func (j *jitter) observe(now, delay time.Duration) {
	if j.empty && delay > tolerances[wire.Requests] && delay > j.at(now)/2 {
		j.delay, j.until = min(max(delay, j.at(now)), maxRound), now+jitterFor
	}
	j.empty = delay <= tolerances[wire.Repair]
}

func (j *jitter) at(now time.Duration) time.Duration {
	if now >= j.until {
		return 0
	}
	return j.delay
}
