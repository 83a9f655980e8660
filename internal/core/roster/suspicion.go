package roster

import "time"

const (
	// leastSuspicionTimeout is how long a machine may leave pings unanswered in a cell that is well.
	leastSuspicionTimeout = 150 * time.Millisecond
	mostSuspicionTimeout  = 3 * time.Second
)

// SuspicionTimeout returns how long to wait for another machine before suspecting it.
// The timeouts between nodes are multiples of it. It stretches while answers are
// slow: in a cell that is short of processors or bandwidth, false alarms would
// bring elections, and those more false alarms.
func (r *Roster) SuspicionTimeout() time.Duration {
	return min(max(3*r.slowTrip, leastSuspicionTimeout), mostSuspicionTimeout)
}

// Stretch returns how far the suspicion timeout is above that of a cell that is well.
func (r *Roster) Stretch() time.Duration { return r.SuspicionTimeout() - leastSuspicionTimeout }

// weighTrips ends one interval of measuring. Each machine counts by its fastest
// answer, since a partition that heals delivers a few late ones. And it takes two
// slow machines, since one may just have been paused.
func (r *Roster) weighTrips() {
	var slowest, second time.Duration
	for _, p := range r.peers {
		second = max(second, min(p.trip, slowest))
		slowest, p.trip = max(slowest, p.trip), 0
	}
	r.slowTrip = min(max(second, r.slowTrip*3/4), mostSuspicionTimeout/2)
}
