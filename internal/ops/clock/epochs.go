package clock

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A lead rises when the wall clocks are stepped forward, and also when the running time has stood still, as in a reboot of a whole cell.
// Nothing tells the two apart. It falls only when the wall clocks are stepped back, and the dates since some moment then come twice.
// So a date of the past stays as it was written, unless a fall shows that it, or a later one, was wrong.

const (
	// sameLead is how far two readings of one lead may differ.
	sameLead cluster.Millis = 100
	// A lead that has lasted for longestDip is as well borne out as any earlier one.
	longestDip cluster.Millis = 24 * 3_600_000
	// mostEpochs bounds those that are kept for a cell.
	mostEpochs = 64
)

// Epoch is a span of a cell's running time, in which every reading had about one lead.
type Epoch struct {
	From cluster.Millis `json:"from"`
	To   cluster.Millis `json:"to"`
	Lead cluster.Millis `json:"lead"`
}

func (e Epoch) has(lead cluster.Millis) bool { return max(lead-e.Lead, e.Lead-lead) <= sameLead }

// distance returns how far a running time lies outside the epoch.
func (e Epoch) distance(running cluster.Millis) cluster.Millis {
	return max(e.From-running, running-e.To, 0)
}

// Epochs are one cell's, the oldest first.
type Epochs []Epoch

// With returns them after a later reading.
func (all Epochs) With(r Reading) Epochs {
	if !r.HasLead {
		return all
	}
	running := r.Date - r.Lead
	all = slices.Clone(all[max(len(all)-mostEpochs, 0):])
	if n := len(all); n > 0 && all[n-1].has(r.Lead) {
		all[n-1].To = running
		return all
	}
	return append(all, Epoch{From: running, To: running, Lead: r.Lead})
}

// weight returns how well a lead is borne out: by the time for which the clocks have had it, and most of all if they have it now.
func (all Epochs) weight(lead cluster.Millis) (total cluster.Millis) {
	if all[len(all)-1].has(lead) {
		return 2 * longestDip
	}
	for _, e := range all {
		if e.has(lead) {
			total += max(e.To-e.From, 1)
		}
	}
	return min(total, longestDip)
}

// rightLeads returns the lead that each epoch should have had. A right lead never falls, and the last is taken to be right.
// So it believes the heaviest series of epochs that never falls and ends with the last. Any other gets the nearest lead that fits in between.
func (all Epochs) rightLeads() []cluster.Millis {
	// heaviest is the weight of the best series that ends with an epoch, and earlier is the place of the one before it, or -1.
	heaviest, earlier := make([]cluster.Millis, len(all)), make([]int, len(all))
	for i, e := range all {
		earlier[i] = -1
		for j := range i {
			if all[j].Lead <= e.Lead+sameLead && heaviest[j] >= heaviest[i] {
				heaviest[i], earlier[i] = heaviest[j], j
			}
		}
		heaviest[i] += all.weight(e.Lead)
	}
	leads := make([]cluster.Millis, len(all))
	for believed := len(all) - 1; believed >= 0; believed = earlier[believed] {
		leads[believed] = all[believed].Lead
		for i := earlier[believed] + 1; i < believed; i++ {
			leads[i] = min(all[i].Lead, all[believed].Lead)
			if before := earlier[believed]; before >= 0 {
				leads[i] = max(leads[i], all[before].Lead)
			}
		}
	}
	return leads
}

// Spell returns the date that a reading should have had. The epochs must not be empty.
func (all Epochs) Spell(r Reading) cluster.Millis {
	running, last := r.Date-r.Lead, len(all)-1
	if !r.HasLead || (all[last].has(r.Lead) && (last == 0 || running >= all[last].From)) {
		return r.Date
	}
	leads := all.rightLeads()
	// A start from snapshots can take the running time back, so the lead says more than the time does.
	own := -1
	for i, e := range all {
		if e.has(r.Lead) && (own < 0 || e.distance(running) <= all[own].distance(running)) {
			own = i
		}
	}
	if own >= 0 {
		return r.Date + leads[own] - all[own].Lead
	}
	// No reading was taken with that lead. The right one lies between those of the epochs around it.
	before := max(slices.IndexFunc(all, func(e Epoch) bool { return e.To >= running }), 0)
	if running > all[last].To {
		before = last
	}
	after := before
	if running < all[after].From {
		before = max(after-1, 0)
	}
	return running + min(max(r.Lead, leads[before]), leads[after])
}

// doubtfulFall returns how far the lead is below one of the last day. Either the clocks were ahead then, or they are now behind.
// An epoch does not count if the lead has come back from it to where it was before.
func (all Epochs) doubtfulFall() (fall cluster.Millis) {
	present := all[len(all)-1]
	for _, e := range all {
		if e.has(present.Lead) {
			break
		}
		if present.To-e.To < longestDip {
			fall = max(fall, e.Lead-present.Lead)
		}
	}
	return fall
}

// Lenient returns the leads by which a copy of the cluster should get its expiries. In doubt, a lifetime had better be too long than too short.
func (l *Leads) Lenient() *Leads {
	if l == nil || l.Epochs == nil {
		return l
	}
	lenient := *l
	lenient.Cells = slices.Clone(l.Cells)
	for cell := range lenient.Cells {
		lenient.Cells[cell] += l.EpochsOf(cluster.ShardID(cell)).doubtfulFall()
	}
	return &lenient
}
