package roster

import "github.com/spotkv/spotkv/internal/base/cluster"

// Readable returns the newest format that this node reads, and every machine that keeps an upgrade's way back.
// It counts those that were given up too, as at a shutdown or by a planner of the older release.
func (r *Roster) Readable() cluster.Format {
	format := max(r.self.Formats.Newest, 1)
	for _, p := range r.peers {
		if p.KeepsWayBack(format) && !r.Outdated(&p.Machine) {
			format = max(p.Formats.Newest, 1)
		}
	}
	return format
}

// awaited reports whether a machine must stay in every table until an upgrade has ended.
func (r *Roster) awaited(m *cluster.Machine) bool {
	return m.KeepsWayBack(r.self.Formats.Newest) && !m.Doomed() && !r.Outdated(m)
}
