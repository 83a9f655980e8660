package node

import (
	"maps"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/planner"
)

const (
	// deathKnownWithin is how long a death takes to reach every atlas: the planner's 5 s, and three rounds.
	deathKnownWithin = 6*time.Second + 3*atlasInterval
	// referFor is how long a seed leaves a new machine to another node, which may hold it back or be out of reach.
	referFor = deathKnownWithin + 3*atlasInterval
)

// usher gives new machines their cells.
type usher struct {
	*site
	cells *cells
	// held has when each new machine first asked that has lately been kept waiting for its cell.
	held map[cluster.NodeID]time.Duration
	// sent are the machines that this node has lately sent to a cell that had none of their pool.
	sent []arrival
}

type arrival struct {
	cluster.Machine
	at time.Duration
}

// place welcomes a new machine to the cell that it chooses, unless that must wait.
func (u *usher) place(m cluster.Machine, stamps []cluster.Millis) {
	if u.assignCell(&m) {
		u.welcome(&m, stamps)
	}
}

func (u *usher) welcome(m *cluster.Machine, stamps []cluster.Millis) {
	welcome := &wire.Welcome{Spec: u.spec, Cell: m.Cell, Atlas: u.cells.atlas.Since(stamps)}
	if m.Cell == u.Self().Cell {
		welcome.Machines = u.roster.Machines()
	}
	u.out.Control(m.Contact(), welcome)
}

// refer reports whether it has left the choice of a new machine's cell to the planner of the first cell that answers.
// Those that may fill a gap must all be counted by one node, whichever seeds they ask.
func (u *usher) refer(m *cluster.Machine) bool {
	c := u.cells
	if len(c.atlas) == 1 || (!planner.Needs(c.atlas, m.Pool) && !planner.MayReplace(c.atlas, c.silent, m.Pool)) {
		return false
	}
	first := slices.IndexFunc(c.atlas, func(row cluster.CellSummary) bool {
		return len(row.Contacts) > 0 && !slices.Contains(c.silent, row.Cell)
	})
	if first < 0 || c.atlas[first].Contacts[0].ID == u.Self().ID || u.waited(m.ID) >= referFor {
		return false
	}
	to := c.atlas[first].Contacts[0]
	u.out.Control(to, &wire.Relay{From: u.Self().ID, To: to.ID, Applicant: m})
	return true
}

// assignCell sets a new machine's cell, or reports that it must wait. It counts those
// that the atlas may not show yet, or all the replacements of a pool could fill the same gap.
func (u *usher) assignCell(m *cluster.Machine) bool {
	u.sent = slices.DeleteFunc(u.sent, func(a arrival) bool { return u.now.Mono-a.at > deathKnownWithin })
	atlas := slices.Clone(u.cells.atlas)
	for _, a := range u.sent {
		if a.ID == m.ID {
			m.Cell = a.Cell
			return true
		}
		// One at the same address has started again, with a new id.
		if row := &atlas[a.Cell]; row.Pools[a.Pool] == 0 && a.Addr != m.Addr {
			pools := map[cluster.PoolID]int{}
			maps.Copy(pools, row.Pools)
			row.Pools, pools[a.Pool] = pools, 1
		}
	}
	if planner.MayReplace(atlas, u.cells.silent, m.Pool) && u.waited(m.ID) < deathKnownWithin {
		return false // until the atlas shows whether some cell needs it
	}
	if m.Cell = planner.ChooseCell(atlas, u.cells.silent, m); atlas[m.Cell].Pools[m.Pool] == 0 {
		u.sent = append(u.sent, arrival{*m, u.now.Mono})
	}
	return true
}

// waited returns how long a new machine has been kept waiting, and begins to count if this is the first time.
func (u *usher) waited(id cluster.NodeID) time.Duration {
	if _, asked := u.held[id]; !asked {
		maps.DeleteFunc(u.held, func(_ cluster.NodeID, since time.Duration) bool { return u.now.Mono-since > 2*deathKnownWithin })
		u.held[id] = u.now.Mono
	}
	return u.now.Mono - u.held[id]
}
