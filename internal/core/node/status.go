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
	// restPerShard is the planner's rest after a status, for each shard: about fifty times what its pass took.
	// So however many ask, a cell of 12,500 shards makes three a second.
	restPerShard = 25 * time.Microsecond
	// maxAskers bounds those who wait. Others ask again.
	maxAskers = 1024
)

// askers are those who wait for a status. They are answered at the end of a step, after any
// reports that came with their questions, and all from one pass over the shards.
type askers struct {
	waiting []asker
	// since is when the first began to wait, and restUntil when the planner may make its next pass.
	since, restUntil time.Duration
}

type asker struct {
	id    cluster.NodeID
	brief bool
}

func (a *askers) add(who asker, now time.Duration) {
	if len(a.waiting) == 0 {
		a.since = now
	}
	if len(a.waiting) < maxAskers && !slices.Contains(a.waiting, who) {
		a.waiting = append(a.waiting, who)
	}
}

func (n *Node) answerAskers() {
	a := &n.planning.askers
	if len(a.waiting) == 0 || n.planning.planner == nil || n.now.Mono < a.restUntil {
		return
	}
	if p := n.currentPlanner(); p.Informed() || n.now.Mono-a.since >= statusHold {
		status := n.status(p)
		a.restUntil = n.now.Mono + time.Duration(status.Shards.Total)*restPerShard
		a.answer(n, status)
	}
}

func (a *askers) answer(n *Node, status *wire.CellStatus) {
	waiting := a.waiting
	a.waiting = nil // this node may be one of them
	for _, who := range waiting {
		if who.brief {
			n.send(who.id, briefStatus(status, who.id))
		} else {
			n.send(who.id, status)
		}
	}
}

// briefStatus returns the part of a status that a starting node goes by.
func briefStatus(status *wire.CellStatus, to cluster.NodeID) *wire.CellStatus {
	brief := &wire.CellStatus{Cell: status.Cell, Planner: status.Planner, Shards: status.Shards, Healthy: status.Healthy}
	brief.Troubles = status.Troubles[:min(len(status.Troubles), 1)]
	row := slices.IndexFunc(status.Machines, func(m wire.MachineStatus) bool { return m.ID == to })
	if row >= 0 {
		brief.Machines = status.Machines[row : row+1]
	}
	return brief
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
	h.Heaviest = n.planning.keys.Heaviest(n.now.Mono)
	return status
}
