package node

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/planner"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// Voters that have all started from their disks may all be on old ones, while their shard lives on other machines.
// Only those can tell, and their silence proves nothing however long it lasts. So a disk counts as old until the cluster is heard.

// hearing is who has said what it knows of a starting node's disk and replicas.
type hearing struct {
	// machines have answered for themselves, and the planners of cells for all that they plan.
	machines map[cluster.NodeID]bool
	cells    map[cluster.CellID]bool
	// planners are those that other cells' machines have last named.
	planners map[cluster.CellID]cluster.Contact
}

func newHearing() hearing {
	return hearing{map[cluster.NodeID]bool{}, map[cluster.CellID]bool{}, map[cluster.CellID]cluster.Contact{}}
}

func (h *hearing) hear(from cluster.NodeID, r *wire.Recollection) {
	h.machines[from], h.cells[r.Cell], h.planners[r.Cell] = true, h.cells[r.Cell] || r.ForCell, r.Planner
}

// margin returns by how many a node and the machines that it has heard outnumber the rest of its cell.
// That leaves out those that were given up, or said that they would leave.
func margin(table *roster.Roster, heard func(*roster.Peer) bool) (lead int) {
	for _, p := range table.Peers() {
		if p == table.Self() || heard(p) {
			lead++
		} else if !p.Departing() {
			lead--
		}
	}
	return lead
}

// unheardCells returns the other cells that may have taken over a shard of this node, and have yet to say so.
func (s *inquiry) unheardCells() (ids []cluster.CellID) {
	// With growth on, an old disk may be from before founded cells first helped each other. Another cell's atlas would show that.
	growth, _ := s.cells.atlas.Growth()
	mingled := s.cells.grown() || (growth.CellMachines > 0 && !s.cells.heardOther && s.cells.atlas.ActiveFormat() >= cluster.Format7)
	for _, row := range s.cells.atlas {
		mayHaveOne := mingled && row.Cell != s.Self().Cell && len(row.Pools) > 0
		// An earlier release does not answer, but a later atlas may show that the cell has been upgraded. A vacant cell may have no machine left.
		excused := (row.Readable < cluster.Format7 && s.cells.heardOther) || (row.Vacant && s.now.Mono-s.began >= askOtherCellsFor)
		if mayHaveOne && !s.heard.cells[row.Cell] && !excused {
			ids = append(ids, row.Cell)
		}
	}
	return ids
}

func (s *inquiry) clusterHeard() bool {
	lead := margin(s.roster, func(p *roster.Peer) bool { return s.heard.machines[p.ID] })
	return lead > 0 && s.unheardCells() == nil
}

// askPlanners asks those of the unheard cells. Any other machine there names its planner.
func (s *inquiry) askPlanners(ask *wire.Progress) {
	for _, cell := range s.unheardCells() {
		if s.cells.tellOther(cell, ask); s.heard.planners[cell].ID != 0 {
			s.out.Control(s.heard.planners[cell], ask)
		}
	}
}

// onProgress answers a question from any cell, and keeps the progress of this one's machines.
func (n *Node) onProgress(from cluster.NodeID, p *wire.Progress) {
	earlier := n.witness.onProgress(from, p)
	if !p.Ask {
		return
	}
	own := n.currentPlanner()
	// A new machine plans for a cell that is cut off from it, too.
	forCell := own != nil && planner.KnowsItsCell(own) &&
		margin(n.roster, func(p *roster.Peer) bool { return !p.Silent() && p.AnsweredSince(0) }) > len(n.cells.strangers())
	n.tell(from, &wire.Recollection{
		Run: p.Run, Batch: earlier, Cell: n.Self().Cell, Planner: n.roster.Contact(n.reporting.to), ForCell: forCell,
		Removed: slices.DeleteFunc(slices.Clone(p.Doubtful), func(name wire.ReplicaName) bool {
			return !n.host.KnowsRemoved(name) && (own == nil || !planner.KnowsRemoved(own, name))
		}),
	})
}
