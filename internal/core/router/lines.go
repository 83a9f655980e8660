package router

import "time"

// Calls that find their cell's window full wait in a line, first come first served. Each call gets a verdict after
// overloadWait: it is refused then, unsent, or it waits on for a turn that it can expect. While some must be
// refused anyway, the newest go first, so that those which are served are served promptly. See journal/overload.md.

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
	// A wait is also too long if callers give up one call in the lines for every servedPerAbandoned that are served.
	servedPerAbandoned = 16
)

// ErrOverloaded ends a call that could not wait for a window.
var ErrOverloaded = refusal(OnLoad, "the cluster is overloaded, so the request was not sent")

// lines are the calls that wait for one window.
type lines struct {
	byPatience [Exempt]line
	queued     int
	// turn is that of the line which was last served.
	turn uint64
	// served counts the calls that have had their turn.
	served uint64
	// These count the calls of about the last overloadMemory, as of counted.
	servedLately, abandonedLately float64
	counted                       time.Duration

	// atNode means that they wait for one node, and not for a cell.
	atNode bool
	// Their window has these set. Widening means that it is doubling, and usualRate is the calls a second that it passes when all is well.
	widening  bool
	usualRate float64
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
	// held is how long it had waited when it last had a turn.
	held time.Duration
}

// Waits counts the times that a call has had to line up. Any goroutine may call it.
func (r *Router) Waits() uint64 { return r.waits.Load() }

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

// abandon is leave for a call that has ended without its turn.
func (w *waiters) abandon(c *call) {
	w.leave(c)
	if w.of != nil {
		w.of.abandonedLately++
	}
}

func (ls *lines) lineUp(c *call) {
	l := &ls.byPatience[c.Patience]
	l.kept.of, l.fresh.of = ls, ls
	l.turn = max(l.turn, ls.turn) // an empty line saves no turns
	c.servedBefore = ls.served
	if c.held >= overloadWait { // it was kept in its cell's lines
		l.kept.join(c, c.joined)
	} else {
		l.fresh.join(c, c.joined)
	}
}

// recentRate returns the calls a second that have lately had their turn.
func (ls *lines) recentRate() float64 { return ls.servedLately / overloadMemory.Seconds() }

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

// serve gives the next call its turn, with the rest of its batch.
func (r *Router) serve(ls *lines) {
	var l *line
	for i := range ls.byPatience {
		other := &ls.byPatience[i]
		if other.head() != nil && (l == nil || other.turn < l.turn) {
			l = other
		}
	}
	c := l.head()
	if r.now.Mono < l.overloadedUntil && c.queued == &l.fresh && float64(l.fresh.len) > ls.recentRate()*overloadWait.Seconds()/2 {
		c = l.fresh.last.firstInBatch()
	}
	cost := uint64(1)
	if c.Patience == Overdue {
		cost = overdueCost
	}
	calls := uint64(r.pass(c, ls))
	ls.turn = l.turn
	l.turn += cost * calls
	ls.served += calls
	ls.servedLately += float64(calls)
}

// refuseHopeless gives the verdicts that are due, and refuses the calls that were kept in vain.
func (r *Router) refuseHopeless(ls *lines) {
	if ls.queued == 0 {
		return
	}
	passed := r.now.Mono - ls.counted
	ls.servedLately = fade(ls.servedLately, passed, overloadMemory)
	ls.abandonedLately = fade(ls.abandonedLately, passed, overloadMemory)
	ls.counted = r.now.Mono
	for i := range ls.byPatience {
		l := &ls.byPatience[i]
		for c := l.fresh.first; c != nil && r.now.Mono >= r.verdictTime(c); c = l.fresh.first {
			l.fresh.leave(c)
			if c.Batch.is(kept) || (c.Batch.undecided() && r.mayWait(ls, l, c)) {
				c.Batch.become(kept)
				l.kept.join(c, c.joined)
			} else {
				r.endWait(l, c)
			}
		}
		for c := l.kept.first; c != nil && (c.Batch.is(refused) || r.now.Mono >= r.refusalTime(c)); c = l.kept.first {
			l.kept.leave(c)
			r.endWait(l, c)
		}
	}
}

// mayWait reports whether a call can expect its turn in time, behind the calls that are kept already.
// A hiccup and a burst must pass for no overload, so it goes by the best of three rates.
func (r *Router) mayWait(ls *lines, l *line, c *call) bool {
	switch {
	case c.Patience == Overdue:
		return true
	case r.now.Mono < l.overloadedUntil, ls.abandonedLately*servedPerAbandoned > max(ls.servedLately, ls.usualRate):
		return false
	case ls.widening:
		return true
	}
	present := float64(ls.served-c.servedBefore) / overloadWait.Seconds()
	return float64(l.kept.len) <= max(present, ls.recentRate(), ls.usualRate)*(r.refusalTime(c)-r.now.Mono).Seconds()
}

// endWait refuses a call that has left its line, unless its batch has been admitted meanwhile.
func (r *Router) endWait(l *line, c *call) {
	if c.Batch.is(admitted) {
		r.place(c)
		return
	}
	l.overloadedUntil = r.now.Mono + overloadMemory
	r.refuse(c)
}

func (r *Router) refuse(c *call) {
	c.Batch.become(refused)
	r.counts.Refused++
	r.finish(c, Result{Err: ErrOverloaded})
}

// nextVerdict returns when refuseHopeless next has anything to do.
func (r *Router) nextVerdict(ls *lines) time.Duration {
	at := never
	for i := range ls.byPatience {
		l := &ls.byPatience[i]
		if l.fresh.first != nil {
			at = min(at, r.verdictTime(l.fresh.first))
		}
		if l.kept.first != nil {
			at = min(at, r.refusalTime(l.kept.first))
		}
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
