// Package clock is how tools tell the time: by the cluster's clock, and never by their own.
//
// A cluster's date is its running time plus a lead. When its wall clocks are stepped, the lead changes and the running time does not.
// So a date that is stored goes with its lead. An expiry is converted to the present lead, and a date of the past as epochs.go says.
// Each founded cell has a running time and a lead of its own. journal/the-feeds-clock.md has the reasons.
package clock

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Leads has the lead of each founded cell at one moment. Nil stands for leads that are not known, as below cluster format 9.
// Dates are then taken as they are.
type Leads struct {
	// Shards is the cluster's founding count.
	Shards uint32           `json:"shards"`
	Cells  []cluster.Millis `json:"cells"`
	// Epochs has each cell's, as far as a shipper has seen them. It is nil while no lead has changed.
	Epochs []Epochs `json:"epochs,omitempty"`
}

func cellOf(shard cluster.ShardID, shards uint32, cells int) cluster.CellID {
	return cluster.Spec{Shards: max(shards, 1), Cells: uint16(cells)}.FoundedIn(shard)
}

// Of returns a shard's lead, and whether that is known.
func (l *Leads) Of(shard cluster.ShardID) (lead cluster.Millis, known bool) {
	if l == nil || len(l.Cells) == 0 {
		return 0, false
	}
	return l.Cells[cellOf(shard, l.Shards, len(l.Cells))], true
}

// StepTo returns what to add to one of a shard's expiries to have it by other leads.
func (l *Leads) StepTo(to *Leads, shard cluster.ShardID) cluster.Millis {
	from, known := l.Of(shard)
	lead, alsoKnown := to.Of(shard)
	if !known || !alsoKnown {
		return 0
	}
	return lead - from
}

// StepsTo returns the least and the most of StepTo in any shard.
func (l *Leads) StepsTo(to *Leads) (least, most cluster.Millis) {
	if l == nil || len(l.Cells) == 0 {
		return 0, 0
	}
	steps := make([]cluster.Millis, len(l.Cells))
	for cell := range steps {
		steps[cell] = l.StepTo(to, cluster.ShardID(cell))
	}
	return slices.Min(steps), slices.Max(steps)
}

// EpochsOf returns those of a shard's cell. The leads must be known.
func (l *Leads) EpochsOf(shard cluster.ShardID) Epochs {
	cell := cellOf(shard, l.Shards, len(l.Cells))
	if int(cell) < len(l.Epochs) && len(l.Epochs[cell]) > 0 {
		return l.Epochs[cell]
	}
	return Epochs{{Lead: l.Cells[cell]}}
}

// Spell returns the date that a shard's reading should have had.
func (l *Leads) Spell(shard cluster.ShardID, r Reading) cluster.Millis {
	if _, known := l.Of(shard); !known {
		return r.Date
	}
	return l.EpochsOf(shard).Spell(r)
}

// Respell returns the least and the most that a date by these leads may be by others, in any cell.
func (l *Leads) Respell(date cluster.Millis, by *Leads) (least, most cluster.Millis) {
	if l == nil || len(l.Cells) == 0 || l == by {
		return date, date
	}
	dates := make([]cluster.Millis, len(l.Cells))
	for cell, lead := range l.Cells {
		dates[cell] = by.Spell(cluster.ShardID(cell), Reading{Date: date, Lead: lead, HasLead: true})
	}
	return slices.Min(dates), slices.Max(dates)
}

// Reading is a date in one cell.
type Reading struct {
	Date cluster.Millis
	// Lead is the one that Date goes by, if HasLead.
	Lead    cluster.Millis
	HasLead bool
}

// By returns the date by the lead of another reading in the same cell, so that the two compare as their running times do.
func (r Reading) By(later Reading) cluster.Millis {
	if !r.HasLead || !later.HasLead {
		return r.Date
	}
	return r.Date - r.Lead + later.Lead
}

// Time is one moment, with a reading for each founded cell.
type Time struct {
	// Shards is the cluster's founding count.
	Shards uint32
	Cells  []Reading
}

// At returns a Time at which every cell has the same date, by some leads.
func At(date cluster.Millis, leads *Leads) Time {
	if leads == nil || len(leads.Cells) == 0 {
		return Time{Cells: []Reading{{Date: date}}}
	}
	t := Time{Shards: leads.Shards}
	for _, lead := range leads.Cells {
		t.Cells = append(t.Cells, Reading{Date: date, Lead: lead, HasLead: true})
	}
	return t
}

// Of returns the reading for a shard.
func (t Time) Of(shard cluster.ShardID) Reading {
	return t.Cells[cellOf(shard, t.Shards, len(t.Cells))]
}

// Leads returns those that its dates go by.
func (t Time) Leads() *Leads {
	leads := &Leads{Shards: t.Shards}
	for _, r := range t.Cells {
		if !r.HasLead {
			return nil
		}
		leads.Cells = append(leads.Cells, r.Lead)
	}
	return leads
}

// By returns the same moment with its dates by other leads.
func (t Time) By(leads *Leads) Time {
	t.Cells = slices.Clone(t.Cells)
	for cell, r := range t.Cells {
		lead, known := leads.Of(cluster.ShardID(cell))
		if known && r.HasLead {
			t.Cells[cell] = Reading{Date: r.Date - r.Lead + lead, Lead: lead, HasLead: true}
		}
	}
	return t
}

// Add returns a later or an earlier moment.
func (t Time) Add(by cluster.Millis) Time {
	t.Cells = slices.Clone(t.Cells)
	for cell := range t.Cells {
		t.Cells[cell].Date += by
	}
	return t
}

func byDate(a, b Reading) int { return int(min(max(a.Date-b.Date, -1), 1)) }

// Earliest returns the date in the cell that is furthest behind.
func (t Time) Earliest() cluster.Millis { return slices.MinFunc(t.Cells, byDate).Date }

// Latest returns the date in the cell that is furthest ahead.
func (t Time) Latest() cluster.Millis { return slices.MaxFunc(t.Cells, byDate).Date }
