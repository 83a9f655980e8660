package replica

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/move"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// A node may have thousands of replicas to salvage, whose messages would take the link from their copies. So it repeats
// one that has not changed ever more seldom, and an order says how long its receiver is to keep it.

const (
	// A message is repeated after reminderEach for each of the node's replicas at the latest, and after mostReminderGap.
	reminderEach    = 5 * time.Millisecond
	mostReminderGap = 3 * time.Second
)

// reminderGap returns that time, or zero on a node with so few replicas that each may speak at every turn.
func reminderGap(h *Host) time.Duration {
	if gap := time.Duration(len(h.ordered)) * reminderEach; gap > move.OrderInterval {
		return min(gap, mostReminderGap)
	}
	return 0
}

// repeats is when a message was first and last sent, or zero.
type repeats struct{ first, last time.Duration }

func (r *repeats) due(h *Host) bool { return h.now-r.last >= min(2*(r.last-r.first), reminderGap(h)) }

func (r *repeats) note(now time.Duration) {
	if r.last = now; r.first == 0 {
		r.first = now
	}
}

// reminder is a replica's latest order for one machine.
type reminder struct {
	repeats
	to    cluster.NodeID
	order *wire.Fetch
	// lined means that it has a place in that machine's line, and withdrawn that it is not to be sent.
	lined, withdrawn bool
}

// reminders are a replica's, one for each heir.
type reminders []*reminder

// send sends an order now, later, or not at all if it is no news. An offer is never held back, since it must stand without a break.
func (list *reminders) send(h *Host, to *roster.Peer, order *wire.Fetch) {
	if reminderGap(h) == 0 {
		*list = nil
		h.Out.Control(to.Contact(), order)
		return
	}
	i := slices.IndexFunc(*list, func(r *reminder) bool { return r.to == to.ID })
	if i < 0 {
		i, *list = len(*list), append(*list, &reminder{to: to.ID, order: order})
	}
	r := (*list)[i]
	if was := r.order; was.Led != order.Led || was.Urgency.Safe != order.Urgency.Safe || (was.End != order.End && !order.Led) {
		r.repeats = repeats{}
	}
	if r.order, r.withdrawn = order, false; !r.lined && (order.Led || r.due(h)) {
		h.heirLines.add(r, h.now)
	}
}

// keepFor withdraws the orders for all machines but some.
func (list *reminders) keepFor(heirs []*roster.Peer) {
	for _, r := range *list {
		r.withdrawn = r.withdrawn || !slices.ContainsFunc(heirs, func(p *roster.Peer) bool { return p.ID == r.to })
	}
}
