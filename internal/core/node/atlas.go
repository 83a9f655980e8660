package node

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// The atlas spreads by one exchange: a node sends the stamps of its rows, and
// each side then sends the rows that the other lacks. Every node has it with its
// planner, and every planner with one machine of each other cell and with a seed.
// A row lists all of a cell's machines, so cells stay in touch whichever survive.

const (
	atlasInterval = 2 * time.Second
	// rowCost spaces a row's routine changes, for each contact in it. Every node of
	// the cluster is sent each change, and in a wave there are several a second.
	rowCost = 250 * time.Millisecond
	// maxAsked bounds the machines of a cell that are asked at once, while none answers.
	maxAsked = 16
	// silentAfter is the number of unanswered rounds after which a cell counts as dead.
	silentAfter = 5
	// plannerRounds is the number after which a node that no planner answers probes its whole cell.
	plannerRounds = 2
	// maxContacts bounds a row that keeps the machines which its author never met.
	maxContacts = 1024
)

// cells is what a node knows of all cells.
type cells struct {
	// atlas is replaced, never changed, since queued messages share it.
	atlas cluster.Atlas
	// silent are the cells that do not answer this node's planner. That is no fact
	// for a row, as it may be this cell that is cut off.
	silent []cluster.CellID
	next   time.Duration
	// unanswered counts the rounds since the planner answered.
	unanswered int
	// fenced has the cell of each machine that the atlas fences.
	fenced map[cluster.NodeID]cluster.CellID
	// heardOther means that a node of another cell has sent its atlas since this one started.
	heardOther bool

	// links is nil unless this node was its cell's planner in the last round too. A
	// newcomer, which is its own planner for a moment, so never writes a row.
	links  []link
	rowDue time.Duration
}

// link is a planner's way to another cell.
type link struct {
	// turn is the index of the contact to ask, and missed counts the rounds since an answer.
	turn, missed int
}

func (n *Node) tickCells() {
	c := &n.cells
	if n.now.Mono < c.next {
		return
	}
	c.next = n.now.Mono.Truncate(atlasInterval) + atlasInterval
	n.host.Format = n.Format()
	switch {
	case n.planning.planner == nil:
		c.links = nil
		n.askPlanner()
	case c.links == nil:
		c.links, c.next = make([]link, len(c.atlas)), n.now.Mono+atlasInterval
	default:
		if n.currentPlanner().AllServe() {
			n.noteService()
		}
		n.meetStrangers()
		n.writeRow()
		n.askCells()
	}
}

// askPlanner starts an exchange with the planner. When most of a cell dies at once,
// so do the machines that watch it and its successors, and only this shows it.
func (n *Node) askPlanner() {
	c := &n.cells
	if c.unanswered > 0 {
		n.roster.Check(n.reporting.to) // it may be heard here, and yet not hear this node
	}
	if c.unanswered++; c.unanswered > plannerRounds {
		c.unanswered = 1
		n.roster.CheckQuiet(atlasInterval)
	}
	n.send(n.reporting.to, n.atlasQuery())
}

func (n *Node) atlasQuery() *wire.AtlasQuery {
	return &wire.AtlasQuery{Stamps: n.cells.atlas.Stamps()}
}

// strangers returns the machines in this cell's row that this node does not know.
func (n *Node) strangers() []cluster.Contact {
	return slices.DeleteFunc(slices.Clone(n.cells.atlas[n.Self().Cell].Contacts), func(c cluster.Contact) bool { return n.roster.Get(c.ID) != nil })
}

// meetStrangers joins up two parts of a cell that have lost touch, or never had it.
func (n *Node) meetStrangers() {
	strangers := n.strangers()
	n.env.Rand.Shuffle(len(strangers), func(i, j int) { strangers[i], strangers[j] = strangers[j], strangers[i] })
	for _, contact := range strangers[:min(len(strangers), maxAsked)] {
		n.out.Control(contact, n.join())
	}
}

// writeRow brings this cell's row up to date.
func (n *Node) writeRow() {
	c := &n.cells
	old, row := c.atlas[n.Self().Cell], n.currentPlanner().Summary()
	if row.Leaderless {
		// The shards may be on the strangers, and this row the only way to them.
		row.Contacts = append(row.Contacts, n.strangers()...)
		row.Contacts = row.Contacts[:min(len(row.Contacts), maxContacts)]
		row.Readable = min(row.Readable, max(old.Readable, 1))
	}
	row.Readable = min(row.Readable, n.roster.Readable())
	row.NoStandbys, row.StandbysSet, row.Fenced = old.NoStandbys, old.StandbysSet, n.fencedForRow()
	row.Required = max(c.atlas.RequiredFormat(), min(c.atlas.ReadableFormat(), row.Readable))
	urgent := !slices.Equal(row.Brief().Contacts, old.Brief().Contacts) || len(row.Fenced) > len(old.Fenced) ||
		row.Leaderless != old.Leaderless || row.Readable != old.Readable || row.Required != old.Required || row.ShortOfPools() != old.ShortOfPools()
	changed := !slices.Equal(row.Contacts, old.Contacts) || !maps.Equal(row.Pools, old.Pools)
	if urgent || (changed && n.now.Mono >= c.rowDue) {
		row.Stamp, c.rowDue = max(old.Stamp+1, n.time), n.now.Mono+time.Duration(len(row.Contacts))*rowCost
		n.mergeFirsthand([]cluster.CellSummary{row})
	}
}

// setStandbys puts an operator's wish in this cell's row. The whole cell hears
// at once, so that whichever node plans next writes the same.
func (n *Node) setStandbys(on bool) error {
	c := &n.cells
	if n.planning.planner == nil {
		return errors.New("this node no longer plans for its cell: try again")
	}
	row := c.atlas[n.Self().Cell]
	row.NoStandbys, row.Stamp = !on, max(row.Stamp+1, n.time)
	row.StandbysSet = row.Stamp
	n.mergeAtlas([]cluster.CellSummary{row})
	n.tellCell(row)
	return nil
}

func (n *Node) tellCell(rows ...cluster.CellSummary) {
	n.roster.Broadcast(&wire.AtlasNews{Cell: n.Self().Cell, Rows: rows, Silent: n.cells.silent})
}

// mergeFirsthand takes rows that this node is the first of its cell to see. If they raise the format the
// whole cell hears at once, since a gateway uses it with every leader as soon as one node has told of it.
func (n *Node) mergeFirsthand(rows []cluster.CellSummary) {
	before := n.cells.atlas.ActiveFormat()
	if n.mergeAtlas(rows); n.cells.atlas.ActiveFormat() > before {
		n.tellCell(n.cells.atlas...)
	}
}

// askCells starts an exchange with every other cell, and with a seed. That is
// also how a seed that was replaced by an empty node finds the cluster.
func (n *Node) askCells() {
	c, query := &n.cells, n.atlasQuery()
	c.silent = nil
	for cell, row := range c.atlas {
		if row.Cell == n.Self().Cell {
			continue
		}
		l := &c.links[cell]
		if l.missed >= silentAfter {
			c.silent = append(c.silent, row.Cell)
		}
		for range min(1<<min(2*l.missed, 8), maxAsked, len(row.Contacts)) {
			if l.missed > 0 {
				l.turn++
			}
			n.out.Control(row.Contacts[l.turn%len(row.Contacts)], query)
		}
		l.missed++
	}
	if seeds := n.options.Seeds; len(seeds) > 0 {
		n.out.Control(cluster.Contact{Addr: seeds[n.env.Rand.IntN(len(seeds))]}, query)
	}
}

func (n *Node) onAtlasQuery(from cluster.NodeID, query *wire.AtlasQuery) {
	c := &n.cells
	news := &wire.AtlasNews{Cell: n.Self().Cell, Rows: c.atlas.Since(query.Stamps), Silent: c.silent}
	news.Served = n.planning.planner != nil && n.allShardsServe()
	if c.atlas.Lacks(query.Stamps) {
		news.Stamps = c.atlas.Stamps()
	}
	n.send(from, news)
}

func (n *Node) onAtlasNews(from cluster.NodeID, news *wire.AtlasNews) {
	c := &n.cells
	if news.Cell == n.Self().Cell {
		n.mergeAtlas(news.Rows)
	} else {
		c.heardOther = true
		n.mergeFirsthand(news.Rows)
	}
	if from == n.reporting.to {
		c.silent, c.unanswered = news.Silent, 0
		if news.Served {
			n.noteService()
		}
	}
	if int(news.Cell) < len(c.links) && c.links[news.Cell].missed > 0 {
		// The first to answer in a round is asked in the next.
		turn := slices.IndexFunc(c.atlas[news.Cell].Contacts, func(contact cluster.Contact) bool { return contact.ID == from })
		c.links[news.Cell] = link{turn: max(turn, 0)}
	}
	if news.Stamps != nil {
		n.send(from, &wire.AtlasNews{Cell: n.Self().Cell, Rows: c.atlas.Since(news.Stamps), Silent: c.silent})
	}
}

// mergeAtlas takes in whatever is news in some rows.
func (n *Node) mergeAtlas(rows []cluster.CellSummary) {
	c := &n.cells
	for _, row := range rows {
		if int(row.Cell) >= len(c.atlas) {
			continue
		}
		if row = c.atlas[row.Cell].Merge(row); row.Stamp > c.atlas[row.Cell].Stamp {
			c.atlas, n.keeper.stale = slices.Clone(c.atlas), true
			c.atlas[row.Cell] = row
			n.joining.refusal = cmp.Or(n.joining.refusal, n.Self().Formats.Check(c.atlas))
			n.heedRow(&row)
			n.host.Format = n.Format()
		}
	}
}

// Format returns the newest format that this node's leaders may write: every machine of the cluster reads it,
// and no machine that does not can get in. It never falls, since what was begun in it must be finished.
func (n *Node) Format() cluster.Format {
	format := n.cells.atlas.ActiveFormat()
	for _, p := range n.roster.Peers() {
		// One may have slipped in while its cell closed the door. It is told to stop, and is soon silent.
		if !p.Gone && !p.Silent() && p.AnsweredSince(0) {
			format = min(format, max(p.Formats.Newest, 1))
		}
	}
	if n.host != nil {
		format = max(format, n.host.Format)
	}
	return max(format, cluster.Format5)
}
