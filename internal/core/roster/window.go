package roster

import "time"

// Orders, pre-votes and reports are repeated until they have done their work. If they were sent faster than a link or a
// processor takes them, they would queue before the pings. The machines would then take each other for dead, which
// causes more such messages, and no shard would move. So one rule holds for all of them:
//
//  1. A sender counts the items that it has sent to a machine.
//  2. After windowItems it pings the machine, and sends no more until the answer shows that all were read.
//  3. It then rests for that round trip again, which leaves half of the link to requests and copies.

const (
	// windowItems is several times the copies that a machine can fetch in two round trips, so it never lacks work.
	windowItems = 32
	// windowSpan is how long an item counts. A trickle fills no link, and so costs a well cell no ping.
	windowSpan = 1500 * time.Millisecond
	// A machine that asks for the table only after so long is visiting its seed, and is not in trouble.
	seldom = 10 * time.Second
	// mostRest bounds the rest after a window.
	mostRest = time.Second
	// windowLost is when an unanswered window opens anyway. The ping may be lost, or only the answers.
	windowLost = MostSuspicionTimeout
)

// Window paces one sender's repeated messages to one machine. The zero value is open.
type Window struct {
	// unread counts the items since a time.
	unread int
	since  time.Duration
	// filled is when the ping left that has yet to be answered, or zero.
	filled time.Duration
	// opens is when the rest after the last window ends, and cycle how long that window took with its rest.
	opens, cycle time.Duration
}

// Opens returns when a window to a machine takes messages again, unless an answer comes sooner.
func (r *Roster) Opens(w *Window, to *Peer) time.Duration {
	if w.filled == 0 {
		return w.opens
	}
	opens := w.filled + windowLost
	if to != nil && to.echoed >= w.filled {
		opens = to.answered
		if to.returned < w.filled { // or the round trip spans an outage, and elections may be waiting
			opens += min(to.answered-to.echoed, mostRest)
		}
	} else if r.now < opens {
		return opens
	}
	*w = Window{opens: opens, cycle: opens - w.filled}
	return opens
}

// Charge counts items that have just been sent through an open window.
func (r *Roster) Charge(w *Window, to *Peer, items int) {
	if to == nil || to == r.self {
		return
	}
	if r.now-w.since > windowSpan {
		w.unread, w.since = 0, r.now
	}
	w.unread += items
	if w.unread >= windowItems {
		w.filled = r.now
		r.Ping(to)
	}
}

// TimeFor returns how long some items take to get through, at the pace of the last window.
func (w *Window) TimeFor(items int) time.Duration { return w.cycle * time.Duration(items/windowItems) }

// TakeTable reports whether a machine may be sent the whole table now. That fills a window by itself, unless the machine seldom asks.
func (r *Roster) TakeTable(to *Peer) bool {
	if to == nil {
		return true
	}
	opens := r.Opens(&to.tables, to)
	if r.now-opens > seldom {
		to.tables.opens = r.now
	} else if r.now >= opens {
		r.Charge(&to.tables, to, windowItems)
	}
	return r.now >= opens
}
