package node

import "github.com/spotkv/spotkv/internal/base/cluster"

// nameplates returns those for this cell's next row. Of a machine that this node never met, only the old row knows.
func (c *cells) nameplates(contacts []cluster.Contact, old *cluster.CellSummary) (plates []cluster.Nameplate) {
	if c.format() < cluster.Format7 {
		return nil
	}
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
	return len(row.Nameplates) == 0 && len(row.Contacts) > 0 && c.format() >= cluster.Format7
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
