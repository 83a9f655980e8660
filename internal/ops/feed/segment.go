// Package feed is the files in which a cluster's changes are kept beside its backups: numbered segments, each of
// which names the one before it. journal/feed-formats.md has the reasons for their form.
package feed

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/clock"
)

// Segment is the changes that one round of shipping has put in order.
type Segment struct {
	Header
	Steps []Step
}

// Step is one request: a single change, or the parts of a transaction. The steps up to any one have each key's
// changes in order, and only whole transactions, but for those that a Gap names.
type Step []change.Change

// Whole reports whether the step has every part of its transaction. One that has not follows a gap.
func (s Step) Whole() bool {
	for i := range s {
		if part := s[i].Part; part == nil || part.Home == s[i].Shard {
			return part == nil || len(s) > len(part.Others)
		}
	}
	return false
}

// Date returns the request's one date. A transaction has happened once any shard has committed it.
func (s Step) Date() cluster.Millis {
	return slices.MinFunc(s, func(a, b change.Change) int { return cmp.Compare(a.Date, b.Date) }).Date
}

// Header is what a segment says besides its changes.
type Header struct {
	// Number counts the segments from one.
	Number  uint64
	Cluster cluster.ID
	// This segment and the earlier ones have every write that was acknowledged before Through, and no change or gap dated after Latest.
	// Latest is also no earlier than the moment at which the segment was cut, unless Untimed. All dates are the cluster's.
	Through, Latest cluster.Millis
	// Untimed means that the shipper had yet to read some cell's clock. It is written from cluster format 9 on.
	Untimed bool `cbor:",omitempty"`
	// Cells has the two dates for each founded cell's shards, if there are several. Their clocks may disagree. It is written from cluster format 9 on.
	Cells []CellDates `cbor:",omitempty"`
	// Leads are those by which the header has its dates. Like Serial and Marks, they are written from cluster format 9 on.
	Leads *clock.Leads `cbor:",omitempty"`
	// Serial rises from segment to segment, from the date at which the feed began, and no faster than time. So it also rises from one feed to its successor.
	Serial uint64 `cbor:",omitempty"`
	// Cursors has where some shards are after this segment: those whose steps do not show that.
	// CursorsIn names the latest segment that has them all.
	Cursors   map[cluster.ShardID]Cursor `cbor:",omitempty"`
	CursorsIn uint64
	// Marks has the latest change in the feed of each shard among the Cursors.
	Marks map[cluster.ShardID]change.Mark `cbor:",omitempty"`
	// Gaps stand before the segment's steps. GapIn names the latest segment that has any. The first has one: all that came before the feed.
	Gaps  []Gap `cbor:",omitempty"`
	GapIn uint64
	// End means that the cluster was cut over, so that no segment follows.
	End bool `cbor:",omitempty"`
	// Forced means that the second region has written that end, so that the cluster may have later writes.
	Forced bool `cbor:",omitempty"`
}

// CellDates are a Header's, for some of the shards.
type CellDates struct {
	_               struct{} `cbor:",toarray"`
	Through, Latest cluster.Millis
}

// Cut returns a moment that is no earlier than the one at which the segment was cut, unless it is Untimed.
func (h *Header) Cut() clock.Time {
	t := clock.At(h.Latest, h.Leads)
	for cell := range min(len(h.Cells), len(t.Cells)) {
		t.Cells[cell].Date = h.Cells[cell].Latest
	}
	return t
}

// Passes reports whether the feed up to here has every write that was acknowledged by a moment.
func (h *Header) Passes(t clock.Time) bool {
	for cell, reading := range t.Cells {
		through := h.Through
		if len(h.Cells) == len(t.Cells) {
			through = h.Cells[cell].Through
		}
		if through <= h.Leads.Spell(cluster.ShardID(cell), reading) {
			return false
		}
	}
	return true
}

// Rank returns the number with which the positions of the segment's lines begin.
func (h *Header) Rank() uint64 { return max(h.Serial, h.Number) }

// By returns the header with its dates by other leads. Where the cells' clocks were stepped by different amounts, its bounds get wider.
func (h *Header) By(leads *clock.Leads) *Header {
	moved := *h
	if h.Leads == nil || leads == nil {
		return &moved
	}
	moved.Leads, moved.Gaps, moved.Cells = leads, slices.Clone(h.Gaps), slices.Clone(h.Cells)
	for cell, dates := range h.Cells {
		shard := cluster.ShardID(cell)
		lead, known := h.Leads.Of(shard)
		moved.Cells[cell].Through = leads.Spell(shard, clock.Reading{Date: dates.Through, Lead: lead, HasLead: known})
		moved.Cells[cell].Latest = leads.Spell(shard, clock.Reading{Date: dates.Latest, Lead: lead, HasLead: known})
	}
	moved.Through, _ = h.Leads.Respell(h.Through, leads)
	_, moved.Latest = h.Leads.Respell(h.Latest, leads)
	for i, gap := range h.Gaps {
		moved.Gaps[i].Since, _ = h.Leads.Respell(gap.Since, leads)
		_, moved.Gaps[i].Until = h.Leads.Respell(gap.Until, leads)
	}
	return &moved
}

// Successor returns the header of a next segment that adds nothing.
func (h *Header) Successor() Header {
	next := Header{Cluster: h.Cluster, Through: h.Through, Latest: h.Latest, Leads: h.Leads, CursorsIn: h.CursorsIn, GapIn: h.GapIn}
	if h.Serial != 0 {
		next.Serial = h.Serial + 1
	}
	return next
}

// Cursor is how far a shard's changes are in the feed: all up to a Number, and some parts of transactions Ahead of that.
type Cursor struct {
	_      struct{} `cbor:",toarray"`
	Number uint64
	Ahead  []uint64
}

// Gap says that changes of some hashes are missing. Only a backup that begins after its segment makes up for them.
type Gap struct {
	Hashes cluster.HashRange
	// Since is the date up to which those hashes were whole, and Until when the gap was found.
	Since, Until cluster.Millis
	// Why is for the operator.
	Why string
}

// WhySilent is the reason of a gap whose changes are only late.
const WhySilent = "a shard did not answer, and others have their parts of its transactions"

func (g Gap) String() string {
	return fmt.Sprintf("changes of the hashes %016x-%016x between %s and %s are missing: %s", g.Hashes.First, g.Hashes.Last, Date(g.Since), Date(g.Until), g.Why)
}

// Date spells a date of the feed as RFC 3339 does.
func Date(at cluster.Millis) string {
	return time.UnixMilli(int64(at)).UTC().Format("2006-01-02T15:04:05.000Z")
}
