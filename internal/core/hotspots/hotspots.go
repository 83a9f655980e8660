// Package hotspots finds the hottest and the largest keys, for the status. Leaders gather
// them, they ride on the reports that nodes send anyway, and the planner's node keeps them.
// They only keep a shard from a useless split, so a lost report or a new planner only leaves a gap.
package hotspots

import (
	"cmp"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	// Listed is the length of each list in the status.
	Listed = 10
	// nameBytes is how much of a key's name is kept.
	nameBytes = 200
)

func keyOf(shard cluster.ShardID, db uint8, name []byte) wire.Key {
	return wire.Key{Shard: shard, DB: db, Name: codec.Opaque(name[:min(len(name), nameBytes)]), Cut: len(name) > nameBytes}
}

// Greatest sorts keys by their figures and returns the first n.
func Greatest(keys []wire.KeyFigure, n int) []wire.KeyFigure {
	slices.SortFunc(keys, func(a, b wire.KeyFigure) int {
		return cmp.Or(cmp.Compare(b.Figure, a.Figure), cmp.Compare(a.Name, b.Name), cmp.Compare(a.DB, b.DB), cmp.Compare(a.Shard, b.Shard))
	})
	return keys[:min(n, len(keys))]
}

// Busiest sorts shards by their load and returns the first Listed.
func Busiest(shards []wire.ShardLoad) []wire.ShardLoad {
	slices.SortFunc(shards, func(a, b wire.ShardLoad) int {
		return cmp.Or(cmp.Compare(b.Load, a.Load), cmp.Compare(a.Shard, b.Shard))
	})
	return shards[:min(Listed, len(shards))]
}

// list returns a map's keys in no order.
func list(figures map[wire.Key]int64) (keys []wire.KeyFigure) {
	for key, figure := range figures {
		keys = append(keys, wire.KeyFigure{Key: key, Figure: figure})
	}
	return keys
}
