package node

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica"
)

// The directory is a shard with a row for each cell. Planners write their rows
// and read the others', and pass them on to their cells. They tell a seed as well,
// and the later row always wins, so nothing waits for the directory.

const (
	newsInterval = 2 * time.Second
	// maxNewsHops lets news go from a contact to its planner to the directory's
	// leader, and stops it there if nodes disagree on who those are.
	maxNewsHops = 2
)

// directory is a node's copy of the directory.
type directory struct {
	// atlas is replaced, never changed, since queued messages share it.
	atlas cluster.Atlas
	next  time.Duration
	// spread is the version of the atlas that this planner last told its cell.
	spread uint64
}

// tickDirectory sends a planner's summary of its cell to the directory.
func (n *Node) tickDirectory() {
	d := &n.directory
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
	if contacts := d.atlas[n.spec.CellOf(cluster.DirectoryShard)].Contacts; !n.inDirectoryCell() && len(contacts) > 0 {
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

func (n *Node) inDirectoryCell() bool { return n.Self().Cell == n.spec.CellOf(cluster.DirectoryShard) }

func (n *Node) onCellNews(from cluster.NodeID, news *wire.CellNews) {
	n.send(from, &wire.AtlasNews{Atlas: n.directory.atlas})
	n.mergeAtlas(cluster.Atlas{news.Summary})
	next := n.reporting.to
	if n.planning.planner != nil {
		next = n.planning.directoryLeader
	}
	if r := n.host.Replica(cluster.DirectoryShard); r != nil && r.Leads() {
		n.syncDirectory(r)
	} else if news.Hops < maxNewsHops && next != 0 {
		n.send(next, &wire.CellNews{Summary: news.Summary, Hops: news.Hops + 1})
	}
}

// syncDirectory takes in the directory's rows, and proposes those that are later here.
func (n *Node) syncDirectory(r *replica.Replica) {
	prefix := n.spec.Span(cluster.DirectoryShard).Lo
	for cell := range n.spec.Cells {
		key := binary.BigEndian.AppendUint16(slices.Clone(prefix), cell)
		stored, _ := r.Rows().Get(key)
		var summary cluster.CellSummary
		if codec.Unmarshal(stored, &summary) == nil {
			n.mergeAtlas(cluster.Atlas{summary})
		}
		if row := codec.Marshal(&n.directory.atlas[cell]); !bytes.Equal(stored, row) {
			r.Put(key, row)
		}
	}
}

// mergeAtlas takes in the rows that are later than this node's.
func (n *Node) mergeAtlas(rows cluster.Atlas) {
	d := &n.directory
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
