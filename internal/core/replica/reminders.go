package replica

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/move"
)

// A node may have thousands of replicas to salvage, whose orders would take the link from their copies. So it repeats
// an order that has not changed ever more seldom, and the order says how long its receiver is to keep it.

const (
	// An order is repeated after reminderEach for each of the node's replicas at the latest, and after mostReminderGap.
	reminderEach    = 5 * time.Millisecond
	mostReminderGap = 3 * time.Second
)

// reminder is an order that has been sent to a machine, from first to last.
type reminder struct {
	to          cluster.NodeID
	end         wire.LogEnd
	safe        int
	first, last time.Duration
}

// reminders are a replica's, one for each heir.
type reminders []reminder

// due reports whether an order is to be sent now, and completes it. An offer always is, since it must stand without a break.
func (list *reminders) due(h *Host, to cluster.NodeID, order *wire.Fetch) bool {
	gap := min(time.Duration(len(h.ordered))*reminderEach, mostReminderGap)
	if order.Led || gap <= move.OrderInterval || h.Format < cluster.Format7 {
		return true
	}
	order.Every = gap + move.OrderInterval
	*list = slices.DeleteFunc(*list, func(r reminder) bool { return r.to == to && (r.end != order.End || r.safe != order.Urgency.Safe) })
	i := slices.IndexFunc(*list, func(r reminder) bool { return r.to == to })
	if i < 0 {
		*list = append(*list, reminder{to, order.End, order.Urgency.Safe, h.now, h.now})
		return true
	}
	r := &(*list)[i]
	if h.now-r.last < min(2*(r.last-r.first), gap) {
		return false
	}
	r.last = h.now
	return true
}
