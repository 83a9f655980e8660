package router

import (
	"time"

	"github.com/spotkv/spotkv/internal/core/router/admission"
)

// Calls that find their cell's window full wait in a line, first come first served. Each call gets a verdict after overloadWait: it is refused
// then, unsent, or it waits on for its turn. The line's admission.Queue says whether it is overloaded. While some calls must be
// refused anyway, the newest go first, so that those which are served are served promptly.

// Patience says how long a call may wait for a place in its cell's window.
type Patience uint8

const (
	// Patient is for a caller that sends less when it is answered later, such as a pipeline.
	// The call may wait for three quarters of its hold, or less if writes are slow: see margin.go.
	Patient Patience = iota
	// Impatient is for a lone command, more of which will come however long it waits. It may wait for admission.BurstWait.
	Impatient
	// Overdue is for a further try at a command whose failure was withheld from its client. It is late
	// already, so it yields to calls that can still be in time. It may wait as long as a Patient call.
	Overdue
	// Exempt is for a call that finishes work which others wait for. It is sent at once, also past a fence, which those others may hold up.
	Exempt
)

const (
	overloadWait = 150 * time.Millisecond
	// A place that goes to an Overdue call counts as overdueCost places, when the lines take turns.
	overdueCost = 7
)

// ErrOverloaded ends a call that could not wait for a window.
var ErrOverloaded = refusal(OnLoad, "the cluster is overloaded, so the request was not sent")

// lines are the calls that wait for one window.
type lines struct {
	byPatience [Exempt]line
	queued     int
	// turn is that of the line which was last served.
	turn uint64
	// final means that a call which has passed them waits for no other window.
	final bool
}

// line has the calls of one patience.
type line struct {
	// Kept are past their verdict, and so ahead of those that are fresh.
	kept, fresh waiters
	// turn grows with the places that it has had. The line with the lowest is served next.
	turn   uint64
	demand admission.Queue
	// sheds means that only calls which can be served promptly may wait.
	sheds bool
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
	// joined is the router's waitClock when the wait began.
	joined time.Duration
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
		w.of.byPatience[c.Patience].demand.Abandon()
	}
}

func (ls *lines) lineUp(c *call, now time.Duration) {
	l := &ls.byPatience[c.Patience]
	l.kept.of, l.fresh.of = ls, ls
	l.turn = max(l.turn, ls.turn) // an empty line saves no turns
	l.demand.Advance(now, l.len())
	if c.Newcomer {
		l.demand.Arrive(1)
	}
	if c.held >= overloadWait { // it was kept in its cell's lines
		l.kept.join(c, c.joined)
	} else {
		l.fresh.join(c, c.joined)
	}
}

// noteDirect counts a call that did not have to wait as served.
func (ls *lines) noteDirect(c *call, now time.Duration) {
	l := &ls.byPatience[c.Patience]
	l.demand.Advance(now, l.len())
	l.demand.Serve(1)
}

// overloaded reports whether calls have lately been refused.
func (ls *lines) overloaded(now time.Duration) bool {
	return ls.byPatience[Patient].demand.Refusing(now) || ls.byPatience[Impatient].demand.Refusing(now)
}

func (l *line) len() int { return l.kept.len + l.fresh.len }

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
	if l.sheds && c.queued == &l.fresh && float64(l.fresh.len) > l.demand.Rate()*overloadWait.Seconds()/2 {
		c = l.fresh.last.firstInBatch()
	}
	cost := uint64(1)
	if c.Patience == Overdue {
		cost = overdueCost
	}
	calls := uint64(r.pass(c, ls))
	ls.turn = l.turn
	l.turn += cost * calls
	l.demand.Serve(int(calls))
}

// refuseHopeless gives the verdicts that are due, and refuses the calls that were kept in vain. Rate is what the lines' window passes in a second.
// It reports whether it has refused any for an overload.
func (r *Router) refuseHopeless(ls *lines, rate float64) (overloaded bool) {
	if ls.queued == 0 {
		return false
	}
	for i := range ls.byPatience {
		l := &ls.byPatience[i]
		l.demand.Advance(r.now.Mono, l.len())
		l.sheds = l.isOverloaded(Patience(i), rate, r.now.Mono)
		for c := l.fresh.first; c != nil && r.now.Mono >= r.verdictTime(c); c = l.fresh.first {
			l.fresh.leave(c)
			if c.Batch.is(kept) || (c.Batch.undecided() && r.mayWait(l, c, rate)) {
				c.Batch.become(kept)
				l.kept.join(c, c.joined)
			} else {
				l.demand.Refuse(r.now.Mono)
				overloaded = true
				r.endWait(c)
			}
		}
		for c := l.kept.first; c != nil && (c.Batch.is(refused) || r.now.Mono >= r.refusalTime(c)); c = l.kept.first {
			l.kept.leave(c)
			if c.Patience == Impatient || l.demand.Streams() {
				l.demand.Refuse(r.now.Mono)
				overloaded = true
			}
			r.endWait(c)
		}
	}
	return overloaded
}

// isOverloaded reports whether only calls that can be served promptly may wait in a line.
func (l *line) isOverloaded(p Patience, rate float64, now time.Duration) bool {
	switch {
	case p == Overdue:
		return false
	case l.demand.Sheds(now):
		return true
	case l.demand.Abandoned(rate): // a transaction gives calls up too, but a client that times out comes back as a newcomer
		return p == Impatient || l.demand.HadNewcomers(now)
	}
	// Lone commands that do not all fit their short wait are an overload, even if their callers wait for each reply.
	return p == Impatient && l.demand.Refusing(now) && float64(l.len()) > max(rate, l.demand.Rate())*admission.BurstWait.Seconds()
}

// mayWait reports whether a call is kept at its verdict. Callers that wait for their replies are, since their line grows no longer.
// Otherwise the call must be able to expect its turn in time, behind those that are kept already.
func (r *Router) mayWait(l *line, c *call, rate float64) bool {
	switch {
	case l.sheds:
		return false
	case c.Patience != Impatient && !l.demand.Grows():
		return true
	}
	return float64(l.kept.len) <= max(rate, l.demand.Rate())*min(r.refusalTime(c)-r.now.Mono, admission.BurstWait-overloadWait).Seconds()
}

// endWait refuses a call that has left its line, unless its batch has been admitted meanwhile.
func (r *Router) endWait(c *call) {
	if c.Batch.is(admitted) {
		r.place(c)
	} else {
		r.refuse(c)
	}
}

func (r *Router) refuse(c *call) {
	if !c.Batch.is(admitted) {
		c.Batch.become(refused)
	}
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
	at := c.expires - max(r.margin(c), min(r.holdOf(c.Write)/4, max(c.expires-since, 0)/2))
	if c.Patience == Impatient {
		return min(at, since+admission.BurstWait)
	}
	return at
}
