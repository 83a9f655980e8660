package router

import "github.com/spotkv/spotkv/internal/base/wire"

// TellPlanner sends a gateway's message to the first cell's planner, or drops it while that cell has none that answers.
func (r *Router) TellPlanner(message wire.Control) {
	planner := r.fleet.byID[r.fleet.cells[0].planner]
	if planner != nil && r.fleet.answers(planner) {
		r.fleet.out.Control(planner.Contact(), message)
	}
}
