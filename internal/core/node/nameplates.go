package node

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// nameplates returns those for this cell's next row. Of a machine that this node never met, only the old row knows.
func (c *cells) nameplates(contacts []cluster.Contact, old *cluster.CellSummary) (plates []cluster.Nameplate) {
	for _, contact := range contacts {
		m := old.Machine(contact)
		if p := c.roster.Get(contact.ID); p != nil && p.Name != "" {
			m = p.Machine
		}
		plates = append(plates, cluster.Nameplate{ID: m.ID, Name: m.Name, Pool: m.Pool, Zone: m.Zone})
	}
	return plates
}

// lacksNameplates reports whether a row was written before it could have any.
func (c *cells) lacksNameplates(row *cluster.CellSummary) bool {
	return len(row.Nameplates) == 0 && len(row.Contacts) > 0
}

// silentRows names every machine of the cells that do not answer this node's planner.
func (c *cells) silentRows() (rows []cluster.CellSummary) {
	for _, cell := range c.silent {
		if int(cell) < len(c.atlas) {
			rows = append(rows, c.atlas[cell])
		}
	}
	return rows
}

// unmet returns the machines of the old row that this node does not know, and that the next row's contacts leave out.
func (c *cells) unmet(contacts []cluster.Contact, old *cluster.CellSummary) (unmet []cluster.Contact) {
	for _, m := range slices.Concat(old.Contacts, old.Unmet) {
		if c.roster.Get(m.ID) == nil && !old.Fences(m.ID) && !slices.Contains(contacts, m) && len(contacts)+len(unmet) < maxContacts {
			unmet = append(unmet, m)
		}
	}
	return unmet
}

// describeAll is this node's description, with every other machine that a recovery must ask, and may have to fence.
func (n *Node) describeAll() *wire.Description {
	d := n.describe()
	if n.planning.planner != nil {
		d.SilentCells = n.cells.silentRows()
	}
	if n.host != nil {
		row := &n.cells.atlas[d.Self.Cell]
		for _, m := range row.Unmet {
			if n.roster.Get(m.ID) == nil {
				d.Machines, d.Silent = append(d.Machines, row.Machine(m)), append(d.Silent, m.ID)
			}
		}
	}
	return d
}
