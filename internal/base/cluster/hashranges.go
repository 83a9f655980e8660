package cluster

// Without returns the parts of some ranges that lie in none of the others. It keeps their order.
func Without(ranges []HashRange, others ...HashRange) []HashRange {
	for _, other := range others {
		var left []HashRange
		for _, r := range ranges {
			if !r.Overlaps(other) {
				left = append(left, r)
				continue
			}
			if r.First < other.First {
				left = append(left, HashRange{First: r.First, Last: other.First - 1})
			}
			if r.Last > other.Last {
				left = append(left, HashRange{First: other.Last + 1, Last: r.Last})
			}
		}
		ranges = left
	}
	return ranges
}

// Clip returns the parts of some ranges that lie in this one.
func (r HashRange) Clip(ranges []HashRange) []HashRange {
	return Without(ranges, Without([]HashRange{AllHashes}, r)...)
}
