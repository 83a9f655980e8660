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

// This file dates the segments. Each date is kept with its lead, and is spelt by the epochs of its cell when it is used.

// cellClock is the latest reading of a founded cell's clock. Its Date is zero until there is one.
type cellClock struct {
	clock.Reading
	// asked is a now from before the reading was taken.
	asked time.Duration
	// epochs go on from those of the last segment. They are empty below cluster format 9.
	epochs clock.Epochs
}

func (c *cellClock) spell(r clock.Reading) cluster.Millis {
	if len(c.epochs) == 0 {
		return r.Date
	}
	return c.epochs.Spell(r)
}

// resumeEpochs takes the last stored segment's.
func (s *Sequencer) resumeEpochs() {
	for cell := range s.cells {
		lead, known := s.last.Leads.Of(cluster.ShardID(cell))
		if known {
			s.cells[cell].epochs = s.last.Leads.EpochsOf(cluster.ShardID(cell)).With(clock.Reading{Date: s.last.Latest, Lead: lead, HasLead: true})
		}
	}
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
	step := s.present(cell).By(reading) - s.present(cell).Date
	for i := range s.gaps {
		s.gaps[i].Since += min(step, 0)
		s.gaps[i].Until += max(step, 0)
	}
	c.Reading, c.asked = reading, asked
	s.heardAt = max(s.heardAt, asked)
	c.epochs = c.epochs.With(reading)
}

// present returns a reading with a cell's present lead. Until its clock is read, that is the last segment's.
func (s *Sequencer) present(cell cluster.CellID) clock.Reading {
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
	cell := s.cellOf(sh)
	until := cell.spell(sh.through)
	for _, it := range sh.queue {
		if it.kind == waiting {
			until = min(until, cell.spell(readingOf(&it.Change)))
			break
		}
	}
	lead, known := s.last.Leads.Of(sh.id)
	promised := cell.spell(clock.Reading{Date: s.last.Through, Lead: lead, HasLead: known})
	if cell.Date != 0 && promised > cell.Date { // a shipper of release 0.10 has dated its segments by its own clock
		return until
	}
	return max(until, promised)
}

// date fills in the dates of the next segment's header.
func (s *Sequencer) date(h *feed.Header, now time.Duration) {
	spelling := clock.Time{Shards: s.spec.Shards}
	var running cluster.Millis
	for cell := range s.cells {
		reading := s.present(cluster.CellID(cell))
		spelling.Cells = append(spelling.Cells, reading)
		h.Latest = max(h.Latest, s.cells[cell].latest(now))
		running = max(running, reading.Date-reading.Lead)
	}
	h.Leads = spelling.Leads()
	if h.Leads != nil && slices.ContainsFunc(s.cells, func(c cellClock) bool { return len(c.epochs) > 1 }) {
		for cell := range s.cells {
			h.Leads.Epochs = append(h.Leads.Epochs, s.cells[cell].epochs)
		}
	}
	if !s.knowsTime() {
		h.Latest = max(h.Latest, s.last.By(h.Leads).Latest)
	}
	for _, step := range s.steps {
		for i := range step {
			h.Latest = max(h.Latest, h.Leads.Spell(step[i].Shard, readingOf(&step[i])))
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
	if h.Leads != nil && len(s.cells) > 1 && s.knowsTime() {
		h.Cells = s.cellDates(now)
	}
	if h.Leads != nil || s.last.Serial != 0 {
		h.Serial, h.Untimed = s.nextSerial(h, max(spelling.Latest(), running)), !s.knowsTime()
	}
}

func (s *Sequencer) cellDates(now time.Duration) []feed.CellDates {
	dates := make([]feed.CellDates, len(s.cells))
	for cell := range dates {
		latest := s.cells[cell].latest(now)
		dates[cell] = feed.CellDates{Through: latest, Latest: latest}
	}
	for _, sh := range s.shards {
		if own := &dates[s.spec.FoundedIn(sh.id)]; !sh.absent || len(sh.queue) > 0 {
			own.Through = min(own.Through, s.wholeUntil(sh))
		}
	}
	return dates
}

// nextSerial begins at the date, and rises as the running time does. So wall clocks that are ahead for a while leave no trace in it,
// and a feed that begins later has higher ones.
func (s *Sequencer) nextSerial(h *feed.Header, date cluster.Millis) uint64 {
	if s.last.Serial == 0 {
		return uint64(date)
	}
	_, step := s.last.Leads.StepsTo(h.Leads)
	elapsed := max(h.Latest-step-s.last.Latest, 0)
	return max(s.last.Serial+1, min(s.last.Serial+uint64(elapsed), uint64(date)))
}
