package admin

import (
	"context"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// view is a session, and what it has learned of the way to each cell's planner.
type view struct {
	*session
	seeds hearing
	spec  cluster.Spec
	cells []cellView
}

type cellView struct {
	planner  cluster.NodeID
	contacts []cluster.Contact
	machines map[cluster.NodeID]cluster.Machine
	asked    int
}

// survey opens a session and finds the cluster. The caller closes the view.
func (c *Client) survey(ctx context.Context, wait patience) (*view, error) {
	s, err := c.open(0)
	if err != nil {
		return nil, err
	}
	seeds, err := c.hear(ctx, s, wait)
	if err != nil {
		s.close()
		return nil, err
	}
	d := seeds[0]
	v := &view{session: s, seeds: seeds, spec: d.Spec, cells: make([]cellView, max(int(d.Spec.Cells), len(d.Atlas)))}
	for i := range v.cells {
		v.cells[i].machines = map[cluster.NodeID]cluster.Machine{}
	}
	c.mu.Lock()
	for _, m := range c.planners {
		v.learn(m.Cell, m.ID, []cluster.Machine{m}, nil)
	}
	c.mu.Unlock()
	v.learn(d.Self.Cell, d.Planner, machinesOf(d), d.Atlas)
	return v, nil
}

// learn takes one node's word on its cell, and reports whether it named another planner.
func (v *view) learn(id cluster.CellID, planner cluster.NodeID, machines []cluster.Machine, atlas cluster.Atlas) bool {
	if int(id) >= len(v.cells) {
		return false
	}
	for _, summary := range atlas {
		for _, contact := range summary.Contacts {
			if int(summary.Cell) < len(v.cells) {
				v.cells[summary.Cell].add(contact)
			}
		}
	}
	cell := &v.cells[id]
	for _, m := range machines {
		old := cell.machines[m.ID]
		fenced := old.Fenced || m.Fenced
		if old.Newer(&m) || (m.Version == 0 && old.Pool != "") { // of a stranger, one node may know the name and another not
			m = old
		}
		m.Fenced = fenced
		cell.machines[m.ID] = m
		if !m.Gone && !m.Fenced {
			cell.add(m.Contact())
		}
	}
	changed := planner != 0 && planner != cell.planner
	if changed {
		cell.planner = planner
	}
	return changed
}

func (c *cellView) add(contact cluster.Contact) {
	if !slices.Contains(c.contacts, contact) {
		c.contacts = append(c.contacts, contact)
	}
}

// askPlanner sends a question to a cell's planner, if it knows one.
func (v *view) askPlanner(id cluster.CellID, question wire.Control) bool {
	cell := &v.cells[id]
	m, ok := cell.machines[cell.planner]
	if ok {
		v.send(m.Contact(), question)
	}
	return ok
}

// askCell asks the planner and, unless that is the first try, a few others in
// turn, who will name its successor.
func (v *view) askCell(id cluster.CellID, question wire.Control) {
	const others = 3
	cell := &v.cells[id]
	if !v.askPlanner(id, question) || cell.asked > 0 {
		for i := range min(others, len(cell.contacts)) {
			v.send(cell.contacts[(cell.asked*others+i)%len(cell.contacts)], question)
		}
	}
	cell.asked++
}

func (c *Client) rememberPlanners(cells []*wire.CellStatus) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.planners = nil
	for _, cell := range cells {
		for i := 0; cell != nil && i < len(cell.Machines); i++ {
			if m := cell.Machines[i].Machine; m.ID == cell.Planner {
				c.planners = append(c.planners, m)
			}
		}
	}
}

// name returns a machine's name, or its id if it has none or is unknown.
func (v *view) name(id cluster.NodeID) string {
	for i := range v.cells {
		if name := v.cells[i].machines[id].Name; name != "" {
			return name
		}
	}
	return id.String()
}
