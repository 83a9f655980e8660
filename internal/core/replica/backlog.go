package replica

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/replica/move"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// A move takes several rounds of agreement, and a salvage none. So leaders may be at work throughout a notice, and yet
// reach only some of their shards. A doomed node sees that coming by their pace so far, and then says so in its offers,
// and seeks heirs in other cells too.

// backlog follows the number of a node's replicas whose shards have no member that outlasts it.
type backlog struct {
	// peak is the most that there have been since a time at which so many refuges were known: machines that outlast it.
	peak, refuges int
	since         time.Duration
	// late means that some will be left at the deadline.
	late bool
}

// measure leaves the leaders a quarter of the notice to show their pace. That begins again whenever they get twice the refuges.
func (b *backlog) measure(h *Host) {
	left, refuges := 0, 0
	if h.self().Doomed() {
		for _, r := range h.ordered {
			if r.phase == running && endsWithNode(r) {
				left++
			}
		}
		for _, p := range h.Roster.Known() {
			if isRefuge(h, p) {
				refuges++
			}
		}
	}
	if left == 0 || b.peak == 0 || refuges >= max(2*b.refuges, 1) {
		*b = backlog{refuges: refuges, since: h.now}
	}
	b.peak = max(b.peak, left)
	spent, remains := h.now-b.since, h.self().Deadline.Sub(h.time)-parkAhead
	b.late = left > 0 && spent >= max(remains/3, move.OfferTime) && time.Duration(left)*spent > time.Duration(b.peak-left)*remains
}

func isRefuge(h *Host, p *roster.Peer) bool {
	return !p.Silent() && p.Horizon().Add(-parkAhead) > h.self().Deadline
}

func endsWithNode(r *Replica) bool {
	return imperilled(r) && !slices.ContainsFunc(r.state.Config.Members, func(m cluster.Member) bool { return isRefuge(r.host, r.host.Roster.Get(m.Node)) })
}
