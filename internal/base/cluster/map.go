package cluster

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/spotkv/spotkv/internal/base/rows"
)

// HashRange is the hashes from First to Last, with both.
type HashRange struct{ First, Last uint64 }

// AllHashes is the whole space.
var AllHashes = HashRange{0, math.MaxUint64}

// Span returns the keys of the rows that lie at those hashes.
func (r HashRange) Span() rows.Span {
	span := rows.Span{Lo: AppendRowPrefix(nil, r.First), Hi: []byte{dataRows + 1}}
	if r.Last < math.MaxUint64 {
		span.Hi = AppendRowPrefix(nil, r.Last+1)
	}
	return span
}

// Range is one shard's place in a Map.
type Range struct {
	HashRange
	Shard ShardID
	Cell  CellID
	Depth Depth
}

// Map says which shard owns each hash, and which cell holds each shard. Nothing else does: a shard's id says nothing of
// its hashes, its neighbours or its cell. A Map never changes, so it may be shared. The zero value has no shards.
type Map struct {
	// ranges are in the order of their hashes.
	ranges []Range
	// places has, for each id, one more than its index in ranges, or zero.
	places []uint32
}

// NewMap takes over ranges, in any order. Each hash must be in exactly one, and no shard in two.
func NewMap(ranges []Range) (Map, error) {
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.First, b.First) })
	if len(ranges) == 0 || ranges[0].First != 0 || ranges[len(ranges)-1].Last != math.MaxUint64 {
		return Map{}, fmt.Errorf("%d ranges do not reach both ends of the hashes", len(ranges))
	}
	highest := slices.MaxFunc(ranges, func(a, b Range) int { return cmp.Compare(a.Shard, b.Shard) }).Shard
	if highest >= MaxShards {
		return Map{}, fmt.Errorf("shard %d is past the limit of %d", highest, MaxShards)
	}
	m := Map{ranges, make([]uint32, highest+1)}
	for i, r := range ranges {
		switch {
		case r.Last < r.First || (i > 0 && (r.First == 0 || ranges[i-1].Last != r.First-1)):
			return Map{}, fmt.Errorf("shard %d does not begin where another ends, or is empty", r.Shard)
		case m.Has(r.Shard):
			return Map{}, fmt.Errorf("shard %d has two ranges", r.Shard)
		}
		m.places[r.Shard] = uint32(i) + 1
	}
	return m, nil
}

// Map returns the shards that a cluster is founded with: equal ranges in the order of their ids, dealt over the cells
// in turn. Stored data depends on it. It takes time and memory for each shard, so keep the result.
func (s Spec) Map() Map {
	m := Map{make([]Range, s.Shards), make([]uint32, s.Shards)}
	last := uint64(math.MaxUint64)
	for i := range slices.Backward(m.ranges) {
		first := s.firstHash(uint32(i))
		m.ranges[i] = Range{HashRange: HashRange{first, last}, Shard: ShardID(i), Cell: CellID(i % max(int(s.Cells), 1))}
		m.places[i], last = uint32(i)+1, first-1
	}
	return m
}

// Len counts the shards.
func (m Map) Len() int { return len(m.ranges) }

// IDs is one more than the highest id, for tables that are indexed by it.
func (m Map) IDs() int { return len(m.places) }

// Ranges lists the shards in the order of their hashes. The caller must not change it.
func (m Map) Ranges() []Range { return m.ranges }

// At returns the range that holds a hash. The map must have shards.
func (m Map) At(hash uint64) *Range {
	even, _ := bits.Mul64(hash, uint64(len(m.ranges))) // where it is if all ranges are equal
	if r := &m.ranges[even]; r.First <= hash && hash <= r.Last {
		return r
	}
	return &m.ranges[sort.Search(len(m.ranges), func(i int) bool { return hash <= m.ranges[i].Last })]
}

// ShardOf returns the shard that owns a hash. The map must have shards.
func (m Map) ShardOf(hash uint64) ShardID { return m.At(hash).Shard }

// Has reports whether there is such a shard.
func (m Map) Has(shard ShardID) bool { return int(shard) < len(m.places) && m.places[shard] != 0 }

// Range returns that of a shard, which the map must have.
func (m Map) Range(shard ShardID) *Range { return &m.ranges[m.places[shard]-1] }

// CellOf returns the cell whose machines hold a shard, which the map must have.
func (m Map) CellOf(shard ShardID) CellID { return m.Range(shard).Cell }

// Span returns the keys of the rows of a shard, which the map must have.
func (m Map) Span(shard ShardID) rows.Span { return m.Range(shard).Span() }

// ShardsIn lists a cell's shards in the order of their ids. It goes through the whole map.
func (m Map) ShardsIn(cell CellID) (shards []ShardID) {
	for id, place := range m.places {
		if place != 0 && m.ranges[place-1].Cell == cell {
			shards = append(shards, ShardID(id))
		}
	}
	return shards
}
