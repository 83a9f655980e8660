package report

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// never is the finish of a machine that was taken with work left.
const never = time.Duration(math.MaxInt64)

// finish is when one machine ended its part of a phase, counted from the first fault.
type finish struct {
	sheet *Timesheet
	after time.Duration
	work  float64
}

// phase is a part of a wave. Its finishes are in order of time.
type phase struct {
	name, unit string
	finishes   []finish
}

// phases returns those of a wave's phases in which some machine had work.
func (r *Report) phases(fault time.Duration) []phase {
	leaders := phase{name: "doomed nodes give up the lead", unit: "leaders"}
	replicas := phase{name: "doomed nodes give up all replicas", unit: "replicas"}
	copies := phase{name: "survivors install copies", unit: "MB"}
	for i := range r.Timesheets {
		sheet := &r.Timesheets[i]
		if sheet.last().Doomed {
			leaders.add(sheet.emptied(fault, func(r Reading) float64 { return r.Leaders }))
			replicas.add(sheet.emptied(fault, func(r Reading) float64 { return r.Replicas }))
		} else {
			copies.add(sheet.filled(fault))
		}
	}
	all := []phase{leaders, replicas, copies}
	for _, p := range all {
		slices.SortStableFunc(p.finishes, func(a, b finish) int { return cmp.Compare(a.after, b.after) })
	}
	return slices.DeleteFunc(all, func(p phase) bool { return len(p.finishes) == 0 })
}

func (p *phase) add(f finish) {
	if f.work > 0 {
		p.finishes = append(p.finishes, f)
	}
}

// emptied finds the reading from which a count stayed at zero.
func (t *Timesheet) emptied(fault time.Duration, count func(Reading) float64) finish {
	f := finish{sheet: t, after: never, work: count(t.at(fault))}
	for _, reading := range slices.Backward(t.Readings) {
		if count(reading) > 0 {
			break
		}
		f.after = reading.At - fault
	}
	return f
}

// filled finds the first reading that has all that the node was to copy.
func (t *Timesheet) filled(fault time.Duration) finish {
	all := t.last().Copied
	done := slices.IndexFunc(t.Readings, func(r Reading) bool { return r.Copied == all })
	return finish{sheet: t, after: t.Readings[done].At - fault, work: (all - t.at(fault).Copied) / 1e6}
}

// rank returns how many machines make up a share of the phase's.
func (p *phase) rank(share float64) int { return int(math.Ceil(share * float64(len(p.finishes)))) }

// doneBy returns when a share of the machines had finished.
func (p *phase) doneBy(share float64) time.Duration { return p.finishes[p.rank(share)-1].after }

func sheetsOf(finishes []finish) (sheets []*Timesheet) {
	for _, f := range finishes {
		sheets = append(sheets, f.sheet)
	}
	return sheets
}
