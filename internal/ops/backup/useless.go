package backup

import (
	"bytes"

	"github.com/spotkv/spotkv/internal/redis/rdb"
)

// Redis keeps two kinds of value in plain strings. They import, and export
// again unchanged, but spotkv has none of their commands. Only their contents give them away.
const (
	hyperLogLogs = "are HyperLogLogs, and spotkv has no PFADD or PFCOUNT"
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

// uselessKind returns the kind that a key's first member suggests, or nothing.
func uselessKind(t rdb.Type, m rdb.Member) string {
	// A HyperLogLog's header has 16 bytes, and a shorter bitmap is not told from a binary number.
	const leastBytes = 16
	switch {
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
