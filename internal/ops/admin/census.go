package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// census is every machine that anyone in a cell knows of, by whether it answers.
type census struct {
	cell             cluster.CellID
	answering, quiet []cluster.Machine
	// vacant is cluster.CellSummary.Vacant, by the latest row.
	vacant bool
	// silent means that no planner hears the cell. They have then named all its machines.
	silent bool
}

// awaitCensus is takeCensus, but gives the planners time to notice that a whole cell has just died.
func (c *Client) awaitCensus(ctx context.Context, v *view) ([]census, error) {
	for end := time.Now().Add(commandTimeouts * c.timeout); ; {
		last := time.Now().After(end)
		cells, err := c.takeCensus(ctx, v) // which takes a timeout, if any machine is quiet
		if last || !v.mingled() || !slices.ContainsFunc(cells, func(cell census) bool { return len(cell.unseenAmong(cells)) > 0 }) {
			return cells, err
		}
	}
}

// takeCensus asks every machine directly, since a planner may be among the lost.
func (c *Client) takeCensus(ctx context.Context, v *view) ([]census, error) {
	asked, answered := map[cluster.Contact]bool{}, map[cluster.NodeID]bool{}
	rows := map[cluster.CellID]cluster.CellSummary{}
	var planners []*wire.Description
	learn := func(d *wire.Description) {
		for _, row := range d.Atlas {
			if row.Stamp >= rows[row.Cell].Stamp {
				rows[row.Cell] = row
			}
		}
		for len(v.cells) < len(d.Atlas) { // a seed that was away may not know that a cell has taken shards
			v.cells = append(v.cells, cellView{machines: map[cluster.NodeID]cluster.Machine{}})
		}
		v.learn(d.Self.Cell, d.Planner, machinesOf(d), d.Atlas)
		for _, row := range d.SilentCells {
			for _, contact := range slices.Concat(row.Contacts, row.Unmet) {
				v.learn(row.Cell, 0, []cluster.Machine{row.Machine(contact)}, nil)
			}
		}
	}
	for _, d := range v.seeds {
		learn(d)
	}
	for {
		var fresh []cluster.Contact
		for i := range v.cells {
			contacts := slices.Clone(v.cells[i].contacts)
			for _, m := range v.cells[i].machines {
				contacts = append(contacts, m.Contact())
			}
			for _, contact := range contacts {
				if !asked[contact] && !v.cells[i].machines[contact.ID].Fenced {
					asked[contact] = true
					fresh = append(fresh, contact)
				}
			}
		}
		if len(fresh) == 0 {
			break
		}
		answers, err := askAll[wire.Description](ctx, c, v.spec.ID, fresh, c.timeout, &wire.Describe{Census: true})
		if err != nil {
			return nil, fmt.Errorf("ask every machine: %w", err)
		}
		for id, d := range answers {
			if answered[id] = true; d.Planner == id {
				planners = append(planners, d)
			}
			learn(d)
		}
	}
	cells := make([]census, len(v.cells))
	for i := range cells {
		cell := &cells[i]
		cell.cell, cell.vacant = cluster.CellID(i), rows[cluster.CellID(i)].Vacant
		cell.silent = len(planners) > 0 && !slices.ContainsFunc(planners, func(d *wire.Description) bool {
			return !slices.ContainsFunc(d.SilentCells, func(row cluster.CellSummary) bool { return row.Cell == cell.cell })
		})
		// Newcomers to a cell that lost every machine know those only from the atlas.
		for _, contact := range v.cells[i].contacts {
			if _, known := v.cells[i].machines[contact.ID]; !known && !answered[contact.ID] {
				v.cells[i].machines[contact.ID] = cluster.Machine{ID: contact.ID, Addr: contact.Addr, Cell: cell.cell}
			}
		}
		for _, m := range slices.SortedFunc(maps.Values(v.cells[i].machines), func(a, b cluster.Machine) int { return cmp.Compare(a.ID, b.ID) }) {
			if answered[m.ID] && !m.Fenced {
				cell.answering = append(cell.answering, m)
			} else {
				cell.quiet = append(cell.quiet, m)
			}
		}
	}
	return cells, nil
}

// unseenAmong returns the cells that have machines in this census, of which none answers, though other cells may still hear them.
func (c *census) unseenAmong(cells []census) (unseen []cluster.CellID) {
	for _, other := range cells {
		if len(other.answering) == 0 && !other.vacant && !other.silent && slices.ContainsFunc(c.quiet, func(m cluster.Machine) bool { return m.Cell == other.cell && !m.Fenced }) {
			unseen = append(unseen, other.cell)
		}
	}
	return unseen
}

func errUnseen(cell cluster.CellID) error {
	return fmt.Errorf("no machine of cell %d answers, so its shards cannot be rebuilt yet: "+
		"mend the way to one or bring it back, or start new nodes, which join that cell, and run this again", cell)
}

func (c *census) contacts() []cluster.Contact {
	contacts := make([]cluster.Contact, len(c.answering))
	for i := range c.answering {
		contacts[i] = c.answering[i].Contact()
	}
	return contacts
}
