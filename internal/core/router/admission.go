package router

import (
	"math"
	"time"
)

// A router keeps in flight only what a cell can answer: a window of calls, which shrinks while
// the cell's queues are longer than targetQueueing, and grows while they are shorter. Other
// calls wait here, where they cost the nodes nothing. See journal/admission.md.

// Patience says how long a call may wait for a place in its cell's window.
type Patience uint8

const (
	// Patient is for a caller that sends less when it is answered later, such as a pipeline.
	// The call waits for three quarters of its hold.
	Patient Patience = iota
	// Impatient is for a lone command, more of which will come however long it waits.
	// It waits for burstWait. Once that has proved too short, it waits only for overloadWait.
	Impatient
	// Exempt is for a call that finishes work which others wait for. It is sent at once, also past a fence, which those others may hold up.
	Exempt
)

const (
	// targetQueueing is enough to keep a cell busy and fill its frames, and too little to lose packets.
	targetQueueing = 40 * time.Millisecond

	burstWait    = 800 * time.Millisecond
	overloadWait = 150 * time.Millisecond
	// An overload is over when no call has had to wait for overloadMemory.
	overloadMemory = 2 * time.Second

	// A lone gateway may always have callsPerNode in flight for each node, and any gateway leastWindow.
	callsPerNode = 64
	leastWindow  = 8
	// A gateway takes itself for one of firstGateways at first, and comes down to a lower count within a few countLife.
	firstGateways = 256
	countLife     = 500 * time.Millisecond
	// It may also have as many as the cell answered promptly in each calmSpan of about the last calmMemory.
	// So a hiccup of the host slows the usual traffic, but keeps none of it waiting here.
	calmSpan, calmMemory = 150 * time.Millisecond, 4 * time.Second
	// While calls do not fill it, a window grows to idleGrowth times its floor, ready for a burst.
	idleGrowth = 2

	// A call keeps its place for placeTrips round trips, and leastPlace at least.
	placeTrips = 4
	leastPlace = 100 * time.Millisecond
)

var errCellOverloaded = refusal(OnLoad, "the cluster is overloaded, so the request was not sent")

// admission is one cell's window, and the calls that wait for it.
type admission struct {
	window, floor float64
	// gateways is how many share the cell, as of counted.
	gateways float64
	counted  time.Duration
	// calm counts the prompt answers, each fading with its age, as of adjusted.
	calm     float64
	adjusted time.Duration
	inFlight queue
	// peak is the most that were in flight since the window was last adjusted.
	peak int
	// waiting has a queue for each patience. They take turns.
	waiting [Exempt]queue
	queued  int
	turn    int
	// overloadedUntil is when Impatient calls get burstWait again.
	overloadedUntil time.Duration
}

func newAdmission() admission {
	return admission{gateways: firstGateways, floor: leastWindow, window: idleGrowth * leastWindow}
}

// share sets the floor of the window. Delay may have causes that no window mends, such as a starved
// host, and must not bring service to a stop. All the gateways' floors together are less the more
// gateways there are, since their calls then share no frames, and so cost more.
func (a *admission) share(nodes, gateways int, now time.Duration) {
	// After a pause, a node's count takes a moment to find all the gateways again.
	a.gateways = max(float64(gateways), fade(a.gateways, min(now-a.counted, longestRound), countLife))
	a.floor, a.counted = max(leastWindow, callsPerNode*float64(nodes)/(a.gateways*math.Sqrt(a.gateways))), now
}

// adjust moves the window half of the way, as a ratio, to where the queues would be as long as the target.
// The one that it adds evens out the gateways' windows.
func (a *admission) adjust(queueing, now time.Duration) {
	a.calm, a.adjusted = fade(a.calm, now-a.adjusted, calmMemory), now
	factor := min(max(math.Sqrt(float64(targetQueueing)/float64(queueing+1)), 0.5), 2)
	if factor < 1 {
		a.window = min(a.window, float64(a.peak))
	}
	usual := a.calm * float64(calmSpan) / float64(calmMemory)
	a.window = max(min(a.window*factor+1, max(idleGrowth*a.floor, 2*float64(a.peak))), a.floor, usual)
	a.peak = a.inFlight.len
}

func (a *admission) hasRoom() bool { return float64(a.inFlight.len+1) <= a.window }

// admit starts a call, or has it wait for a place in the window.
func (r *Router) admit(c *call) {
	a := &c.shard.cell.admission
	switch c.window = a; {
	case c.Patience >= Exempt:
		r.start(c)
	case a.queued == 0 && a.hasRoom():
		r.place(a, c)
	default:
		q := &a.waiting[c.Patience]
		c.obstacle, c.queued, c.admitted, c.stalled = busy, q, r.now.Mono, r.fleet.stalls.total
		q.push(placeLink, c)
		a.queued++
	}
}

func (r *Router) place(a *admission, c *call) {
	c.placed, c.admitted = true, r.now.Mono
	a.inFlight.push(windowLink, c)
	a.peak = max(a.peak, a.inFlight.len)
	r.start(c)
}

// placeEnds returns when an unanswered call leaves the window. Once later questions have been
// answered promptly, it waits for something else than the cell's queues, such as an election or a hot shard.
func (l *load) placeEnds(c *call) time.Duration {
	stay := max(leastPlace, placeTrips*l.delays.trip)
	if l.delays.asked <= c.admitted || l.delays.congested() {
		stay = max(stay, mostSuspicionTimeout)
	}
	return c.admitted + stay
}

// leave takes a call out of the window, or out of the queue for it, if it is in either.
func (a *admission) leave(c *call) {
	if c.placed {
		a.inFlight.remove(windowLink, c)
	} else if c.queued != nil {
		c.queued.remove(placeLink, c)
		a.queued--
	}
	c.placed, c.queued = false, nil
}

// admitWaiting refuses the calls that have waited too long for a cell, and starts those that there
// is room for. It returns when to look again, should no call end before.
func (r *Router) admitWaiting(cell *cell) (wake time.Duration) {
	a := &cell.admission
	for c := a.inFlight.first; c != nil && r.now.Mono >= cell.placeEnds(c); c = a.inFlight.first {
		a.leave(c)
	}
	if a.queued == 0 {
		return never
	}
	for r.refuseOverdue(a); a.queued > 0 && a.hasRoom(); r.refuseOverdue(a) {
		a.turn = (a.turn + 1) % len(a.waiting)
		if c := a.waiting[a.turn].first; c != nil {
			c.held = r.now.Mono - c.admitted
			a.leave(c)
			r.place(a, c)
		}
	}
	if a.queued > 0 && r.now.Mono < a.overloadedUntil {
		a.overloadedUntil = r.now.Mono + overloadMemory
	}
	wake = never
	for i := range a.waiting {
		if q := &a.waiting[i]; q.first != nil {
			wake = min(wake, r.refusalTime(a, q.first), cell.placeEnds(a.inFlight.first))
		}
	}
	return wake
}

func (r *Router) refuseOverdue(a *admission) {
	for i := range a.waiting {
		for q := &a.waiting[i]; q.first != nil && r.now.Mono >= r.refusalTime(a, q.first); {
			if q.first.Patience == Impatient {
				a.overloadedUntil = r.now.Mono + overloadMemory
			}
			r.counts.Refused++
			r.finish(q.first, Result{Err: errCellOverloaded})
		}
	}
}

// refusalTime returns when a call that waits is refused. A write that were sent with
// less than a quarter of its hold left could too easily end as ErrUnknown. One that began with little time may wait for half of it.
func (r *Router) refusalTime(a *admission, c *call) time.Duration {
	at := c.expires - min(r.holdOf(c.Write)/4, (c.expires-c.admitted)/2)
	since := c.admitted + r.fleet.stalls.total - c.stalled
	switch {
	case c.Patience != Impatient:
		return at
	case r.now.Mono < a.overloadedUntil:
		return min(at, since+overloadWait)
	}
	return min(at, since+burstWait)
}
