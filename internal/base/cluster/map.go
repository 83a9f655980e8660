package cluster

import (
	"errors"
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/spotkv/spotkv/internal/base/rows"
)

// HashRange is the hashes from First to Last, with both.
type HashRange struct{ First, Last uint64 }

// AllHashes is the whole space.
var AllHashes = HashRange{0, math.MaxUint64}

// ErrSplit means that work for one shard's whole range was not done, since that is no shard's range any more. A newer Map is at hand.
var ErrSplit = errors.New("the shard has split")

// Point returns a range of one hash, which no split can divide.
func Point(hash uint64) HashRange { return HashRange{hash, hash} }

// Serves reports whether a shard with this range takes work for some hashes: for one of its own, or for exactly all of them.
func (r HashRange) Serves(hashes HashRange) bool {
	return (hashes.First == hashes.Last && r.Has(hashes.First)) || r == hashes
}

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

// Map says which shard owns each hash, and which cell holds each shard, as far as its holder has heard. A Map never
// changes, so it may be shared. The zero value has no shards.
type Map struct {
	// pages have a tree for each root. Maps share all that they have in common.
	pages      []*[pageRoots]*branch
	spec       Spec
	count, ids uint32
	version    uint32
}

const pageRoots = 64

// branch is a shard, or what was one before it split into halves.
type branch struct {
	Range
	halves *[2]branch
}

// FoundingMap returns the shards that a cluster is founded with: equal ranges in the order of their ids, dealt over the cells
// in turn. Stored data depends on it. Shards split and move, so it is only where a map begins.
// It takes time and memory for each shard, so keep the result.
func (s Spec) FoundingMap() Map {
	m, roots := Map{spec: s, count: s.Shards, ids: s.Shards}, make([]branch, s.Shards)
	for range (s.Shards + pageRoots - 1) / pageRoots {
		m.pages = append(m.pages, new([pageRoots]*branch))
	}
	last := uint64(math.MaxUint64)
	for i := range slices.Backward(roots) {
		first := s.firstHash(uint32(i))
		roots[i].Range = Range{HashRange: HashRange{first, last}, Shard: ShardID(i), Cell: CellID(i % max(int(s.Cells), 1))}
		*m.tree(ShardID(i)), last = &roots[i], first-1
	}
	return m
}

func (m Map) tree(root ShardID) **branch { return &m.pages[root/pageRoots][root%pageRoots] }

// Root returns the founding shard that a shard descends from. The map must have shards.
func (m Map) Root(shard ShardID) ShardID { return m.spec.Root(shard) }

// Len counts the shards.
func (m Map) Len() int { return int(m.count) }

// Version tells apart the maps that one holder has had in turn, if their ranges differ.
func (m Map) Version() uint32 { return m.version }

// IDs is above every id, for tables that are indexed by it.
func (m Map) IDs() int { return int(m.ids) }

// At returns the range that holds a hash. The map must have shards.
func (m Map) At(hash uint64) *Range {
	root, _ := bits.Mul64(hash, uint64(m.spec.Shards))
	b := *m.tree(ShardID(root))
	for b.halves != nil {
		_, upper := bits.Sub64(b.halves[0].Last, hash, 0) // a branch would be mispredicted every other time
		b = &b.halves[upper&1]
	}
	return &b.Range
}

// ShardOf returns the shard that owns a hash. The map must have shards.
func (m Map) ShardOf(hash uint64) ShardID { return m.At(hash).Shard }

// Serving returns the shard that Serves some hashes, or nil.
func (m Map) Serving(hashes HashRange) *Range {
	if r := m.At(hashes.First); r.Serves(hashes) {
		return r
	}
	return nil
}

// Has reports whether there is such a shard.
func (m Map) Has(shard ShardID) bool { return m.spec.Shards != 0 && m.Range(shard).Shard == shard }

// Range returns that of a shard. For one that the map does not have yet, it is that of the shard which it will come from.
func (m Map) Range(shard ShardID) *Range {
	b := *m.tree(m.Root(shard))
	for turns := m.spec.turns(shard); b.halves != nil; turns >>= 1 {
		b = &b.halves[turns&1]
	}
	return &b.Range
}

// Start returns the first hash of a shard, which the map must have. The shard keeps that however often it splits.
func (m Map) Start(shard ShardID) HashRange { return Point(m.Range(shard).First) }

// CellOf returns the cell whose machines hold a shard. The map must have shards.
func (m Map) CellOf(shard ShardID) CellID { return m.Range(shard).Cell }

// Span returns the keys of the rows of a shard, which the map must have.
func (m Map) Span(shard ShardID) rows.Span { return m.Range(shard).Span() }

// Over yields the shards that own any of some hashes, in the order of those.
func (m Map) Over(hashes HashRange) iter.Seq[Range] {
	return func(yield func(Range) bool) {
		if m.spec.Shards == 0 {
			return
		}
		for r := m.At(hashes.First); yield(*r) && r.Last < hashes.Last; {
			r = m.At(r.Last + 1)
		}
	}
}

// Ranges lists the shards in the order of their hashes. It goes through the whole map.
func (m Map) Ranges() []Range { return slices.AppendSeq(make([]Range, 0, m.count), m.Over(AllHashes)) }

// ShardsIn lists a cell's shards in the order of their ids. It goes through the whole map.
func (m Map) ShardsIn(cell CellID) (shards []ShardID) {
	for r := range m.Over(AllHashes) {
		if r.Cell == cell {
			shards = append(shards, r.Shard)
		}
	}
	slices.Sort(shards)
	return shards
}

// With returns the map once a shard has reached a depth, with every split that this implies. Halves stay in the cell of the whole.
// It returns the same map if that knows as much already, or if the depth is not Valid. The map must have shards.
func (m Map) With(shard ShardID, depth Depth) Map {
	if !m.spec.Valid(shard, depth) || m.Range(shard).Depth >= depth {
		return m
	}
	m.version++
	for b := m.unshare(shard, depth); b.Depth < depth; b = &b.halves[m.spec.turns(shard)>>b.Depth&1] {
		lower, upper := b.Halves()
		child := m.spec.Child(b.Shard, b.Depth)
		b.halves = &[2]branch{{Range: Range{lower, b.Shard, b.Cell, b.Depth + 1}}, {Range: Range{upper, child, b.Cell, b.Depth + 1}}}
		m.count, m.ids = m.count+1, max(m.ids, uint32(child)+1)
	}
	return m
}

// Undone returns the map without a shard's splits from a depth on, and so without the shards that came of them. The map must have the shard, and the depth be Valid.
func (m Map) Undone(shard ShardID, depth Depth) Map {
	for range m.Over(m.spec.Hashes(shard, depth)) {
		m.count--
	}
	m.unshare(shard, depth).halves = nil
	m.count, m.version = m.count+1, m.version+1
	return m
}

// WithCell returns the map once a shard, which it must have, is in a cell.
func (m Map) WithCell(shard ShardID, cell CellID) Map {
	if m.CellOf(shard) != cell {
		m.unshare(shard, math.MaxUint8).Cell = cell
	}
	return m
}

// unshare gives the map its own copy of the way to a shard's Range, down to some depth at most, and returns the end of that.
func (m *Map) unshare(shard ShardID, depth Depth) *branch {
	root := m.Root(shard)
	b := new(**m.tree(root))
	m.pages = slices.Clone(m.pages)
	m.pages[root/pageRoots] = new(*m.pages[root/pageRoots])
	*m.tree(root) = b
	for turns := m.spec.turns(shard); b.halves != nil && b.Depth < depth; turns >>= 1 {
		b.halves = new(*b.halves)
		b = &b.halves[turns&1]
	}
	return b
}

// Cover does something for each shard that owns any of some hashes, in turn, by the latest map. In place of one for which that
// returns ErrSplit it takes the parts. So those for which it succeeds tile the hashes.
func Cover(latest func() Map, hashes HashRange, do func(Range) error) error {
	for from := hashes.First; ; {
		r := latest().At(from)
		switch err := do(*r); {
		case errors.Is(err, ErrSplit):
		case err != nil || r.Last >= hashes.Last:
			return err
		default:
			from = r.Last + 1
		}
	}
}
