package backup

import (
	"bytes"
	"math"

	"github.com/spotkv/spotkv/internal/redis/rdb"
)

// Redis keeps three kinds of value in plain strings and sorted sets. They import, and export
// again unchanged, but spotkv has none of their commands. Only their contents give them away.
const (
	hyperLogLogs = "are HyperLogLogs, and spotkv has no PFADD or PFCOUNT"
	geoIndexes   = "look like GEO indexes, and spotkv has no GEOADD or GEOSEARCH"
	bitmaps      = "look like bitmaps, and spotkv has no SETBIT, GETBIT or BITCOUNT"

	// uselessExamples is how many keys of each kind are named.
	uselessExamples = 5
)

// Useless is the keys of one kind whose commands spotkv lacks.
type Useless struct {
	Keys int64
	// Examples has the names of the first few.
	Examples []string
}

// uselessKind returns the kind that a member suggests, or nothing. A key is of a kind if all its members are.
func uselessKind(t rdb.Type, m rdb.Member) string {
	// A HyperLogLog's header has 16 bytes, and a shorter bitmap is not told from a binary number.
	const leastBytes = 16
	// A place is a score of 52 bits. Those below 2^44 are in the far Southern Ocean, and times in milliseconds are there too.
	const leastPlace, endOfPlaces = 1 << 44, 1 << 52
	switch {
	case t == rdb.SortedSet && m.Score >= leastPlace && m.Score < endOfPlaces && m.Score == math.Trunc(m.Score):
		return geoIndexes
	case t != rdb.String || len(m.Name) < leastBytes:
		return ""
	case bytes.HasPrefix(m.Name, []byte("HYLL")) && m.Name[4] <= 1: // dense or sparse
		return hyperLogLogs
	case bytes.Count(m.Name, []byte{0}) > len(m.Name)*3/4:
		return bitmaps
	}
	return ""
}

func (f *RDBFiles) noteUseless(kind string, key rdb.Key) {
	u := f.Useless[kind]
	if u.Keys++; len(u.Examples) < uselessExamples {
		u.Examples = append(u.Examples, string(key.Name))
	}
	f.Useless[kind] = u
}
