package planner

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

func TestNoCellAwaitsAChildThatARecoveryHasUndone(t *testing.T) {
	cells := newThreeCells()
	for _, r := range cells {
		for child := range cluster.ShardID(16) {
			expect(r.Planner, child)
		}
	}
	cells.talk(12, [3]uint64{cluster.RecoveryLeap})
	for i, r := range cells[1:] {
		if total := r.Status().Shards.Total; total != 0 {
			t.Errorf("cell %d counts %d shards", i+1, total)
		}
	}
}
