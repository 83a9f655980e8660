package router

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// lostAfter is how long a cell may leave every query unanswered before it counts as lost.
const lostAfter = 3 * time.Second

// Reach returns the cells of which no node answers, and a node of each other cell
// that did lately.
func (r *Router) Reach() (lost []cluster.CellID, answering []cluster.Contact) {
	for i := range r.fleet.cells {
		c := r.fleet.cells[i]
		// Queries are counted as well as time, so that the router's own pause loses nothing.
		if at := slices.IndexFunc(c.peers, func(p *peer) bool { return p.heard != 0 && r.now.Mono-p.heard < lostAfter && !p.silent }); at >= 0 {
			answering = append(answering, c.peers[at].Contact())
		} else if c.unanswered >= secondOpinion {
			lost = append(lost, cluster.CellID(i))
		}
	}
	return lost, answering
}
