package node

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/roster"
)

// Only a cell can say that it is vacant. If its last machines went without that word, the others would miss its shards for good.

// OwesFarewell reports whether a node should run on though it is empty: its cell is giving all shards to others, and has yet to say that it has none.
func (n *Node) OwesFarewell() bool {
	if n.host == nil || !n.cells.grown() || n.cells.atlas[n.Self().Cell].Vacant {
		return false
	}
	return !slices.ContainsFunc(n.roster.Peers(), func(p *roster.Peer) bool { return !p.Silent() && !p.Departing() })
}

// tellAll spreads this cell's row at once, since no later round may come.
func (c *cells) tellAll(row cluster.CellSummary) {
	c.tellCell(row)
	for _, other := range c.atlas {
		if other.Cell != row.Cell {
			c.tellOther(other.Cell, &wire.AtlasNews{Cell: row.Cell, Rows: []cluster.CellSummary{row}})
		}
	}
}
