package cluster

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAnySeriesOfSplitsTilesTheHashes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, roots := range []uint32{1, 3, 1000, MaxShards / 4} {
		spec := Spec{Shards: roots, Cells: 1}
		ranges := spec.FoundingMap().Ranges()
		for range 500 {
			r := &ranges[max(len(ranges)-1-random.IntN(20), 0)]
			if !spec.CanSplit(r.Shard, r.Depth) {
				continue
			}
			child := spec.Child(r.Shard, r.Depth)
			r.Depth++
			r.HashRange = spec.Hashes(r.Shard, r.Depth)
			if spec.Parent(child) != r.Shard || spec.BornAt(child) != r.Depth || !spec.Valid(child, r.Depth) || !spec.Valid(r.Shard, r.Depth) ||
				spec.Valid(child, r.Depth-1) || !slices.Contains(slices.Collect(spec.Children(r.Shard, 0, r.Depth)), child) {
				t.Fatalf("with %d roots, shard %d at depth %d does not know its child %d", roots, r.Shard, r.Depth, child)
			}
			ranges = append(ranges, Range{HashRange: spec.Hashes(child, r.Depth), Shard: child, Depth: r.Depth})
		}
		m := spec.FoundingMap()
		for _, r := range ranges {
			m = m.With(r.Shard, r.Depth)
		}
		if checkTiling(t, m); m.Len() != len(ranges) || slices.ContainsFunc(ranges, func(r Range) bool { return *m.Range(r.Shard) != r }) {
			t.Errorf("with %d roots, the map has other ranges", roots)
		}
	}
}
