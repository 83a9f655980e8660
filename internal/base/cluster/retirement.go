package cluster

import (
	"cmp"
	"slices"
	"time"
)

// RetirementLife is how long a cell's row names a retired machine after the last order. A cloud has ended the machine long before.
const RetirementLife = 15 * time.Minute

// Retirement says that a machine is about to be ended. It goes by the name, which is the same after a restart on an empty disk.
// A node of that name becomes Machine.Retired for good, and no new one is let in. It needs Format9.
type Retirement struct {
	_    struct{} `cbor:",toarray"`
	Name string
	// Until is the row's Stamp from which the row leaves it out.
	Until Millis
}

// Retirement returns the row's entry for a machine's name.
func (s *CellSummary) Retirement(name string) (Retirement, bool) {
	at := slices.IndexFunc(s.Retired, func(r Retirement) bool { return r.Name == name })
	if at < 0 {
		return Retirement{}, false
	}
	return s.Retired[at], true
}

// MergeRetirements returns, in the order of names, the longest for each name that lasts past a stamp.
func MergeRetirements(stamp Millis, lists ...[]Retirement) []Retirement {
	all := slices.DeleteFunc(slices.Concat(lists...), func(r Retirement) bool { return r.Until <= stamp })
	slices.SortFunc(all, func(a, b Retirement) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(b.Until, a.Until)) })
	return slices.CompactFunc(all, func(a, b Retirement) bool { return a.Name == b.Name })
}
