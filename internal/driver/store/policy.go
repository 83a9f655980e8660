package store

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/driver/table"
)

// This file decides which tables to merge, and how urgently. It does no I/O. Its sizes are of space, so after compression.

const (
	// Tables are merged once together they are compactDepth times their largest. So
	// a row is rewritten once for each sixfold growth, and a shard has about ten tables.
	compactDepth = 6
	// A table counts for at least leastTableBytes, since a read pays for each whatever its size.
	leastTableBytes = 64 << 10

	// A shard is merged whole once its garbage passes a share of its rows: the most
	// while space is plentiful, falling to the least as it runs out.
	mostGarbage  = 1. / 4
	leastGarbage = 1. / (2 * disk.RowsPerGarbage)
	// Garbage below leastGarbageBytes, in a shard or a file, is not worth a merge.
	leastGarbageBytes = 16 << 10
	// Garbage below idleGarbageBytes in all is no reason to hurry, while space is plentiful.
	idleGarbageBytes = 64 << 20
	// A shard is also merged whole once scans have passed its deletions for skippedTimes its
	// size, or that of a small merge. They have then wasted about what the merge costs.
	skippedTimes = 4
	// A file that lost a table within settleTime is probably about to lose the others.
	settleTime = 3 * time.Second
	// Merges that free space hurry as the room beyond the largest shard falls from tightBelow
	// to urgentBelow. There they reach fullUrgency, at which they have no pace.
	urgentBelow = 128 << 20
	fullUrgency = 5
	// Shared files are emptied first once their unused parts pass this share of that room.
	mostUnused = 1. / 4

	// A lookup reads a block of each table whose filter is not in memory. A shard keeps at most mostUnfiltered of those.
	mostUnfiltered = 2

	// smallMergeBytes divides merges between two workers, so that the many small ones
	// which keep reads short never wait behind a large one.
	smallMergeBytes = 4 << 20
)

// merge replaces some adjacent tables of a shard by one.
type merge struct {
	of     *version
	tables table.Stack
	// overdue is how many times over its threshold the reason for it is.
	overdue float64
	// urgency is how many times to double the gentle rate for it.
	urgency float64
	// clears means that it is for the sake of a shared file, whose space is wanted now.
	clears bool
}

// whole reports whether the merge takes in the oldest table, and so may forget deletions.
func (m *merge) whole() bool { return m.tables[len(m.tables)-1] == m.of.tables[len(m.of.tables)-1] }

// size is about what the merge writes.
func (m *merge) size() int64 {
	if len(m.tables) < len(m.of.tables) {
		return m.tables.Size()
	}
	// Garbage counts whole keys, so it may take less room in the tables than that.
	return min(max(m.tables.Size()-m.of.garbage(), m.of.measure().live), m.tables.Size())
}

// frees sums the files that go with the merge's tables.
func (m *merge) frees() (size int64) {
	taken := map[*file]int64{}
	for _, t := range m.tables {
		f := fileOf(t)
		if taken[f] += t.Size(); taken[f] == f.used {
			size += f.size
		}
	}
	return size
}

// measures is what every survey needs of a version's tables. Most versions outlast many surveys, so it is worked out once.
type measures struct {
	// of is the version itself. A copy has other tables.
	of *version
	// rowBytes is as Stack.RowBytes. All is the space that those rows take. Live is that of the ones which a reader
	// would find, and dead that of the others, each as if its rows were in the worst compressed tables.
	rowBytes, all, live, dead int64
	// depth is as if no table were busy, or zero if there are too few for a merge.
	depth float64
	// files has that of each table, and large the tables that have FilterBytes.
	files      []*file
	large      []*table.Table
	indexBytes int64
}

// measure needs the catalog's lock.
func (v *version) measure() *measures {
	if v.measures.of != v {
		m := measures{of: v, rowBytes: v.tables.RowBytes(), indexBytes: v.tables.IndexBytes(), files: make([]*file, len(v.tables))}
		m.all, m.live = packedBytes(v.tables, m.rowBytes), packedBytes(v.tables, v.rowBytes)
		m.dead = packedBytes(v.tables, max(m.rowBytes-v.rowBytes, 0))
		if len(v.tables) >= compactDepth {
			_, m.depth = surveyor{}.deepest(v, math.MaxInt64)
		}
		for i, t := range v.tables {
			m.files[i] = fileOf(t)
			if t.FilterBytes > 0 {
				m.large = append(m.large, t)
			}
		}
		v.measures = m
	}
	return &v.measures
}

// mayHaveGarbage reports whether any row can be hidden by another, or belong to another shard.
func (v *version) mayHaveGarbage() bool { return len(v.tables) > 1 || v.clipped }

// garbage is the space that a whole merge can be expected to free.
func (v *version) garbage() int64 {
	if !v.mayHaveGarbage() {
		return 0
	}
	return max(v.measure().all-v.measure().live, 0)
}

// survey is the merges that are due, the most overdue first, for the worker of
// small ones and that of large ones.
type survey struct {
	merges [2][]merge
	// depth is the greatest of any shard that is due to be merged, as deepest returns it.
	depth         float64
	rows, garbage int64
}

// surveyor judges shards by the state of the whole store.
type surveyor struct {
	// busy has the tables that are being merged.
	busy map[*table.Table]bool
	// free is as Disk.Free, and merging the part of it that is taken for now.
	free, merging int64
	// full is as given to SetFull.
	full bool
	now  time.Time
	// allowed is the share of garbage, and urgency that of removing what is beyond it.
	allowed, urgency float64
}

func (s surveyor) survey(versions []*version) (found survey) {
	var rows, largest, garbage float64
	for _, v := range versions {
		live := float64(v.measure().live)
		rows, largest = rows+live, max(largest, live)
		if !v.clipped { // or most is its other half's rows
			garbage += float64(v.garbage())
		}
	}
	room, unused := float64(s.free)-largest, unusedBytes(versions)
	found.rows, found.garbage = int64(rows), int64(garbage)+unused
	// Garbage may take half of the space that is otherwise spare.
	spare := max(room-tightBelow-rows/disk.RowsPerGarbage+garbage, 0) / 2
	s.allowed = min(max(spare/(rows+1), leastGarbage), mostGarbage)
	// Merges have no pace once garbage, with the unused parts of files, is twice what is allowed.
	s.urgency = max(fullUrgency*((garbage+float64(unused))/(s.allowed*rows+min(spare, idleGarbageBytes)+ownFileBytes)-1), 0)
	s.urgency = max(s.urgency, fullUrgency*(tightBelow-room)/(tightBelow-urgentBelow))

	// A merge out of shared files takes space, and frees it only when all their other tables have left too.
	var clearing []merge
	if float64(unused) > mostUnused*room {
		clearing = s.forSparsestFiles(versions)
	}
	add := func(m merge) bool {
		if m.tables == nil || !s.fits(m.size()) || (len(clearing) > 0 && !m.clears && m.size() > m.frees()) {
			return false
		}
		large := 0
		if m.tables.Size() > smallMergeBytes {
			large = 1
		}
		found.merges[large] = append(found.merges[large], m)
		return true
	}
	for _, m := range clearing {
		add(m)
	}
	for _, v := range versions {
		var tiers merge
		if v.measure().depth >= compactDepth {
			var depth float64
			tiers, depth = s.deepest(v, math.MaxInt64)
			found.depth = max(found.depth, depth)
		}
		whole := s.forGarbage(v)
		whole.overdue, whole.urgency = max(whole.overdue, tiers.overdue), max(whole.urgency, tiers.urgency)
		due := add(whole) || add(tiers)
		// One small table can keep a whole file, so it does not wait for the shard's other merges.
		if !add(s.forSparseFiles(v)) && !due {
			add(s.forLookups(v))
		}
		if tiers.tables != nil && max(whole.tables.Size(), tiers.tables.Size()) > smallMergeBytes {
			small, _ := s.deepest(v, smallMergeBytes)
			add(small)
		}
	}
	for _, merges := range found.merges {
		slices.SortFunc(merges, func(a, b merge) int { return cmp.Compare(b.overdue, a.overdue) })
	}
	return found
}

func (s surveyor) fits(size int64) bool { return size <= s.free-s.merging }

// deepest finds the adjacent tables, within some bytes, that are most times their
// largest. That is their depth. The merge has no tables unless it is due.
func (s surveyor) deepest(v *version, limit int64) (m merge, depth float64) {
	for first := range v.tables {
		var size, sum, largest int64
		for i, t := range v.tables[first:] {
			if size += t.Size(); s.busy[t] || size > limit {
				break
			}
			weight := max(t.Size(), leastTableBytes)
			sum, largest = sum+weight, max(largest, weight)
			if d := float64(sum) / float64(largest); d > depth {
				if depth = d; depth >= compactDepth {
					m = merge{of: v, tables: v.tables[first : first+i+1], overdue: depth / compactDepth, urgency: depth - compactDepth}
				}
			}
		}
	}
	return m, depth
}

// garbageOverdue returns how many times over its limit a shard's garbage may be.
func (s surveyor) garbageOverdue(v *version) float64 {
	if !v.mayHaveGarbage() {
		return 0
	}
	m := v.measure()
	deadRowBytes := float64(m.rowBytes - v.rowBytes)
	dead, allowed := float64(m.dead), s.allowed
	if s.full {
		// Even within one table, the rows that were removed may be those that did not compress.
		dead, allowed = min(deadRowBytes, float64(m.all)), leastGarbage
	}
	overdue := dead / max(allowed*float64(m.live), leastGarbageBytes)
	// Rows that take next to no space must still be read past.
	overdue = max(overdue, deadRowBytes/max(mostGarbage*float64(v.rowBytes), leastGarbageBytes))
	if v.clipped && m.rowBytes > smallMergeBytes {
		// Until it is merged, every copy of the shard must unpack its tables and pack them again.
		overdue = max(overdue, 1)
	}
	return overdue
}

func (s surveyor) forGarbage(v *version) merge {
	overdue := max(s.garbageOverdue(v), float64(v.skipped.Load())/float64(skippedTimes*max(v.measure().rowBytes, smallMergeBytes)))
	if overdue < 1 || slices.ContainsFunc(v.tables, func(t *table.Table) bool { return s.busy[t] }) {
		return merge{}
	}
	return merge{of: v, tables: v.tables, overdue: overdue, urgency: s.urgency}
}

// forLookups gently merges a shard's tables whose filters the cache has no room for. Each new one joins the one before. The oldest
// joins them once that has cost about as much as rewriting it, which makes the sum of both costs least.
func (s surveyor) forLookups(v *version) merge {
	if len(v.measure().large) <= mostUnfiltered {
		return merge{}
	}
	var unfiltered []int
	for i, t := range v.tables {
		if !t.Filtered() {
			unfiltered = append(unfiltered, i)
		}
	}
	if len(unfiltered) <= mostUnfiltered {
		return merge{}
	}
	newest, oldest := unfiltered[0], unfiltered[len(unfiltered)-1]
	tables := v.tables[newest:oldest]
	if upper := float64(tables.Size()); upper*upper > 2*float64(v.tables[newest].Size())*float64(v.tables[oldest].Size()) {
		tables = v.tables[newest:]
	}
	if slices.ContainsFunc(tables, func(t *table.Table) bool { return s.busy[t] }) {
		return merge{}
	}
	return merge{of: v, tables: tables}
}

// forSparseFiles moves tables out of shared files that are largely unused, so that those can go.
func (s surveyor) forSparseFiles(v *version) merge {
	isSparse := func(f *file) bool {
		return f.suspect || (f.sparse(2*s.allowed) && (s.now.Sub(f.shrunk) >= settleTime || s.allowed == leastGarbage))
	}
	if !slices.ContainsFunc(v.measure().files, isSparse) {
		return merge{}
	}
	m := merge{of: v, tables: s.firstRun(v, func(t *table.Table) bool { return isSparse(fileOf(t)) }), overdue: 1, urgency: s.urgency}
	for _, t := range m.tables {
		m.overdue = max(m.overdue, (1-2*s.allowed)/(1-fileOf(t).unusedShare()))
	}
	return m
}

// forSparsestFiles has each shard leave the file in which the largest share is unused. The
// sparsest go first, ahead of any other merge, so that one file is freed before the next is begun.
func (s surveyor) forSparsestFiles(versions []*version) (merges []merge) {
	for _, v := range versions {
		var sparsest *file
		for _, t := range v.tables {
			f := fileOf(t)
			if !s.busy[t] && f.sparse(leastGarbage) && s.fits(f.used) && (sparsest == nil || f.unusedShare() > sparsest.unusedShare()) {
				sparsest = f
			}
		}
		if sparsest != nil {
			tables := s.firstRun(v, func(t *table.Table) bool { return fileOf(t) == sparsest })
			merges = append(merges, merge{v, tables, math.MaxInt32 * (1 + sparsest.unusedShare()), s.urgency, true})
		}
	}
	return merges
}

// firstRun returns the newest adjacent tables that are of some kind and not busy, or nil.
func (s surveyor) firstRun(v *version, kind func(*table.Table) bool) table.Stack {
	wanted := func(t *table.Table) bool { return kind(t) && !s.busy[t] }
	first := slices.IndexFunc(v.tables, wanted)
	if first < 0 {
		return nil
	}
	end := first + 1
	for end < len(v.tables) && wanted(v.tables[end]) {
		end++
	}
	return v.tables[first:end]
}

func (f *file) unusedShare() float64 { return float64(f.size-f.used) / float64(f.size) }

func (f *file) sparse(share float64) bool {
	return f.size-f.used > leastGarbageBytes && f.unusedShare() > share
}

// unusedBytes sums the parts of files whose tables have left.
func unusedBytes(versions []*version) (unused int64) {
	counted := map[*file]bool{}
	for _, v := range versions {
		for _, f := range v.measure().files {
			if f.size > f.used && !counted[f] {
				unused, counted[f] = unused+f.size-f.used, true
			}
		}
	}
	return unused
}
