package node

import (
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/hotspots"
	"github.com/spotkv/spotkv/internal/core/planner"
)

// status is the planner's, with the cell's hotspots and time.
func (n *Node) status(p *planner.Planner) *wire.CellStatus {
	status := p.Status()
	status.ExpiryHeldMillis = n.clock.Held().Milliseconds()
	h := &status.Hotspots
	h.Shards = hotspots.Busiest(p.ShardLoads())
	h.Hottest, h.Large = n.planning.keys.Keys(n.now.Mono)
	return status
}
