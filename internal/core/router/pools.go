package router

import "github.com/spotkv/spotkv/internal/base/cluster"

// Busy hosts stretch the suspicion timeout, but they make machines late one by one, whatever their pools.
// Most of a pool that falls quiet at once has been reclaimed, and the verdict on it need not wait so long.

// checkPool follows a node's being overdue. A pool that has twice as many quiet ones as all others together is probed whole.
func (fl *fleet) checkPool(overdue *peer) {
	peers, size, quiet, elsewhere := fl.cells[overdue.Cell].peers, 0, 0, 0
	for _, p := range peers {
		switch late := !p.Slow && !p.silent && fl.quiet(p) >= fl.poolSilentAfter(p); {
		case p.Pool == overdue.Pool && !p.Gone:
			if size++; late || p.silent {
				quiet++
			}
		case late:
			elsewhere++
		}
	}
	if quiet < 2*max(elsewhere, 1) || overdue.Slow {
		return
	}
	fl.probePool(overdue)
	for _, p := range peers {
		if p.Pool == overdue.Pool && p.owes && cluster.MostOfPool(quiet, size) {
			p.withPool = true
		}
	}
}
