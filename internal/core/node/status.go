package node

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/hotspots"
	"github.com/spotkv/spotkv/internal/core/planner"
)

const (
	// statusHold is the longest that a status waits for a report that the planner lacks.
	statusHold = 600 * time.Millisecond
	// maxAskers bounds those who wait. Others ask again.
	maxAskers = 1024
)

// askers are those who wait for a status. They are answered at the end of a step, after any
// reports that came with their questions, and all from one pass over the shards.
type askers struct {
	ids   []cluster.NodeID
	since time.Duration
}

func (a *askers) add(id cluster.NodeID, now time.Duration) {
	if len(a.ids) == 0 {
		a.since = now
	}
	if len(a.ids) < maxAskers && !slices.Contains(a.ids, id) {
		a.ids = append(a.ids, id)
	}
}

func (n *Node) answerAskers() {
	a := &n.planning.askers
	if len(a.ids) == 0 || n.planning.planner == nil {
		return
	}
	if p := n.currentPlanner(); p.Informed() || n.now.Mono-a.since >= statusHold {
		a.answer(n, n.status(p))
	}
}

func (a *askers) answer(n *Node, status *wire.CellStatus) {
	ids := a.ids
	a.ids = nil // this node may be one of them
	for _, id := range ids {
		n.send(id, status)
	}
}

// status is the planner's, with the cell's hotspots, and with deadlines as dates.
func (n *Node) status(p *planner.Planner) *wire.CellStatus {
	status := p.Status()
	for i := range status.Machines {
		if m := &status.Machines[i]; m.Doomed() {
			m.Deadline += n.clock.Lead() - n.cells.trails()
		}
	}
	status.Growth, _ = n.cells.atlas.Growth()
	status.Clients = n.planning.usage.Clients(n.now.Mono)
	status.Vacant = slices.DeleteFunc(n.cells.atlas.Vacant(), func(cell cluster.CellID) bool { return cell == status.Cell })
	h := &status.Hotspots
	h.TooHot = hotspots.Greatest(h.TooHot, hotspots.Listed)
	h.Shards = hotspots.Busiest(p.ShardLoads())
	h.Hottest, h.Large = n.planning.keys.Keys(n.now.Mono)
	return status
}
