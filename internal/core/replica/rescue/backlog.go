package rescue

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/replica/move"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// A move takes several rounds of agreement, and a salvage none. So leaders may be at work throughout a notice, and yet
// reach only some of their shards. A doomed node sees that coming by their pace so far, and then says so in its offers,
// and seeks destinations in other cells too.

// backlog follows the number of a node's replicas whose shards have no member that outlasts it.
type backlog struct {
	// peak is the most that there have been since a time at which so many refuges were known: machines that outlast it.
	peak, refuges int
	since         time.Duration
	// late means that some will be left at the deadline.
	late bool
	// early means that some are left, a refuge is known, and less than half of the time has been used.
	early bool
}

// MeasureBacklog is for each upkeep. It leaves the leaders a quarter of the notice
// to show their pace. That begins again whenever they get twice the refuges.
func (n *Node) MeasureBacklog() {
	left, refuges := 0, 0
	var leftBytes int64
	if n.self().Doomed() {
		for i := range n.shards.Len() {
			s := n.shards.RescueAt(i)
			if s.group.Running() && s.endsWithNode() {
				left++
				leftBytes += s.bytes()
			}
		}
		for _, p := range n.roster.Known() {
			if n.isRefuge(p) {
				refuges++
			}
		}
	}
	b := &n.backlog
	if left == 0 || b.peak == 0 || refuges >= max(2*b.refuges, 1) {
		*b = backlog{refuges: refuges, since: n.now}
	}
	b.peak = max(b.peak, left)
	spent, remains := n.now-b.since, n.self().Deadline.Sub(n.time)-roster.ParkAhead
	b.early = left > 0 && refuges > 0 && spent < remains
	b.late = left > 0 && spent >= max(remains/3, move.OfferTime) && time.Duration(left)*spent > time.Duration(b.peak-left)*remains
	if refuges == 0 {
		left = 0 // none of them needs a link yet
	}
	n.crowd.measure(left, leftBytes, n.now, remains)
}

// KeepsLeads reports whether this doomed node is to put off handing over its leads. A leader sends five times what a follower
// does, so on a refuge it would take the link from the first copies of other shards. Those have half of the time to themselves.
// Those of a crowd have it for as long as they get on.
func (n *Node) KeepsLeads() bool {
	return (n.backlog.early || n.crowd.waits) && !n.self().Ailing && !n.self().Slow
}

func (n *Node) isRefuge(p *roster.Peer) bool {
	return !p.Silent() && p.Horizon().Add(-roster.ParkAhead) > n.self().Deadline
}

func (s *Shard) endsWithNode() bool {
	onRefuge := func(m cluster.Member) bool { return s.node.isRefuge(s.node.roster.Get(m.Node)) }
	return s.Imperilled() && !slices.ContainsFunc(s.config.Members, onRefuge)
}
