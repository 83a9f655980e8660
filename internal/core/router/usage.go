package router

import "github.com/spotkv/spotkv/internal/base/wire"

// ReportUsage sends a gateway's report, or drops it while the first cell has no planner that answers.
func (r *Router) ReportUsage(u *wire.Usage) {
	if planner := r.fleet.byID[r.fleet.cells[0].planner]; planner != nil && r.fleet.answers(planner) {
		r.fleet.out.Control(planner.Contact(), u)
	}
}
