package router

import "github.com/spotkv/spotkv/internal/base/cluster"

// Busy hosts stretch the suspicion timeout, but they make machines late one by one, whatever their pools.
// Most of a pool that falls quiet at once has been reclaimed, and the verdict on it need not wait so long.

// checkPool follows a node's being overdue. A second of its pool has all of that probed.
func (fl *fleet) checkPool(overdue *peer) {
	peers, size, quiet := fl.cells[overdue.Cell].peers, 0, 0
	for _, p := range peers {
		if p.Pool == overdue.Pool && !p.Gone {
			if size++; !p.Slow && (p.silent || fl.quiet(p) >= fl.poolSilentAfter(p)) {
				quiet++
			}
		}
	}
	if quiet < 2 || overdue.Slow {
		return
	}
	fl.probePool(overdue)
	for _, p := range peers {
		if p.Pool == overdue.Pool && p.owes && cluster.MostOfPool(quiet, size) {
			p.withPool = true
		}
	}
}
