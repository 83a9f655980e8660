package cluster

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAnAddedCellTakesAnEqualShareAndNothingElseMoves(t *testing.T) {
	rnd := rand.New(rand.NewPCG(1, 2))
	for _, spec := range []Spec{{Shards: 1, Cells: 1}, {Shards: 256, Cells: 1}, {Shards: 3, Cells: 3}, {Shards: 1001, Cells: 4}} {
		for id := range ShardID(4 * spec.Shards) {
			if got, want := spec.HomeOf(id, int(spec.Cells)), CellID(uint32(spec.Root(id))%uint32(spec.Cells)); got != want {
				t.Fatalf("%+v: shard %d belongs in cell %d, and its root in %d", spec, id, got, want)
			}
		}
		for homes := int(spec.Cells) + 1; homes <= 24; homes++ {
			shares := make([]int, homes)
			for range 2000 * homes {
				hash := rnd.Uint64()
				was, is := spec.Home(hash, homes-1), spec.Home(hash, homes)
				if shares[is]++; is != was && int(is) != homes-1 {
					t.Fatalf("%+v: cell %d moves a hash from %d to %d", spec, homes-1, was, is)
				}
			}
			if slices.Min(shares) < 1750 || slices.Max(shares) > 2250 {
				t.Errorf("%+v: the shares are %v", spec, shares)
			}
		}
	}
}

func TestALaterRowKeepsGrowthAndOpening(t *testing.T) {
	told := CellSummary{Stamp: 5, Growth: DefaultGrowth, GrowthSet: 5, Open: true}
	merged := CellSummary{Stamp: 9}.Merge(told)
	if g, _ := (Atlas{{GrowthSet: 1}, merged}).Growth(); g != DefaultGrowth || !merged.Open || merged.Stamp <= 9 {
		t.Errorf("%+v", merged)
	}
}
