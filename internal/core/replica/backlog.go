package replica

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A move takes several rounds of agreement, and a salvage none. So leaders may be at work throughout a notice, and yet
// reach only some of their shards. A doomed node sees that coming by their pace so far, and then says so in its offers,
// and seeks heirs in other cells too.

// backlog follows the number of a node's replicas whose shards have no member that outlasts it.
type backlog struct {
	// peak is the most that there have been, and since is when the first of them appeared.
	peak  int
	since time.Duration
	// late means that some will be left at the deadline.
	late bool
}

// measure leaves the leaders a quarter of the notice to show their pace.
func (b *backlog) measure(h *Host) {
	left := 0
	if h.self().Doomed() {
		for _, r := range h.ordered {
			if r.phase == running && endsWithNode(r) {
				left++
			}
		}
	}
	if left == 0 || b.peak == 0 {
		*b = backlog{since: h.now}
	}
	b.peak = max(b.peak, left)
	spent, remains := h.now-b.since, h.self().Deadline.Sub(h.time)-parkAhead
	b.late = left > 0 && 3*spent >= remains && time.Duration(left)*spent > time.Duration(b.peak-left)*remains
}

func endsWithNode(r *Replica) bool {
	h := r.host
	return imperilled(r) && !slices.ContainsFunc(r.state.Config.Members, func(m cluster.Member) bool {
		p := h.Roster.Get(m.Node)
		return !p.Silent() && p.Horizon().Add(-parkAhead) > h.self().Deadline
	})
}
