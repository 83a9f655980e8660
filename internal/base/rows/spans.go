package rows

import "bytes"

// Part cuts some spans into what lies inside others and what lies outside them. Each list is in order, without overlaps.
func Part(spans, others []Span) (inside, outside []Span) {
	add := func(to *[]Span, lo, hi []byte) {
		if bytes.Compare(lo, hi) < 0 {
			*to = append(*to, Span{Lo: lo, Hi: hi})
		}
	}
	for _, rest := range spans {
		for _, other := range others {
			if bytes.Compare(other.Lo, rest.Hi) >= 0 || bytes.Compare(other.Hi, rest.Lo) <= 0 {
				continue
			}
			if bytes.Compare(rest.Lo, other.Lo) < 0 {
				add(&outside, rest.Lo, other.Lo)
				rest.Lo = other.Lo
			}
			if bytes.Compare(other.Hi, rest.Hi) > 0 {
				other.Hi = rest.Hi
			}
			add(&inside, rest.Lo, other.Hi)
			rest.Lo = other.Hi
		}
		add(&outside, rest.Lo, rest.Hi)
	}
	return inside, outside
}
