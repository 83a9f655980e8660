package node

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Founded cells tie their clocks together when one first needs the others: see cluster.Tie.

// tieBlur is by how much a tie may be wrong, for each round in which no better one could be had.
const tieBlur = 50 * time.Millisecond

// rescale follows a change of the atlas, or of the cells that are silent.
func (c *cells) rescale() {
	c.scales = c.atlas.Scales(c.spec, c.Self().Cell)
	for cell := range c.scales {
		c.scales[cell].Awaited = c.scales[cell].Loose && !c.atlas[cell].Leaderless // the news that a cell needs help can be missed too
	}
	for _, cell := range c.silent {
		if int(cell) < len(c.scales) {
			c.scales[cell].Awaited = false
		}
	}
}

// trails returns how far the node's clock is behind the running time.
func (c *cells) trails() cluster.Millis { return c.scales.Of(c.roster.Self().Cell).Trails }

// seekTies asks the cells that are still loose for their time.
func (c *cells) seekTies() {
	for _, row := range c.atlas {
		if l := &c.links[row.Cell]; c.grown() && c.scales.Of(row.Cell).Loose {
			if l.sought++; l.missed > 1 {
				l.sought = 1
			}
			for _, i := range c.env.Rand.Perm(len(row.Contacts))[:min(len(row.Contacts), maxAsked)] {
				c.out.Control(row.Contacts[i], &wire.Ping{AskTime: true, Sent: c.now.Mono})
			}
		}
	}
}

// tie takes a measure of a loose cell's clock. Every cell hears at once, since rescues wait for it.
func (c *cells) tie(cell cluster.CellID, ahead, blur cluster.Millis) {
	if int(cell) >= len(c.links) || blur.Sub(0) > time.Duration(c.links[cell].sought)*(tieBlur+c.roster.Stretch()) {
		return
	}
	row := c.atlas[c.Self().Cell].Merge(cluster.CellSummary{Ties: []cluster.Tie{{Cell: cell, Ahead: ahead}}})
	c.merge([]cluster.CellSummary{row})
	c.tellAll(row)
}
