package cluster

import (
	"cmp"
	"slices"
)

// Cells that were founded together each have a Clock, and those part when one cannot measure a downtime. To share shards they need
// one running time, but to move a Clock would move every lifetime. So the distance between two is measured once, and kept for good.
// The running time is that of the Clock which is furthest ahead, and a shard's lifetimes stay on that of the cell it was founded in.

// Tie says how far another cell's Clock is ahead of that of the row which has it.
type Tie struct {
	_     struct{} `cbor:",toarray"`
	Cell  CellID
	Ahead Millis
}

// mergeTies keeps one for each cell, and the same in any order of merging.
func mergeTies(a, b []Tie) []Tie {
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(a, b Tie) int { return cmp.Or(cmp.Compare(a.Cell, b.Cell), cmp.Compare(a.Ahead, b.Ahead)) })
	return slices.CompactFunc(all, func(a, b Tie) bool { return a.Cell == b.Cell })
}

// Scale is how a cell's Clock stands to the running time of some node.
type Scale struct {
	// Trails is how far the Clock is behind. It is zero while Loose.
	Trails Millis
	// Loose means that no ties lead to that cell yet.
	Loose bool
	// Awaited is for the node to set, if news of a tie may yet come.
	Awaited bool
}

// Scales has one for each founded cell.
type Scales []Scale

// Of returns that of any cell. One is added only while all running times agree, so its Clock never trails.
func (s Scales) Of(cell CellID) Scale {
	if int(cell) >= len(s) {
		return Scale{}
	}
	return s[cell]
}

// Scales returns those of the nodes of one cell. Where ties make a ring, the first ones count.
func (a Atlas) Scales(spec Spec, own CellID) Scales {
	founded := a[:min(len(a), int(spec.Cells))]
	group, clock, furthest := make([]int, len(founded)), make([]Millis, len(founded)), make([]Millis, len(founded))
	for cell := range group {
		group[cell] = cell
	}
	for cell := range founded {
		for _, tie := range founded[cell].Ties {
			if int(tie.Cell) >= len(group) || group[tie.Cell] == group[cell] {
				continue
			}
			joining, by := group[tie.Cell], clock[cell]+tie.Ahead-clock[tie.Cell]
			for other := range group {
				if group[other] == joining {
					group[other], clock[other] = group[cell], clock[other]+by
				}
			}
		}
	}
	for cell, g := range group {
		furthest[g] = max(furthest[g], clock[cell])
	}
	scales := make(Scales, len(founded))
	for cell, g := range group {
		if scales[cell].Loose = len(a) == len(founded) && int(own) < len(group) && g != group[own]; !scales[cell].Loose {
			scales[cell].Trails = furthest[g] - clock[cell]
		}
	}
	return scales
}

// Distance returns how far the Clock of another cell is ahead, and by how much that may be wrong. Both must be sure.
// Where the answer allows it, that is nothing, or else just so much that the two have the same date.
func (c *Clock) Distance(now Now, a *Answer) (ahead, blur Millis) {
	age, width := a.bounds(now)
	least := a.Time + age - c.time
	for _, round := range [...]Millis{0, c.lead - a.Lead} {
		if round >= least-mostSteered && round <= least+width+mostSteered {
			return round, width
		}
	}
	return least + width/2, width
}
