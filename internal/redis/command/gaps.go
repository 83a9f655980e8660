package command

import (
	"github.com/spotkv/spotkv/internal/base/rows"
)

// This file decides what to fetch for the rows that an image has lacked. Commands run again after each
// round of fetching, so they get little at first, and much once they have shown that they need many rounds.

const (
	// A scan gets scanGrowth times what it has passed, and leastScanBytes more.
	scanGrowth, leastScanBytes = 4, 16 << 10
	// A collection is fetched whole if it has no more than missBytes for each row that was missed,
	// or if rows are still missed after more rounds than the way down its order takes.
	missBytes, treeRounds = 1 << 10, 5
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

// gaps returns what to fetch after some rounds, given the bytes that the image has room for.
func (m *image) gaps(rounds, room int) (gaps []Gap) {
	lookups := map[ownerName]int{}
	for _, miss := range m.misses {
		if miss.scanned < 0 && !isHead(miss.Lo) {
			lookups[ownerOf(miss.Lo)]++
		}
	}
	whole := map[ownerName]bool{}
	m.rows.All(func(c rows.Change) bool {
		if !isHead(c.Key) {
			return true
		}
		rec, _ := decodeRecord(c.Value)
		s, _ := rec.decodeShape()
		owner, size := ownerName{rowHash(c.Key), s.id}, int(s.rowBytes())+imageRowOverhead*s.allRows()
		if n := lookups[owner]; n > 0 && size < room && (size <= n*missBytes || rounds >= treeRounds) {
			gaps, whole[owner], room = append(gaps, Gap{s.id.span(owner.hash, 0, parts), size}), true, room-size
		}
		return true
	})
	for _, miss := range m.misses {
		switch {
		case !isHead(miss.Lo) && whole[ownerOf(miss.Lo)]:
		case miss.scanned < 0:
			gaps = append(gaps, Gap{Span: miss.Span})
		default:
			gaps = append(gaps, Gap{miss.Span, max(min(scanGrowth*miss.scanned+leastScanBytes, room/(2*len(m.misses))), 1)})
		}
	}
	return gaps
}
