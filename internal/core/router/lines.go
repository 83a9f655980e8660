package router

import "time"

// Calls that find their cell's window full wait in a line, first come first served. Each call gets a verdict after
// overloadWait: it is refused then, unsent, or it waits on for a turn that it can expect. See journal/overload.md.

// Patience says how long a call may wait for a place in its cell's window.
type Patience uint8

const (
	// Patient is for a caller that sends less when it is answered later, such as a pipeline.
	// The call may wait for three quarters of its hold.
	Patient Patience = iota
	// Impatient is for a lone command, more of which will come however long it waits. It may wait for burstWait.
	Impatient
	// Overdue is for a further try at a command whose failure was withheld from its client. It is late
	// already, so it yields to calls that can still be in time. It may wait as long as a Patient call.
	Overdue
	// Exempt is for a call that finishes work which others wait for. It is sent at once, also past a fence, which those others may hold up.
	Exempt
)

const (
	burstWait    = 800 * time.Millisecond
	overloadWait = 150 * time.Millisecond
	// A line that has refused a call lets none wait beyond overloadWait, until it has refused none for overloadMemory.
	overloadMemory = 2 * time.Second
	// A place that goes to an Overdue call counts as overdueCost places, when the lines take turns.
	overdueCost = 7
)

var errCellOverloaded = refusal(OnLoad, "the cluster is overloaded, so the request was not sent")

// lines are the calls that wait for one window.
type lines struct {
	byPatience [Exempt]line
	queued     int
	// turn is that of the line which was last served.
	turn uint64
	// served counts the calls that have left the lines for the window, and lately those of about the last overloadMemory, as of servedAt.
	served   uint64
	lately   float64
	servedAt time.Duration
}

// line has the calls of one patience.
type line struct {
	// Kept are past their verdict, and so ahead of those that are fresh.
	kept, fresh waiters
	// turn grows with the places that it has had. The line with the lowest is served next.
	turn            uint64
	overloadedUntil time.Duration
}

// waiters is a queue of calls that have no place yet.
type waiters struct {
	queue
	// of counts them, unless it is nil.
	of *lines
}

// wait is a call's time in a line.
type wait struct {
	queued *waiters
	// joined is the router's waitClock when the wait began, and servedBefore its lines' count.
	joined       time.Duration
	servedBefore uint64
}

// waitClock stands still during the router's own stalls.
func (r *Router) waitClock() time.Duration { return r.now.Mono - r.fleet.stalls.total }

func (w *waiters) join(c *call, since time.Duration) {
	c.obstacle, c.queued, c.joined = busy, w, since
	w.push(placeLink, c)
	if w.of != nil {
		w.of.queued++
	}
}

func (w *waiters) leave(c *call) {
	c.queued = nil
	w.remove(placeLink, c)
	if w.of != nil {
		w.of.queued--
	}
}

func (ls *lines) lineUp(c *call, since time.Duration) {
	l := &ls.byPatience[c.Patience]
	l.kept.of, l.fresh.of = ls, ls
	l.turn = max(l.turn, ls.turn) // an empty line saves no turns
	c.servedBefore = ls.served
	l.fresh.join(c, since)
}

// overloaded reports whether calls have lately been refused.
func (ls *lines) overloaded(now time.Duration) bool {
	return now < max(ls.byPatience[Patient].overloadedUntil, ls.byPatience[Impatient].overloadedUntil)
}

func (l *line) head() *call {
	if l.kept.first != nil {
		return l.kept.first
	}
	return l.fresh.first
}

// serve gives a place to the first call of the line whose turn it is, and to the rest of its batch.
func (r *Router) serve(ls *lines) {
	var next *line
	for i := range ls.byPatience {
		l := &ls.byPatience[i]
		if l.head() != nil && (next == nil || l.turn < next.turn) {
			next = l
		}
	}
	ls.turn = next.turn
	ls.lately = fade(ls.lately, r.now.Mono-ls.servedAt, overloadMemory)
	ls.servedAt = r.now.Mono
	for c := next.head(); c != nil; c = next.head() {
		next.turn++
		if c.Patience == Overdue {
			next.turn += overdueCost - 1
		}
		ls.served++
		ls.lately++
		c.held = r.waitClock() - c.joined
		c.queued.leave(c)
		if c.Batch.is(refused) {
			r.refuse(c)
		} else {
			r.place(c)
		}
		if next.head() == nil || !next.head().Batch.is(admitted) {
			return
		}
	}
}

// refuseHopeless gives the verdicts that are due, and refuses the calls that were kept in vain.
func (r *Router) refuseHopeless(cell *load, l *line) {
	for c := l.fresh.first; c != nil && r.now.Mono >= r.verdictTime(c); c = l.fresh.first {
		l.fresh.leave(c)
		switch {
		case c.Batch.is(admitted):
			r.place(c)
		case !c.Batch.is(refused) && (c.Batch.is(kept) || r.mayWait(cell, l, c)):
			c.Batch.become(kept)
			l.kept.join(c, c.joined)
		default:
			r.refuseFrom(l, c)
		}
	}
	for c := l.kept.first; c != nil && (c.Batch.is(refused) || r.now.Mono >= r.refusalTime(c)); c = l.kept.first {
		l.kept.leave(c)
		if c.Batch.is(admitted) {
			r.place(c)
		} else {
			r.refuseFrom(l, c)
		}
	}
}

// mayWait reports whether a call can expect its turn in time, behind the calls that are kept already.
// A hiccup and a burst must pass for no overload, so it goes by the best of three rates.
func (r *Router) mayWait(cell *load, l *line, c *call) bool {
	a := &cell.admission
	switch {
	case c.Patience == Overdue:
		return true
	case r.now.Mono < l.overloadedUntil:
		return false
	case cell.delays.queueing < targetQueueing/4: // the window is doubling
		return true
	}
	present := float64(a.served-c.servedBefore) / overloadWait.Seconds()
	recent := a.lately / overloadMemory.Seconds()
	usual := max(a.calm/calmMemory.Seconds(), a.floor/targetQueueing.Seconds())
	return float64(l.kept.len) <= max(present, recent, usual)*(r.refusalTime(c)-r.now.Mono).Seconds()
}

func (r *Router) refuseFrom(l *line, c *call) {
	c.held = r.waitClock() - c.joined
	l.overloadedUntil = r.now.Mono + overloadMemory
	r.refuse(c)
}

func (r *Router) refuse(c *call) {
	c.Batch.become(refused)
	r.counts.Refused++
	r.finish(c, Result{Err: errCellOverloaded})
}

// nextVerdict returns when refuseHopeless next has anything to do in a line.
func (r *Router) nextVerdict(l *line) time.Duration {
	at := never
	if c := l.fresh.first; c != nil {
		at = r.verdictTime(c)
	}
	if c := l.kept.first; c != nil {
		at = min(at, r.refusalTime(c))
	}
	return at
}

func (r *Router) verdictTime(c *call) time.Duration {
	return min(c.joined+r.fleet.stalls.total+overloadWait, r.refusalTime(c))
}

// refusalTime returns when a call has waited too long. A write that were sent with less than a quarter
// of its hold left could too easily end as ErrUnknown. One that began with little time may wait for half of it.
func (r *Router) refusalTime(c *call) time.Duration {
	since := c.joined + r.fleet.stalls.total
	at := c.expires - min(r.holdOf(c.Write)/4, max(c.expires-since, 0)/2)
	if c.Patience == Impatient {
		return min(at, since+burstWait)
	}
	return at
}
