package node

import (
	"maps"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// The atlas has a row for each cell. Planners write their own rows, read the
// others', and pass them on to their cells. The later row always wins.

const (
	newsInterval = 2 * time.Second
	// maxNewsHops lets news go from a contact to its planner, and no further.
	maxNewsHops = 1
)

// cells is what a node knows of all cells.
type cells struct {
	// atlas is replaced, never changed, since queued messages share it.
	atlas cluster.Atlas
	next  time.Duration
	// spread is the version of the atlas that this planner last told its cell.
	spread uint64
}

// tickCells sends a planner's summary of its cell to cell 0 and a seed.
func (n *Node) tickCells() {
	d := &n.cells
	if n.now.Mono < d.next || n.planning.planner == nil {
		return
	}
	d.next = n.now.Mono + newsInterval
	news := &wire.CellNews{Summary: n.currentPlanner().Summary()}
	old, row := d.atlas[n.Self().Cell], &news.Summary
	if row.Stamp = old.Stamp; !slices.Equal(row.Contacts, old.Contacts) || !maps.Equal(row.Pools, old.Pools) {
		row.Stamp = max(old.Stamp+1, n.time)
	}
	n.onCellNews(n.Self().ID, news)
	if contacts := d.atlas[0].Contacts; n.Self().Cell != 0 && len(contacts) > 0 {
		n.out.Control(contacts[n.env.Rand.IntN(len(contacts))], news)
	}
	if seeds := n.options.Seeds; len(seeds) > 0 {
		n.out.Control(cluster.Contact{Addr: seeds[n.env.Rand.IntN(len(seeds))]}, news)
	}
	if d.spread != d.atlas.Version() {
		d.spread = d.atlas.Version()
		n.roster.Broadcast(&wire.AtlasNews{Atlas: d.atlas})
	} else {
		// One machine at a time hears it again, in case it missed a broadcast.
		peers := n.roster.Peers()
		n.send(peers[n.env.Rand.IntN(len(peers))].ID, &wire.AtlasNews{Atlas: d.atlas})
	}
}

func (n *Node) onCellNews(from cluster.NodeID, news *wire.CellNews) {
	n.send(from, &wire.AtlasNews{Atlas: n.cells.atlas})
	n.mergeAtlas(cluster.Atlas{news.Summary})
	if next := n.reporting.to; news.Hops < maxNewsHops && next != 0 && n.planning.planner == nil {
		n.send(next, &wire.CellNews{Summary: news.Summary, Hops: news.Hops + 1})
	}
}

// mergeAtlas takes in the rows that are later than this node's.
func (n *Node) mergeAtlas(rows cluster.Atlas) {
	d := &n.cells
	for _, row := range rows {
		if int(row.Cell) >= len(d.atlas) || row.Stamp <= d.atlas[row.Cell].Stamp {
			continue
		}
		d.atlas, n.keeper.stale = slices.Clone(d.atlas), true
		d.atlas[row.Cell] = row
		// Strangers in this node's own cell are a part of it that it has lost touch with.
		for _, contact := range row.Contacts {
			if row.Cell == n.Self().Cell && n.roster.Get(contact.ID) == nil {
				n.out.Control(contact, &wire.Join{Machines: n.applicants()})
			}
		}
	}
}
