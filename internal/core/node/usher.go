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
	// mostArrivals bounds the new machines that a seed remembers.
	mostArrivals = 4096
	// referFor is how long a seed leaves a new machine to another node, which may hold it back or be out of reach.
	referFor = deathKnownWithin + 3*atlasInterval
	// rescueWait is as long as either may take while some cell's shards need any machine.
	rescueWait = time.Second / 2
)

// usher gives new machines their cells.
type usher struct {
	*site
	cells *cells
	// held has when each new machine first asked that has lately been kept waiting for its cell.
	held map[cluster.NodeID]time.Duration
	// sent are the machines that this node has lately sent to a cell.
	sent []arrival
}

type arrival struct {
	cluster.Machine
	at time.Duration
}

// place welcomes a new machine to the cell that it chooses, or reports that it must wait.
func (u *usher) place(m cluster.Machine, stamps []cluster.Millis) bool {
	placed := retirementsOf(m.Name, u.cells.atlas) == nil && u.assignCell(&m)
	if placed {
		u.welcome(&m, stamps)
	}
	return placed
}

// putOff tells a new machine that it must wait, and whom else it can ask.
func (u *usher) putOff(m *cluster.Machine) {
	row := cluster.CellSummary{Cell: u.Self().Cell, Contacts: u.cells.atlas[u.Self().Cell].Brief().Contacts} // without a stamp, it replaces no row
	rows := append([]cluster.CellSummary{row}, retirementsOf(m.Name, u.cells.atlas)...)
	u.out.Control(m.Contact(), &wire.AtlasNews{Cell: row.Cell, Rows: rows})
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
	if rows := inUse(c.atlas); len(rows) <= 1 || (!planner.Needs(rows, m.Pool) && !planner.MayReplace(rows, c.silent, m.Pool)) {
		return false
	}
	first := slices.IndexFunc(c.atlas, func(row cluster.CellSummary) bool {
		return len(row.Contacts) > 0 && !slices.Contains(c.silent, row.Cell)
	})
	if first < 0 || c.atlas[first].Contacts[0].ID == u.Self().ID || !u.mayWait(m.ID, referFor) {
		return false
	}
	to := c.atlas[first].Contacts[0]
	u.out.Control(to, &wire.Relay{From: u.Self().ID, To: to.ID, Applicant: m})
	return true
}

func inUse(atlas cluster.Atlas) cluster.Atlas {
	return slices.DeleteFunc(slices.Clone(atlas), func(row cluster.CellSummary) bool { return row.Vacant })
}

// assignCell sets a new machine's cell, or reports that it must wait.
func (u *usher) assignCell(m *cluster.Machine) bool {
	c := u.cells
	u.sent = slices.DeleteFunc(u.sent, func(a arrival) bool { return u.now.Mono-a.at > deathKnownWithin })
	if i := slices.IndexFunc(u.sent, func(a arrival) bool { return a.ID == m.ID }); i >= 0 {
		m.Cell = u.sent[i].Cell
		return true
	}
	atlas := u.expected(m)
	if planner.MayReplace(inUse(atlas), c.silent, m.Pool) && u.mayWait(m.ID, deathKnownWithin) {
		return false // until the atlas shows whether some cell needs it
	}
	switch {
	case len(c.silent) == 0 && planner.Outgrown(u.spec, atlas, m.Pool):
		u.addCell(m)
	case c.grown():
		m.Cell = planner.ChooseGrownCell(atlas, c.silent, m)
	default:
		m.Cell = planner.ChooseCell(atlas, c.silent, m)
	}
	u.sent = append(u.sent[max(len(u.sent)-mostArrivals, 0):], arrival{*m, u.now.Mono})
	return true
}

// expected returns the atlas with the machines that it may not show yet, but for a new one. Otherwise
// all the replacements of a pool could fill the same gap, and a burst could overfill a cell.
func (u *usher) expected(m *cluster.Machine) cluster.Atlas {
	atlas, counted := slices.Clone(u.cells.atlas), map[cluster.NodeID]bool{}
	for i := range atlas {
		pools := map[cluster.PoolID]int{}
		maps.Copy(pools, atlas[i].Pools)
		atlas[i].Pools = pools
		for _, contact := range atlas[i].Contacts {
			counted[contact.ID] = true
		}
	}
	if growth, _ := atlas.Growth(); growth.CellMachines > 0 {
		pools := map[cluster.PoolID]int{}
		for _, p := range u.roster.Peers() {
			if counted[p.ID] = true; !p.Silent() && !p.Departing() {
				pools[p.Pool]++
			}
		}
		atlas[u.Self().Cell].Pools = pools
	} else {
		for i := range u.spec.Cells {
			atlas[i].Vacant = false // no cell can be added in the place of a founded one
		}
	}
	for _, a := range u.sent {
		// One at the same address has started again, with a new id.
		if pools := atlas[a.Cell].Pools; (!counted[a.ID] || pools[a.Pool] == 0) && a.Addr != m.Addr {
			pools[a.Pool]++
		}
	}
	return atlas
}

// addCell begins one with a new machine. If two seeds do so at once their rows are merged, and their machines meet as two parts of any cell do.
func (u *usher) addCell(m *cluster.Machine) {
	atlas := u.cells.atlas
	m.Cell = cluster.CellID(len(atlas))
	row := cluster.CellSummary{
		Cell: m.Cell, Stamp: max(u.time, 1), Contacts: []cluster.Contact{m.Contact()}, Pools: map[cluster.PoolID]int{m.Pool: 1},
		Readable: atlas.RequiredFormat(), Required: atlas.RequiredFormat(), Vacant: true, NoStandbys: !atlas.Standbys(u.Self().Cell),
	}
	u.cells.merge([]cluster.CellSummary{row})
	u.cells.tellCell(row)
}

// mayWait reports whether a new machine may be kept waiting, and begins to count if this is the first time.
func (u *usher) mayWait(id cluster.NodeID, limit time.Duration) bool {
	if _, asked := u.held[id]; !asked {
		maps.DeleteFunc(u.held, func(_ cluster.NodeID, since time.Duration) bool { return u.now.Mono-since > 2*deathKnownWithin })
		u.held[id] = u.now.Mono
	}
	if slices.ContainsFunc(u.cells.atlas, func(row cluster.CellSummary) bool {
		return row.Needy && !row.Vacant && len(row.Pools) < cluster.SavePools && !slices.Contains(u.cells.silent, row.Cell)
	}) {
		limit = rescueWait
	}
	return u.now.Mono-u.held[id] < limit
}
