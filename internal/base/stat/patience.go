package stat

import "time"

// The shares of calls that may get a second try, by what that costs.
const (
	// CheapTries is for a second try that is a message or two, such as a hedge.
	CheapTries = 0.5
	// CostlyTries is for one that may start an election.
	CostlyTries = 0.25
)

const (
	// A call is late after quickFactor times what the quickest calls take, which are quickShare of all.
	quickFactor = 3
	quickShare  = 0.1
	// lateTrips is how many of the cell's median round trips a call gets at least.
	lateTrips = 4
	// LeastPatience is the shortest wait. A process that is well may take that long to be woken and to take a step.
	LeastPatience = 2 * time.Millisecond
)

// Patience is the timer for second tries. A call waits three times as long as the quickest tenth of calls take,
// or longer if more than a given share of them would otherwise get a second try. So the timer is its own budget:
// when all machines are slow, no more calls are tried twice than when one is.
//
// The timer cannot feed on its own waits. Each estimate moves only by whether a call took longer than it,
// and both are within the wait. A call that gets a second try has already taken longer than both.
//
// The zero value waits for LeastPatience. journal/second-tries.md has the figures.
type Patience struct{ quick, common quantile }

// Observe takes in how long a call took from its first try to its answer, whichever try brought that.
// A call that is still waiting may be observed instead when its wait ends. Share is CheapTries or CostlyTries.
func (p *Patience) Observe(took time.Duration, share float64) {
	p.quick.observe(took, quickShare)
	p.common.observe(took, 1-share)
}

// Wait returns how long a try may take before the next is due. Trip is the median of the latest round trips to the
// cell's machines. A few paused machines do not move that, but queues do, and sooner than the calls show them.
// Second tries would then only lengthen the queues.
func (p *Patience) Wait(trip time.Duration) time.Duration {
	return max(quickFactor*p.Quick(), time.Duration(p.common), lateTrips*trip, LeastPatience)
}

// Quick returns what the quickest tenth of calls take, which is a round trip that met no trouble.
func (p *Patience) Quick() time.Duration { return time.Duration(p.quick) }

// quantile follows the duration that some share of a stream stays within, by steps of up to 6%.
type quantile time.Duration

func (q *quantile) observe(took time.Duration, within float64) {
	step := float64(*q)/16 + float64(2*time.Microsecond)
	switch {
	case *q == 0:
		*q = quantile(max(took, time.Microsecond))
	case quantile(took) >= *q:
		*q += quantile(step * within)
	default:
		*q = max(*q-quantile(step*(1-within)), quantile(time.Microsecond))
	}
}
