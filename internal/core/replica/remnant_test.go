package replica

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// A table's index has only as much of a key as parts it from the key before.
func TestLostHashesCoverHolesWithShortBounds(t *testing.T) {
	from, to := cluster.AppendRowPrefix(nil, 0x7dda<<48), cluster.AppendRowPrefix(nil, 0x8f<<56)
	for length := 3; length <= cluster.RowPrefixLen; length++ {
		hole := rows.Span{Lo: from[:length], Hi: to[:length]}
		lost := hashesOf([]rows.Span{hole}, cluster.AllHashes)
		if _, outside := rows.Part([]rows.Span{hole}, []rows.Span{lost[0].Span()}); len(outside) > 0 {
			t.Errorf("the hashes %x leave out %x", lost, outside)
		}
	}
}
