package admin

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// The second cell was killed before it could say that it is vacant.
func TestASilentCellHasNoShardIfTheOthersHaveAll(t *testing.T) {
	spec := cluster.Spec{Shards: 2, Cells: 2}
	for healthy, want := range map[cluster.HashRange]int{cluster.AllHashes: 0, spec.Hashes(0, 0): 1} {
		status := merge(spec, nil, []*wire.CellStatus{{Planner: 1, Healthy: healthy.Coverage()}, nil})
		if status.Shards.Unavailable != want || status.Cells[1].Silent() != (want > 0) {
			t.Errorf("with %v healthy, the status has %+v and %+v", healthy, status.Shards, status.Cells[1])
		}
	}
}
