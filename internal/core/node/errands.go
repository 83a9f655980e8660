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
const maxErrandHops = 8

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
	passed := &wire.Errand{To: e.To, Hops: e.Hops + 1, Step: e.Step, Delivery: e.Delivery}
	if leader != 0 {
		n.tell(leader, passed)
		return
	}
	cells := []cluster.CellID{n.Self().Cell}
	if e.Hops == 0 {
		cells = n.cells.likely(e.To)
	}
	for _, cell := range cells {
		if cell != n.Self().Cell {
			n.cells.tellOther(cell, passed)
		} else if next := n.towards(e); next.ID != 0 {
			n.out.Control(next, passed)
		}
	}
}

// likely returns the cells in which to look for a shard. Its home knows where it is, but may be down. So once cells
// have been added there is another: as often as not the one where it belonged before, and otherwise any.
func (c *cells) likely(shard cluster.ShardID) []cluster.CellID {
	home, homes := c.homeOf(shard), c.atlas.Homes(c.spec)
	if !c.atlas[:homes].Mingled(c.spec) {
		return []cluster.CellID{home}
	}
	other := cluster.CellID(c.env.Rand.IntN(2 * homes))
	if int(other) >= homes {
		other = c.spec.HomeOf(shard, int(home))
	}
	return slices.Compact([]cluster.CellID{home, other})
}

// towards returns the next machine for an errand that is looking for its shard in this cell, or none.
func (n *Node) towards(e *wire.Errand) cluster.Contact {
	var choices []cluster.Contact
	switch p := n.planning.planner; {
	case p != nil && p.Neighbours.Lodging(e.To).ID != 0:
		return p.Neighbours.Lodging(e.To)
	case p != nil:
		shard := e.To
		for len(p.Voters(shard)) == 0 && n.spec.BornAt(shard) > 0 { // it is newborn, or its split was undone
			shard = n.spec.Parent(shard)
		}
		for _, id := range p.Voters(shard) {
			choices = append(choices, n.roster.Contact(id))
		}
	case e.Hops == 0:
		choices = n.cells.atlas[n.Self().Cell].Contacts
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
