package order

import (
	"math"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/clock"
	"github.com/spotkv/spotkv/internal/ops/feed"
)

// This file dates the segments. Each date is kept with its lead, and is spelt by the latest reading when it is used.

// cellClock is the latest reading of a founded cell's clock. Its Date is zero until there is one.
type cellClock struct {
	clock.Reading
	// asked is a now from before the reading was taken.
	asked time.Duration
}

// latest returns a date that the cell has not passed, or zero.
func (c *cellClock) latest(now time.Duration) cluster.Millis {
	if c.Date == 0 {
		return 0
	}
	return c.Date.Add(now - c.asked)
}

func (s *Sequencer) cellOf(sh *shard) *cellClock { return &s.cells[s.spec.FoundedIn(sh.id)] }

func (s *Sequencer) knowsTime() bool {
	return !slices.ContainsFunc(s.cells, func(c cellClock) bool { return c.Date == 0 })
}

// SetClock takes a reading of a founded cell's clock, which was asked for at some now.
func (s *Sequencer) SetClock(cell cluster.CellID, reading clock.Reading, asked time.Duration) {
	c := &s.cells[cell]
	if asked < c.asked {
		return
	}
	step := s.spell(cell).By(reading) - s.spell(cell).Date
	for i := range s.gaps {
		s.gaps[i].Since += min(step, 0)
		s.gaps[i].Until += max(step, 0)
	}
	c.Reading, c.asked = reading, asked
}

// spell returns a reading with the lead by which a cell's dates are now spelt. Until its clock is read, that is the last segment's.
func (s *Sequencer) spell(cell cluster.CellID) clock.Reading {
	if s.cells[cell].Date != 0 {
		return s.cells[cell].Reading
	}
	lead, known := s.last.Leads.Of(cluster.ShardID(cell))
	return clock.Reading{Lead: lead, HasLead: known}
}

func readingOf(c *change.Change) clock.Reading {
	return clock.Reading{Date: c.Date, Lead: c.Lead, HasLead: c.HasLead}
}

// catchUp takes the last change of a page that was not all, and a date that had passed before that was asked for.
func (s *Sequencer) catchUp(sh *shard, last *change.Change, after clock.Reading) {
	reached := after
	reached.Date = min(after.Date, readingOf(last).By(after))
	if reached.Date > sh.through.By(after) {
		sh.through = reached
	}
}

// wholeUntil returns the date before which all that a shard has acknowledged has been released.
func (s *Sequencer) wholeUntil(sh *shard) cluster.Millis {
	now := s.spell(s.spec.FoundedIn(sh.id))
	until := sh.through.By(now)
	for _, it := range sh.queue {
		if it.kind == waiting {
			until = min(until, readingOf(&it.Change).By(now))
			break
		}
	}
	lead, known := s.last.Leads.Of(sh.id)
	promised := clock.Reading{Date: s.last.Through, Lead: lead, HasLead: known}.By(now)
	if now.Date != 0 && promised > now.Date { // a shipper of release 0.10 has dated its segments by its own clock
		return until
	}
	return max(until, promised)
}

// date fills in the dates of the next segment's header.
func (s *Sequencer) date(h *feed.Header, now time.Duration) {
	spelling := clock.Time{Shards: s.spec.Shards}
	var running cluster.Millis
	for cell := range s.cells {
		reading := s.spell(cluster.CellID(cell))
		spelling.Cells = append(spelling.Cells, reading)
		h.Latest = max(h.Latest, s.cells[cell].latest(now))
		running = max(running, reading.Date-reading.Lead)
	}
	h.Leads = spelling.Leads()
	if !s.knowsTime() {
		h.Latest = max(h.Latest, s.last.By(h.Leads).Latest)
	}
	for _, step := range s.steps {
		for i := range step {
			h.Latest = max(h.Latest, readingOf(&step[i]).By(spelling.Of(step[i].Shard)))
		}
	}
	for _, gap := range h.Gaps {
		h.Latest = max(h.Latest, gap.Until)
	}
	h.Through = math.MaxInt64
	for _, sh := range s.shards {
		if !sh.absent || len(sh.queue) > 0 {
			h.Through = min(h.Through, s.wholeUntil(sh))
		}
	}
	h.Through = min(h.Through, h.Latest)
	for i := range h.Gaps {
		if gap := &h.Gaps[i]; gap.Until < gap.Since { // it was found before the clock was read
			gap.Until = h.Latest
		}
	}
	if h.Leads != nil || s.last.Serial != 0 {
		h.Serial = max(s.last.Serial+1, uint64(spelling.Latest()), uint64(running))
	}
}
