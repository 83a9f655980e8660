package rescue

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/replica/move"
)

// A machine that leaders are sending last copies refuses every offer. If each of a node's replicas found that out for itself,
// again and again, the offers would take the link from those copies. So the node keeps the answer, and one replica asks for all.

type busyMachine struct {
	node             cluster.NodeID
	until, nextOffer time.Duration
}

// busyList has the machines whose last answer was that.
type busyList []busyMachine

func (list *busyList) onAnswer(by cluster.NodeID, busy bool, now time.Duration) {
	*list = slices.DeleteFunc(*list, func(b busyMachine) bool { return b.node == by || now >= b.until })
	if busy {
		*list = append(*list, busyMachine{by, now + busyFor, now + move.OrderInterval})
	}
}

// heedsBusy is false for a member's machine, and for a shard that is being carried, whose copy may be under way there.
func (s *Shard) heedsBusy(node cluster.NodeID) bool {
	return s.state.since == 0 && s.config.On(node) == nil
}

// busyMachines returns those that the replica is not offered to now.
func (s *Shard) busyMachines() (nodes []cluster.NodeID) {
	for _, b := range s.node.busy {
		if s.node.now < min(b.until, b.nextOffer) && s.heedsBusy(b.node) {
			nodes = append(nodes, b.node)
		}
	}
	return nodes
}

// noteOffer ends the turn of a machine that will answer.
func (s *Shard) noteOffer(to cluster.NodeID) {
	i := slices.IndexFunc(s.node.busy, func(b busyMachine) bool { return b.node == to })
	if i >= 0 && s.heedsBusy(to) {
		s.node.busy[i].nextOffer = s.node.now + move.OrderInterval
	}
}
