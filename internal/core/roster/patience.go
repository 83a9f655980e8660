package roster

import "time"

const (
	// leastPatience is how long a machine may leave pings unanswered in a cell that is well.
	leastPatience = 150 * time.Millisecond
	mostPatience  = 3 * time.Second
)

// Patience returns how long to wait for another machine before suspecting it.
// The timeouts between nodes are multiples of it. It stretches while answers are
// slow: in a cell that is short of processors or bandwidth, false alarms would
// bring elections, and those more false alarms.
func (r *Roster) Patience() time.Duration {
	return min(max(3*r.slowTrip, leastPatience), mostPatience)
}

// Stretch returns how far the patience is above that of a cell that is well.
func (r *Roster) Stretch() time.Duration { return r.Patience() - leastPatience }

// weighTrips ends one interval of measuring. Each machine counts by its fastest
// answer, since a partition that heals delivers a few late ones. And it takes two
// slow machines, since one may just have been paused.
func (r *Roster) weighTrips() {
	var slowest, second time.Duration
	for _, p := range r.peers {
		second = max(second, min(p.trip, slowest))
		slowest, p.trip = max(slowest, p.trip), 0
	}
	r.slowTrip = min(max(second, r.slowTrip*3/4), mostPatience/2)
}
