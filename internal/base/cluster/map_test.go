package cluster

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
)

// Every release has stored keys by this arithmetic.
func TestAFoundingMapPlacesHashesAsStoredDataHas(t *testing.T) {
	for _, shards := range []uint32{1, 2, 3, 256, 4001} {
		m := Spec{Shards: shards, Cells: 3}.FoundingMap()
		if checkTiling(t, m); m.Len() != int(shards) {
			t.Fatalf("%d shards: it has %d", shards, m.Len())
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

func checkTiling(t *testing.T, m Map) {
	t.Helper()
	next, ranges := uint64(0), m.Ranges()
	for _, r := range ranges {
		if r.First != next || *m.Range(r.Shard) != r || *m.At(r.First) != r || *m.At(r.Last) != r || int(r.Shard) >= m.IDs() {
			t.Fatalf("%+v should begin at %x, and be found by its id and its hashes", r, next)
		}
		next = r.Last + 1
	}
	if next != 0 || len(ranges) != m.Len() {
		t.Fatalf("%d ranges of %d end at %x", len(ranges), m.Len(), next)
	}
}

// Stored data depends on these ids and ranges too.
func TestADepthNamesEverySplitOnTheWay(t *testing.T) {
	const eighth = 1 << 61
	founded := Spec{Shards: 2, Cells: 2}.FoundingMap()
	m := founded.With(3, 2).WithCell(7, 0)
	want := []Range{
		{HashRange{0, 4*eighth - 1}, 0, 0, 0}, {HashRange{4 * eighth, 6*eighth - 1}, 1, 1, 1},
		{HashRange{6 * eighth, 7*eighth - 1}, 3, 1, 2}, {HashRange{7 * eighth, math.MaxUint64}, 7, 0, 2},
	}
	if !slices.Equal(m.Ranges(), want) || !slices.Equal(m.ShardsIn(0), []ShardID{0, 7}) {
		t.Errorf("got %+v", m.Ranges())
	}
	if m.Has(2) || m.Has(5) || founded.Has(3) || founded.Len() != 2 || (Map{}).Has(0) {
		t.Error("a map has a shard too many")
	}
	if m.Serving(founded.Range(1).HashRange) != nil || m.Serving(want[2].HashRange).Shard != 3 || m.Serving(Point(math.MaxUint64)).Shard != 7 {
		t.Error("a range is served by the wrong shard")
	}
	for _, same := range []Map{m.With(3, 1), m.With(4, 1), m.With(0, 22), m.With(0, 255)} {
		if !slices.Equal(same.Ranges(), want) {
			t.Errorf("old or impossible news made it %+v", same.Ranges())
		}
	}
}

func TestNewsOfSplitsMakesTheSameMapInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, roots := range []uint32{1, 3, 200} {
		founded := Spec{Shards: roots, Cells: 1}.FoundingMap()
		m := founded
		for range 500 {
			r := m.At(random.Uint64())
			m = m.With(r.Shard, r.Depth+1)
		}
		news, heard := m.Ranges(), founded
		random.Shuffle(len(news), func(i, j int) { news[i], news[j] = news[j], news[i] })
		for _, r := range news {
			heard = heard.With(r.Shard, r.Depth)
			checkTiling(t, heard)
		}
		if m.Len() != int(roots)+500 || !slices.Equal(heard.Ranges(), m.Ranges()) {
			t.Errorf("%d roots: %d shards were heard as %d", roots, m.Len(), heard.Len())
		}
	}
}

func BenchmarkShardOf(b *testing.B) {
	split := Spec{Shards: 1024, Cells: 1}.FoundingMap()
	for shard := range ShardID(1024 << 8) {
		split = split.With(shard, 8)
	}
	for name, m := range map[string]Map{"256": Spec{Shards: 256}.FoundingMap(), "200000": Spec{Shards: 200_000}.FoundingMap(), "262144 of 1024": split} {
		hash := uint64(1)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				hash = hash*6364136223846793005 + 1442695040888963407 + uint64(m.ShardOf(hash))
			}
		})
	}
}
