package node

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/planner"
	"github.com/spotkv/spotkv/internal/core/replica"
)

// Verdicts on former selves are kept in the atlas, so they reach every node, however late it returns.

// publish puts those of this node's planner or leaders in its row, and tells every cell at once.
func (c *cells) publish(revivals []cluster.Revival) {
	if revivals = slices.DeleteFunc(revivals, func(r cluster.Revival) bool { return c.disproved[r] }); len(revivals) == 0 {
		return
	}
	row := c.atlas[c.Self().Cell]
	row.Stamp, row.Verdicts = max(row.Stamp+1, c.time), nil
	for _, r := range revivals {
		row.Verdicts = append(row.Verdicts, cluster.Verdict{Revival: r, Given: row.Stamp})
	}
	c.merge([]cluster.CellSummary{row})
	row = c.atlas[row.Cell]
	c.tellCell(row)
	for _, other := range c.atlas {
		if other.Cell != row.Cell {
			c.tellOther(other.Cell, &wire.AtlasNews{Cell: row.Cell, Rows: []cluster.CellSummary{row}})
		}
	}
}

// native is cluster.CellSummary.Native. The founders are stored, so they may be from any release.
func (c *cells) native() bool {
	earlier := func(m cluster.Machine) bool { return m.Formats.Newest < cluster.Format7 }
	return slices.ContainsFunc(c.atlas, func(row cluster.CellSummary) bool { return row.Native }) || (c.founders() != nil && !slices.ContainsFunc(c.founders(), earlier))
}

func (c *cells) hasNewVerdicts(row cluster.CellSummary) bool {
	return slices.ContainsFunc(row.Verdicts, func(v cluster.Verdict) bool { return !c.disproved[v.Revival] })
}

// heedVerdicts deletes what they disprove, when there are new ones and with each round of the atlas, since a copy may have been on its way.
// A planner then begins afresh, as after a dispute: it may expect children that only a former self has had.
func (n *Node) heedVerdicts() {
	c := &n.cells
	if p := n.planning.planner; p != nil {
		c.publish(planner.Verdicts(p))
	}
	c.publish(replica.Verdicts(n.host))
	news := len(c.disproved) > c.heeded
	if c.heeded = len(c.disproved); news || (c.heeded > 0 && n.now.Mono >= c.next) {
		replica.DropFormerSelves(n.host, c.disproved)
	}
	if p := n.planning.planner; news || (p != nil && planner.DisputeEnded(p)) {
		n.planning.planner = nil
		n.followPlanner()
	}
}
