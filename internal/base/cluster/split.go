package cluster

import (
	"iter"
	"math"
	"math/bits"
)

// The shards that a cluster is founded with are its roots. A split halves a shard's hashes. The lower half keeps the
// id, and the upper half is a child, whose id follows from its parent's. So nothing hands out ids, and an id with a
// depth says all: which hashes the shard owns, and which children it has had.

// Depth counts how often a root's hashes were halved to give a shard's. A split raises it by one for both halves. It never falls.
type Depth uint8

// Root returns the founding shard that a shard descends from.
func (s Spec) Root(shard ShardID) ShardID { return shard % ShardID(s.Shards) }

// RootAt returns the founding shard whose hashes included one.
func (s Spec) RootAt(hash uint64) ShardID {
	root, _ := bits.Mul64(hash, uint64(s.Shards))
	return ShardID(root)
}

// turns has a bit for each split on the way from a shard's root, the first lowest. It is set for the upper half.
func (s Spec) turns(shard ShardID) uint32 { return uint32(shard) / s.Shards }

// BornAt returns the depth at which a shard begins. That of a root is zero.
func (s Spec) BornAt(shard ShardID) Depth { return Depth(bits.Len32(s.turns(shard))) }

// Parent returns the shard that a child was split from.
func (s Spec) Parent(child ShardID) ShardID { return child - ShardID(s.Shards)<<(s.BornAt(child)-1) }

// CanSplit reports whether a shard at some depth would have a child below MaxShards.
func (s Spec) CanSplit(shard ShardID, depth Depth) bool {
	return depth < 32 && uint64(shard)+uint64(s.Shards)<<depth < MaxShards
}

// Valid reports whether a shard can be at a depth.
func (s Spec) Valid(shard ShardID, depth Depth) bool {
	born := s.BornAt(shard)
	return shard < MaxShards && (depth == born || (depth > born && s.CanSplit(shard, depth-1)))
}

// Child returns the shard that takes the upper half when a shard at some depth splits.
func (s Spec) Child(shard ShardID, depth Depth) ShardID { return shard + ShardID(s.Shards)<<depth }

// Children yields those that a shard has on its way from one depth to another, the eldest first.
func (s Spec) Children(shard ShardID, from, to Depth) iter.Seq[ShardID] {
	return func(yield func(ShardID) bool) {
		for depth := max(from, s.BornAt(shard)); depth < to; depth++ {
			if !yield(s.Child(shard, depth)) {
				return
			}
		}
	}
}

// Hashes returns those that a shard owns at a depth, which must be Valid. Stored data depends on it.
func (s Spec) Hashes(shard ShardID, depth Depth) HashRange {
	root := uint32(s.Root(shard))
	r := HashRange{s.firstHash(root), math.MaxUint64}
	if root+1 < s.Shards {
		r.Last = s.firstHash(root+1) - 1
	}
	for i := range depth {
		lower, upper := r.Halves()
		if r = lower; s.turns(shard)>>i&1 != 0 {
			r = upper
		}
	}
	return r
}

func (s Spec) firstHash(root uint32) uint64 {
	first, rest := bits.Div64(uint64(root), 0, uint64(s.Shards))
	return first + min(rest, 1)
}

// Halves returns what a split makes of a range.
func (r HashRange) Halves() (lower, upper HashRange) {
	middle := r.First + (r.Last-r.First)/2
	return HashRange{r.First, middle}, HashRange{middle + 1, r.Last}
}

// Has reports whether a hash is in the range.
func (r HashRange) Has(hash uint64) bool { return r.First <= hash && hash <= r.Last }

// Overlaps reports whether two ranges share a hash.
func (r HashRange) Overlaps(other HashRange) bool {
	return r.First <= other.Last && other.First <= r.Last
}
