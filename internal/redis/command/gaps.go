package command

import (
	"bytes"
	"slices"
	"sort"

	"github.com/spotkv/spotkv/internal/base/rows"
)

// This file decides what to fetch for the rows that an image has lacked. Commands run again after each
// round of fetching, so they get little at first, and much once they have shown that they need many rounds.

const (
	// A scan gets scanGrowth times what it has passed, and leastScanBytes more.
	scanGrowth, leastScanBytes = 4, 16 << 10
	// A collection is fetched whole if it has no more than missBytes for each row that was missed,
	// or if rows are still missed after spareRounds more than some ways down its order take. After spareRounds
	// it is too if that costs less than its share of them has, since each sends the image again. Only its own rounds count.
	missBytes, spareRounds, waysDown = 1 << 10, 5, 3
)

// miss is rows that commands wanted. Scanned is the bytes that a scan had passed before them, or -1 for a lookup.
type miss struct {
	rows.Span
	scanned int
}

// Gap is rows to fetch for an image: about Bytes from the start of a span, or with zero its first row alone.
type Gap struct {
	rows.Span
	Bytes int
}

// Hash returns the position of the gap's rows.
func (g *Gap) Hash() uint64 { return rowHash(g.Lo) }

// IsKey reports whether it is a whole key that is missing, which Share.Fetch gets.
func (g *Gap) IsKey() bool { return isHead(g.Lo) }

func ownerOf(memberRow []byte) ownerName {
	owner := ownerName{rowHash(memberRow), ownerID(memberRow[nameOffset:])}
	owner.id[idLen-1] = 0
	return owner
}

// bytesIn returns the size of the rows that the image has of a span.
func (m *image) bytesIn(span rows.Span) (size int) {
	m.rows.From(span.Lo, func(c rows.Change) bool {
		if !span.Contains(c.Key) {
			return false
		}
		size += c.Size()
		return true
	})
	return size
}

// fetchesIn returns how many pieces of a span the image has. So few rounds at most were spent on it, unless pieces have met.
func (m *image) fetchesIn(span rows.Span) int {
	before := func(row []byte) int {
		return sort.Search(len(m.known), func(i int) bool { return bytes.Compare(m.known[i].Lo, row) >= 0 })
	}
	return before(span.Hi) - before(span.Lo)
}

// imaged is a collection that has rows of its own, and about how large they are in an image.
type imaged struct {
	shape
	owner ownerName
	size  int
}

func (s *imaged) span() rows.Span { return s.id.span(s.owner.hash, 0, parts) }

// collections returns those whose keys the image has.
func (m *image) collections() (all []imaged) {
	m.rows.All(func(c rows.Change) bool {
		if isHead(c.Key) {
			rec, _ := decodeRecord(c.Value)
			if s, _ := rec.decodeShape(); s.allRows() > 0 {
				all = append(all, imaged{s, ownerName{rowHash(c.Key), s.id}, int(s.rowBytes()) + imageRowOverhead*s.allRows()})
			}
		}
		return true
	})
	return all
}

// rest returns all that the image lacks of some collections, and about its bytes.
func (m *image) rest(collections []imaged) (gaps []Gap, bytes int) {
	for _, c := range collections {
		if span := c.span(); !m.has(span) {
			gaps, bytes = append(gaps, Gap{span, c.size}), bytes+max(c.size-m.bytesIn(span), 0)
		}
	}
	return gaps, bytes
}

// has reports whether the image has all of a span.
func (m *image) has(span rows.Span) bool {
	return slices.ContainsFunc(m.known, func(k rows.Span) bool { return k.Contains(span.Lo) && bytes.Compare(span.Hi, k.Hi) <= 0 })
}

// gaps returns what to fetch after some rounds, given the bytes that the image has room for.
func (m *image) gaps(x *request, rounds, room int) (gaps []Gap) {
	// cost is about what a collection's lookups would add: each row, and its key twice more as a span. One that finds no row adds two thirds.
	lookups, cost := map[ownerName]int{}, map[ownerName]int{}
	for _, miss := range m.misses {
		if miss.scanned < 0 && !isHead(miss.Lo) {
			lookups[ownerOf(miss.Lo)]++
			cost[ownerOf(miss.Lo)] += 3*len(miss.Lo) + 2*imageRowOverhead
		}
	}
	used := map[ownerName]int{}
	for row := range m.used {
		used[ownerOf([]byte(row))]++
	}
	whole, eachRound := map[ownerName]bool{}, 0
	if rounds >= spareRounds {
		m.rows.All(func(c rows.Change) bool { eachRound += c.Size() / 2; return true })
	}
	collections := m.collections()
	// Commands that read collections in turn find the gaps of one in a round. They get all, once that costs less than the rounds have.
	if rounds >= spareRounds && MayGuess(len(collections)) && !m.frugal && !slices.ContainsFunc(m.misses, func(g miss) bool { return isHead(g.Lo) }) {
		if rest, lacking := m.rest(collections); lacking <= min(rounds*eachRound, room-MaxComputedBytes/4) {
			gaps, room = rest, room-lacking
			for _, g := range rest {
				whole[ownerOf(g.Lo)] = true
			}
		}
	}
	for _, c := range collections {
		s, owner, size, span, n := c.shape, c.owner, c.size, c.span(), lookups[c.owner]
		if n == 0 || whole[owner] {
			continue
		}
		own, lacking := min(rounds, m.fetchesIn(span)), size-m.bytesIn(span)
		// Rounds that were spent on guesses count only while all that is guessed at would fit with room to spare.
		if lacking*(len(lookups)-len(whole)) > room-MaxComputedBytes/4 {
			own = min(own, used[owner])
		}
		switch {
		case lacking < room && size < MaxComputedBytes &&
			(size <= n*missBytes || lacking <= cost[owner]*2/3 || (own >= spareRounds && lacking <= own*eachRound/len(lookups)) || own >= spareRounds+waysDown*s.height()):
			gaps, whole[owner], room = append(gaps, Gap{span, size}), true, room-lacking
		case n <= fewMisses && s.height() > 0:
			ahead, added := m.ahead(x, owner.hash, &s, room)
			gaps, room = append(gaps, ahead...), room-added
		}
	}
	// While all collections would fit whole, a scan must not run ahead: its lookups would take the room for that.
	sought, size := 0, 0
	for _, c := range collections {
		size += c.size
	}
	for owner, bytes := range cost {
		if !whole[owner] && size >= MaxComputedBytes {
			sought += bytes
		}
	}
	for _, miss := range m.misses {
		switch {
		case !isHead(miss.Lo) && whole[ownerOf(miss.Lo)]:
		case miss.scanned < 0:
			gaps = append(gaps, Gap{Span: miss.Span})
		default:
			share := room / (2 * len(m.misses))
			if left := room - sought; sought > 0 && left > 0 {
				// Each row of a scan may bring lookups, as in an intersection. It gets what would fill half of the room at the rate so far.
				share = max(share, int(int64(left/2)*int64(miss.scanned)/int64(MaxComputedBytes-left)))
			}
			gaps = append(gaps, Gap{miss.Span, max(min(scanGrowth*miss.scanned+leastScanBytes, share), 1)})
		}
	}
	return gaps
}
