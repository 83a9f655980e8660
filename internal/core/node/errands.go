package node

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// An errand goes to any machine of its shard's cell, from there to the planner, then to any voter, and
// then to the leader. The choices are random, so that a repeat gets round a dead machine or a cut link.
// One for another cell also goes straight to the planner that the atlas names.

// maxErrandHops ends a loop among nodes that disagree on who plans or leads.
const maxErrandHops = 6

// sendErrands starts those of this node's leaders on their way.
func (n *Node) sendErrands() {
	for _, e := range n.host.Serving.Errands() {
		if e.Via.ID != 0 && e.Via.ID != n.Self().ID {
			n.out.Control(e.Via, &e)
		} else {
			n.onErrand(&e)
		}
	}
}

func (n *Node) onErrand(e *wire.Errand) {
	if e.To >= cluster.MaxShards {
		return
	}
	taken, leader := n.host.Serving.TakeErrand(e)
	if taken || e.Hops >= maxErrandHops {
		return
	}
	next := n.roster.Contact(leader)
	if leader == 0 {
		next = n.towards(e)
	}
	passed := &wire.Errand{To: e.To, Hops: e.Hops + 1, Step: e.Step, Delivery: e.Delivery}
	if next.ID != 0 {
		n.out.Control(next, passed)
	}
	// This node cannot tell which machines of another cell are dead. The first in its row wrote that, so it ran lately.
	if cell := n.cells.homeOf(e.To); cell != n.Self().Cell {
		if row := n.cells.atlas[cell].Contacts; len(row) > 0 && row[0].ID != next.ID {
			n.out.Control(row[0], passed)
		}
	}
}

// towards returns the next machine for an errand whose leader this node does not know, or none.
func (n *Node) towards(e *wire.Errand) cluster.Contact {
	var choices []cluster.Contact
	switch cell := n.cells.homeOf(e.To); {
	case cell != n.Self().Cell:
		choices = n.cells.atlas[cell].Contacts
	case n.planning.planner != nil:
		for _, id := range n.planning.planner.Voters(e.To) {
			choices = append(choices, n.roster.Contact(id))
		}
	case e.Hops == 0:
		choices = n.cells.atlas[cell].Contacts
	default:
		return n.roster.Contact(n.reporting.to)
	}
	choices = slices.DeleteFunc(slices.Clone(choices), func(c cluster.Contact) bool {
		p := n.roster.Get(c.ID)
		return p != nil && (p.Silent() || p == n.roster.Self())
	})
	if len(choices) == 0 {
		return cluster.Contact{}
	}
	return choices[n.env.Rand.IntN(len(choices))]
}
