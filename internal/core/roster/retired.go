package roster

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Retire takes the entries of a cell's row. It marks the machines that they name, also those that it learns of later.
func (r *Roster) Retire(cell cluster.CellID, entries []cluster.Retirement) {
	if slices.Equal(r.retired[cell], entries) {
		return
	}
	r.retired[cell] = entries
	for _, p := range r.known {
		if r.retires(&p.Machine) {
			r.markRetired(p)
		}
	}
}

// retires reports whether any cell's row names a machine. One that restarts on an empty disk may join another cell.
func (r *Roster) retires(m *cluster.Machine) bool {
	for _, entries := range r.retired {
		if slices.ContainsFunc(entries, func(entry cluster.Retirement) bool { return entry.Name == m.Name }) {
			return true
		}
	}
	return false
}

func (r *Roster) markRetired(p *Peer) {
	switch {
	case p.Retired:
	case p == r.self:
		r.Announce(func(m *cluster.Machine) { m.Retired = true })
	default:
		p.Retired = true
		r.changed(Change{Node: p.ID})
	}
}
