package replica

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/replica/move"
)

// A machine that leaders are sending last copies refuses every offer. If each of a node's replicas found that out for itself,
// again and again, the offers would take the link from those copies. So the node keeps the answer, and one replica asks for all.

// busyFor is how long that answer holds without another.
const busyFor = 2 * time.Second

type busyHeir struct {
	node             cluster.NodeID
	until, nextOffer time.Duration
}

// busyHeirs are the machines that have last given it.
type busyHeirs []busyHeir

func (list *busyHeirs) onAnswer(by cluster.NodeID, busy bool, now time.Duration) {
	*list = slices.DeleteFunc(*list, func(b busyHeir) bool { return b.node == by || now >= b.until })
	if busy {
		*list = append(*list, busyHeir{by, now + busyFor, now + move.OrderInterval})
	}
}

// closedTo returns those that a replica is not offered to now. One that is being carried may have its copy under way there.
func (list *busyHeirs) closedTo(r *Replica) (nodes []cluster.NodeID) {
	for _, b := range *list {
		if r.now() < min(b.until, b.nextOffer) && r.carriage.since == 0 && r.state.Config.On(b.node) == nil {
			nodes = append(nodes, b.node)
		}
	}
	return nodes
}

// noteOffer ends the turn of a machine that will answer.
func (list *busyHeirs) noteOffer(r *Replica, to cluster.NodeID) {
	if i := slices.IndexFunc(*list, func(b busyHeir) bool { return b.node == to }); i >= 0 && r.carriage.since == 0 && r.state.Config.On(to) == nil {
		(*list)[i].nextOffer = r.now() + move.OrderInterval
	}
}
