package node

import (
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/hotspots"
	"github.com/spotkv/spotkv/internal/core/planner"
)

// status is the planner's, with the cell's hotspots, and with deadlines as dates.
func (n *Node) status(p *planner.Planner) *wire.CellStatus {
	status := p.Status()
	for i := range status.Machines {
		if m := &status.Machines[i]; m.Doomed() {
			m.Deadline += n.clock.Lead()
		}
	}
	h := &status.Hotspots
	h.Shards = hotspots.Busiest(p.ShardLoads())
	h.Hottest, h.Large = n.planning.keys.Keys(n.now.Mono)
	return status
}
