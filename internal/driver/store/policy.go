package store

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/driver/table"
)

// This file decides which tables to merge, and how urgently. It does no I/O.

const (
	// Tables are merged once together they are compactDepth times their largest. So
	// a row is rewritten once for each sixfold growth, and a shard has about ten tables.
	compactDepth = 6
	// A table counts for at least leastTableBytes, since a read pays for each whatever its size.
	leastTableBytes = 64 << 10

	// A shard is merged whole once its garbage passes a share of its rows: the most
	// while space is plentiful, falling to the least as it runs out.
	mostGarbage  = 1. / 4
	leastGarbage = 1. / 64
	// Garbage below leastGarbageBytes, in a shard or a file, is not worth a merge.
	leastGarbageBytes = 16 << 10
	// Garbage below idleGarbageBytes in all is no reason to hurry, while space is plentiful.
	idleGarbageBytes = 64 << 20
	// A shard is also merged whole once scans have passed its deletions for skippedTimes its
	// size, or that of a small merge. They have then wasted about what the merge costs.
	skippedTimes = 4
	// A file that lost a table within settleTime is probably about to lose the others.
	settleTime = 3 * time.Second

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
}

// whole reports whether the merge takes in the oldest table, and so may forget deletions.
func (m *merge) whole() bool { return m.tables[len(m.tables)-1] == m.of.tables[len(m.of.tables)-1] }

// size is about the most that the merge can write.
func (m *merge) size() int64 {
	if len(m.tables) < len(m.of.tables) {
		return m.tables.Size()
	}
	// Garbage counts whole keys, so it may take less room in the tables than that.
	return min(max(m.tables.Size()-m.of.garbage(), m.of.rowBytes), m.tables.Size())
}

func (v *version) garbage() int64 {
	if len(v.tables) < 2 {
		return 0 // no row hides another
	}
	return max(v.tables.RowBytes()-v.rowBytes, 0)
}

// survey is the merges that are due, the most overdue first, for the worker of
// small ones and that of large ones.
type survey struct {
	merges [2][]merge
	// depth is the greatest of any shard, as deepest returns it.
	depth   float64
	garbage int64
}

// surveyor judges shards by the state of the whole store.
type surveyor struct {
	// busy has the tables that are being merged.
	busy map[*table.Table]bool
	free int64
	now  time.Time
	// allowed is the share of garbage, and urgency that of removing what is beyond it.
	allowed, urgency float64
}

func (s surveyor) survey(versions []*version) (found survey) {
	var rows, garbage float64
	for _, v := range versions {
		rows, garbage = rows+float64(v.rowBytes), garbage+float64(v.garbage())
	}
	found.garbage = int64(garbage)
	// Garbage may take half of the space that is otherwise spare.
	spare := max(float64(s.free-tightBelow)+garbage, 0) / 2
	s.allowed = min(max(spare/(rows+1), leastGarbage), mostGarbage)
	s.urgency = max(2*(garbage/(s.allowed*rows+min(spare, idleGarbageBytes)+ownFileBytes)-1), 0)

	add := func(m merge) bool {
		if m.tables == nil || m.size() > s.free {
			return false
		}
		large := 0
		if m.tables.Size() > smallMergeBytes {
			large = 1
		}
		found.merges[large] = append(found.merges[large], m)
		return true
	}
	for _, v := range versions {
		tiers, depth := s.deepest(v, math.MaxInt64)
		found.depth = max(found.depth, depth)
		whole := s.forGarbage(v)
		whole.overdue, whole.urgency = max(whole.overdue, tiers.overdue), max(whole.urgency, tiers.urgency)
		if !add(whole) && !add(tiers) {
			add(s.forSparseFiles(v))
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
					m = merge{v, v.tables[first : first+i+1], depth / compactDepth, depth - compactDepth}
				}
			}
		}
	}
	return m, depth
}

func (s surveyor) forGarbage(v *version) merge {
	overdue := float64(v.garbage()) / max(s.allowed*float64(v.rowBytes), leastGarbageBytes)
	overdue = max(overdue, float64(v.skipped.Load())/float64(skippedTimes*max(v.tables.RowBytes(), smallMergeBytes)))
	if overdue < 1 || slices.ContainsFunc(v.tables, func(t *table.Table) bool { return s.busy[t] }) {
		return merge{}
	}
	return merge{v, v.tables, overdue, s.urgency}
}

// forSparseFiles moves tables out of shared files that are largely unused, so that those can go.
func (s surveyor) forSparseFiles(v *version) merge {
	inSparse := func(t *table.Table) bool {
		f := fileOf(t)
		return float64(f.size-f.used) > max(2*s.allowed*float64(f.size), leastGarbageBytes) &&
			(s.now.Sub(f.shrunk) >= settleTime || s.allowed == leastGarbage) && !s.busy[t]
	}
	first := slices.IndexFunc(v.tables, inSparse)
	if first < 0 {
		return merge{}
	}
	end := first + 1
	for end < len(v.tables) && inSparse(v.tables[end]) {
		end++
	}
	return merge{v, v.tables[first:end], 1, s.urgency}
}
