package keyspace

import (
	"bytes"
	"math/rand/v2"
)

// Sample draws count distinct members, or -count with repeats.
func (c *Collection) Sample(random *rand.Rand, count int64) []Member {
	n := c.Len()
	want := int(min(max(count, -count), int64(MaxWork)))
	if count > 0 {
		want = min(want, n)
	}
	c.x.Held += want * 3 * SliceBytes // a pick, and its place in the shuffle
	if c.x.Work += want; n == 0 || want == 0 || c.x.Exceeded() != nil {
		return nil
	}
	picks, err := c.population(min(want, n)).Draw(random, min(want, n))
	if err != nil || c.Damaged || len(picks) < min(want, n) {
		c.Damaged = c.Damaged || c.x.Exceeded() == nil
		return nil
	}
	if count > 0 {
		return picks
	}
	// Each draw is of a member that has come before as often as those are among all.
	repeated, distinct := make([]Member, want), 0
	for i := range repeated {
		at := min(random.IntN(n), distinct)
		repeated[i], distinct = picks[at], max(distinct, at+1)
	}
	return repeated
}

// population returns the members, for a draw of some of them.
func (c *Collection) population(want int) Population {
	all, size := Population{Size: c.Len(), Positions: Positions, PerWindow: WindowItems}, 0
	keep := func(offer OfferFunc, m Member) bool {
		if place := offer(); place != nil {
			added := len(m.Name) + len(m.Value) - len(place.Name) - len(place.Value)
			size, c.x.Held = size+added, c.x.Held+added
			*place = Member{bytes.Clone(m.Name), bytes.Clone(m.Value)}
		}
		return c.x.Holding(size) == nil
	}
	byRank := c.Family == SortedSetKind || c.mostlyLapsed()
	if byRank {
		all.Positions, all.PerWindow = uint64(all.Size), 1
	}
	all.lacking = c.x.LacksRows
	all.Read = func(from, to uint64, offer OfferFunc) error {
		found := false
		visit := func(_ uint32, name, value []byte) bool { found = true; return keep(offer, Member{name, value}) }
		if byRank {
			c.scanRanks(int(from), int(to), visit)
		} else {
			c.ScanBetween(from, to, visit, nil)
		}
		if c.x.LacksRows() && all.PerWindow == 1 {
			// This run is thrown away. It goes on as if the member were there, to find what the other picks lack.
			if !found {
				offer()
			}
			return c.x.Exceeded()
		}
		return c.Err()
	}
	if c.rows[c.named()] == 0 || want*WindowItems >= all.Size {
		all.PerWindow = all.Size
	}
	return all
}
