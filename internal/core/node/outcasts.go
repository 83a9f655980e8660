package node

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Two kinds of machine can start on a disk that says that they belong, when they no longer do: those that a recovery
// has fenced, and those whose release does not read the cluster's format. No node believes them, and each tells them why.

// askOtherCellsFor is how long a node that has started waits for any other cell, which would know if its own was recovered without it.
const askOtherCellsFor = 10 * time.Second

// heedRow shuts out the machines that a row of the atlas does.
func (n *Node) heedRow(row *cluster.CellSummary) {
	n.roster.Require(row.Required)
	n.roster.Merge(row.FencedMachines())
	for _, id := range row.Fenced {
		if n.cells.fenced == nil {
			n.cells.fenced = map[cluster.NodeID]cluster.CellID{}
		}
		n.cells.fenced[id] = row.Cell
	}
}

// fencedInCell returns the records of this cell's fenced machines.
func (n *Node) fencedInCell() []cluster.Machine {
	return slices.DeleteFunc(n.roster.Machines(), func(m cluster.Machine) bool { return !m.Fenced })
}

// fencedForRow returns their ids.
func (n *Node) fencedForRow() (ids []cluster.NodeID) {
	for _, m := range n.fencedInCell() {
		ids = append(ids, m.ID)
	}
	return ids
}

// turnAway answers the frame of a machine that is shut out, and reports whether it was one.
func (n *Node) turnAway(f *wire.Frame) bool {
	peer := n.roster.Get(f.From)
	if peer == nil {
		cell, fenced := n.cells.fenced[f.From]
		if fenced {
			n.send(f.From, &wire.Machines{List: n.cells.atlas[cell].FencedMachines()})
		}
		return fenced
	}
	if peer.Fenced {
		n.send(f.From, &wire.Machines{List: n.fencedInCell()})
		return true
	}
	if !n.roster.Outdated(&peer.Machine) {
		// The cluster still admits it. If this release cannot, it is this node that stops, or one upgrade out of turn would stop a fleet.
		err := n.Self().Formats.CheckPeer(&peer.Machine)
		if err == nil || f.Boot != peer.Boot {
			return false
		}
		n.joining.refusal = err
		return true
	}
	// It may have been upgraded since.
	for _, c := range f.Control {
		switch c := c.(type) {
		case *wire.Machines:
			n.roster.Merge(c.List)
		case *wire.Join:
			n.roster.Merge(c.Machines)
		}
	}
	if !n.roster.Outdated(&peer.Machine) {
		return false
	}
	row := n.cells.atlas[n.Self().Cell]
	if f.Boot == peer.Boot {
		// It must take the row though it has written a later one. It then stops, so the stamp goes no further.
		row.Stamp, row.Required = max(row.Stamp, f.Wall, n.time)+1, n.cells.atlas.RequiredFormat()
	}
	n.send(f.From, &wire.AtlasNews{Cell: row.Cell, Rows: []cluster.CellSummary{row}})
	return true
}

// onMachines takes gossip. A node that hears of its own fence tells its cell first, as the others that it knows may share it.
func (n *Node) onMachines(news *wire.Machines) {
	if slices.ContainsFunc(news.List, func(m cluster.Machine) bool { return m.Fenced && m.ID == n.Self().ID }) {
		n.roster.Broadcast(news)
		if led := n.Stats().Leaders; led > 0 && !n.Self().Fenced {
			n.env.Log.Error("a recovery gave this node up while it still led shards: any write that it has confirmed since is lost, "+
				"and is only in the data that the fenced machines set aside", "shards", led)
		}
	}
	n.roster.Merge(news.List)
}

// awaitsOtherCell reports whether the inquiry after a start still lacks another cell's word.
func (n *Node) awaitsOtherCell() bool {
	return n.spec.Cells > 1 && !n.cells.heardOther && n.now.Mono-n.restart.began < askOtherCellsFor
}

// askOtherCells asks the seeds, and a few machines at random.
func (n *Node) askOtherCells() {
	query := n.atlasQuery()
	n.tellSeeds(query)
	for range cluster.BriefContacts / 2 {
		other := (int(n.Self().Cell) + 1 + n.env.Rand.IntN(len(n.cells.atlas)-1)) % len(n.cells.atlas)
		if contacts := n.cells.atlas[other].Contacts; len(contacts) > 0 {
			n.out.Control(contacts[n.env.Rand.IntN(len(contacts))], query)
		}
	}
}

// ExileError is the node's Err if it must start again as a new node. Its seeds may be long gone.
type ExileError struct {
	error
	// Seeds are the addresses of some machines of its cell, and of others, since all that it knew in its own may be fenced.
	Seeds []string
}

func (e *ExileError) Unwrap() error { return e.error }

func (n *Node) exile(cause error) error {
	var others []string
	for i := range 2 * cluster.BriefContacts { // each cell has one before any has two
		for _, row := range n.cells.atlas {
			if row.Cell != n.Self().Cell && i < len(row.Contacts) && len(others) < 2*cluster.BriefContacts {
				others = append(others, row.Contacts[i].Addr)
			}
		}
	}
	return &ExileError{cause, append(n.roster.LastHeard(2*cluster.BriefContacts), others...)}
}
