package node

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/cluster"
	"github.com/spotkv/spotkv/internal/codec"
	"github.com/spotkv/spotkv/internal/replica"
	"github.com/spotkv/spotkv/internal/wire"
)

// The directory is a shard with a row for each cell. Planners write their rows
// and read the others', and pass them on to their cells. Nothing waits for it.

const (
	newsInterval = 2 * time.Second
	// maxNewsHops lets news go from a contact to its planner to the directory's
	// leader, and stops it there if nodes disagree on who those are.
	maxNewsHops = 2
)

// directory is a node's copy of the directory.
type directory struct {
	atlas cluster.Atlas
	index uint64
	next  time.Duration
}

// tickDirectory sends a planner's summary of its cell to the directory.
func (n *Node) tickDirectory() {
	d := &n.directory
	if n.now.Mono < d.next || n.planning.planner == nil {
		return
	}
	d.next = n.now.Mono + newsInterval
	news := &wire.CellNews{Summary: n.currentPlanner().Summary()}
	if home := n.spec.CellOf(cluster.DirectoryShard); n.Self().Cell == home {
		n.onCellNews(n.Self().ID, news)
	} else if int(home) < len(d.atlas) && len(d.atlas[home].Contacts) > 0 {
		contacts := d.atlas[home].Contacts
		n.out.Control(contacts[n.env.Rand.IntN(len(contacts))], news)
	}
	// One machine at a time hears the atlas again, in case it missed a broadcast.
	peers := n.roster.Peers()
	n.send(peers[n.env.Rand.IntN(len(peers))].ID, &wire.AtlasNews{Index: d.index, Atlas: d.atlas})
}

func (n *Node) onCellNews(from cluster.NodeID, news *wire.CellNews) {
	if uint16(news.Summary.Cell) >= n.spec.Cells {
		return
	}
	next := n.reporting.to
	if n.planning.planner != nil {
		next = n.planning.directoryLeader
	}
	if r := n.host.Replica(cluster.DirectoryShard); r != nil && r.Leads() {
		n.writeDirectory(r, &news.Summary)
	} else if news.Hops < maxNewsHops && next != 0 {
		n.send(next, &wire.CellNews{Summary: news.Summary, Hops: news.Hops + 1})
	}
	n.send(from, &wire.AtlasNews{Index: n.directory.index, Atlas: n.directory.atlas})
}

// writeDirectory proposes a cell's row if it has changed, and takes in the rows applied so far.
func (n *Node) writeDirectory(r *replica.Replica, summary *cluster.CellSummary) {
	span := n.spec.Span(cluster.DirectoryShard)
	key, row := binary.BigEndian.AppendUint16(slices.Clone(span.Lo), uint16(summary.Cell)), codec.Marshal(summary)
	if old, _ := r.Rows().Get(key); !bytes.Equal(old, row) {
		r.Put(key, row)
	}
	news := wire.AtlasNews{Index: r.Applied(), Atlas: slices.Clone(n.directory.atlas)}
	if news.Index <= n.directory.index {
		return
	}
	r.Rows().Scan(span, func(_, row []byte) bool {
		var s cluster.CellSummary
		if codec.Unmarshal(row, &s) == nil && int(s.Cell) < len(news.Atlas) {
			news.Atlas[s.Cell] = s
		}
		return true
	})
	n.onAtlasNews(&news)
}

func (n *Node) onAtlasNews(news *wire.AtlasNews) {
	if d := &n.directory; news.Index > d.index && len(news.Atlas) == int(n.spec.Cells) {
		d.atlas, d.index, n.keeper.stale = news.Atlas, news.Index, true
		if n.planning.planner != nil {
			n.roster.Broadcast(news)
		}
	}
}
