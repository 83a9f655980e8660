package router

import (
	"cmp"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// A call that has to dial its node waits for a handshake, and looks late. If every gateway does
// that at once, the handshakes alone can overload a cell. So a router with Options.ConnectAhead
// pings each machine when it first hears of it, one at a time in each cell, in an order of its own.
// The next ping waits for the answer to the last, so a cell has one handshake to make for each gateway,
// however many start at once, and a busy one is approached more slowly.

const (
	// greetPatience is how long a machine that may be dead holds the others up.
	greetPatience = 100 * time.Millisecond
	// longestGreeting is how long all of them hold the gateway's clients up. It then goes on beside their calls.
	longestGreeting = 4 * time.Second
)

// ahead is the state of that in one cell.
type ahead struct {
	// Those that are silent to the cell come last, and the router is ready without them.
	waiting, silent []*peer
	began           time.Duration
	// last was pinged at sent, and is nil once it has answered or been passed over.
	last *peer
	sent time.Duration
	// awaited means that last was not one of the silent.
	awaited bool
}

func (a *ahead) add(p *peer, now time.Duration, silent bool) {
	list := &a.waiting
	if silent {
		list = &a.silent
	}
	if !slices.Contains(*list, p) {
		*list = append(*list, p)
	}
	a.began = cmp.Or(a.began, now)
}

// connectAhead pings the next machine if that is due, and returns when to call it again.
func (fl *fleet) connectAhead(c *cell) time.Duration {
	a := &c.ahead
	if a.last != nil && (a.last.heard > a.sent || fl.now.Mono >= a.sent+greetPatience) {
		a.last = nil
	}
	for a.last == nil && len(a.waiting)+len(a.silent) > 0 {
		list := &a.waiting
		if a.awaited = len(a.waiting) > 0; !a.awaited {
			list = &a.silent
		}
		at := fl.rand.IntN(len(*list))
		p := (*list)[at]
		*list = slices.Delete(*list, at, at+1)
		if !p.Gone && !p.Fenced && (!p.Doomed() || fl.timeAt(p) < p.Deadline) {
			fl.out.Control(p.Contact(), &wire.Ping{Sent: fl.now.Mono})
			a.last, a.sent = p, fl.now.Mono
		}
	}
	if a.last == nil {
		return never
	}
	return a.sent + greetPatience
}

// Ready reports whether the router has found its cluster and, with Options.ConnectAhead, whether it has
// the routes of every cell and has connected to its machines. It does not wait for a cell that has stopped giving routes.
func (r *Router) Ready() bool {
	if r.routes.spec.ID == 0 || !r.options.ConnectAhead {
		return r.routes.spec.ID != 0
	}
	for i := range r.fleet.cells {
		c := r.fleet.cells[i]
		a := &c.ahead
		greeting := (a.last != nil && a.awaited) || len(a.waiting) > 0
		if (greeting && r.now.Mono-a.began < longestGreeting) || (!c.mapped && r.now.Mono-c.progressed < lostAfter) {
			return false
		}
	}
	return true
}
