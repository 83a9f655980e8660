package cluster

import (
	"math"
	"math/bits"
	"slices"
	"testing"
)

// Every release has stored keys by this arithmetic.
func TestAFoundingMapPlacesHashesAsStoredDataHas(t *testing.T) {
	for _, shards := range []uint32{1, 2, 3, 256, 4001} {
		m := Spec{Shards: shards, Cells: 3}.Map()
		if _, err := NewMap(slices.Clone(m.Ranges())); err != nil || m.Len() != int(shards) {
			t.Fatalf("%d shards: it has %d, %v", shards, m.Len(), err)
		}
		for _, r := range m.Ranges() {
			for _, hash := range []uint64{r.First, r.Last} {
				want, _ := bits.Mul64(hash, uint64(shards))
				shard, row := m.ShardOf(hash), AppendRowPrefix(nil, hash)
				if shard != ShardID(want) || r.Shard != shard || m.CellOf(shard) != CellID(shard%3) {
					t.Fatalf("%d shards: hash %x is in shard %d of cell %d, want %d", shards, hash, shard, m.CellOf(shard), want)
				}
				if !m.Span(shard).Contains(row) || (shard > 0 && m.Span(shard-1).Contains(row)) || (m.Has(shard+1) && m.Span(shard+1).Contains(row)) {
					t.Fatalf("%d shards: hash %x is not in the span of shard %d alone", shards, hash, shard)
				}
			}
		}
	}
}

func TestAMapGoesByItsRangesAndNotByIDs(t *testing.T) {
	m, err := NewMap([]Range{{HashRange{100, math.MaxUint64}, 1, 0, 0}, {HashRange{0, 9}, 0, 1, 1}, {HashRange{10, 99}, 6, 1, 1}})
	if err != nil {
		t.Fatal(err)
	}
	for hash, want := range map[uint64]ShardID{0: 0, 9: 0, 10: 6, 99: 6, 100: 1, 1 << 63: 1, math.MaxUint64: 1} {
		if got := m.ShardOf(hash); got != want {
			t.Errorf("hash %d is in shard %d, want %d", hash, got, want)
		}
	}
	if m.Has(2) || m.Has(7) || m.IDs() != 7 || m.CellOf(6) != 1 || !slices.Equal(m.ShardsIn(1), []ShardID{0, 6}) || (Map{}).Has(0) {
		t.Errorf("%+v has the wrong shards", m)
	}
}

func TestEachHashNeedsExactlyOneOwner(t *testing.T) {
	const end = math.MaxUint64
	of := func(shard ShardID, first, last uint64) Range {
		return Range{HashRange: HashRange{first, last}, Shard: shard}
	}
	for name, ranges := range map[string][]Range{
		"none": nil, "no start": {of(0, 1, end)}, "no end": {of(0, 0, 5)},
		"a gap": {of(0, 0, 5), of(1, 7, end)}, "an overlap": {of(0, 0, 5), of(1, 5, end)}, "all twice": {of(0, 0, end), of(1, 0, end)},
		"a shard twice": {of(0, 0, 5), of(0, 6, end)}, "an id too high": {of(MaxShards, 0, end)},
	} {
		if _, err := NewMap(ranges); err == nil {
			t.Errorf("a map with %s passed", name)
		}
	}
}

func BenchmarkShardOf(b *testing.B) {
	for name, shards := range map[string]uint32{"256": 256, "200000": 200_000} {
		m, hash := Spec{Shards: shards, Cells: 1}.Map(), uint64(1)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				hash = hash*6364136223846793005 + 1442695040888963407 + uint64(m.ShardOf(hash))
			}
		})
	}
}
