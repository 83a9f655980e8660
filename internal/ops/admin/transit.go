package admin

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// withoutHandedOver returns the answers without the shards that another cell has in a later term. An answer may be nil.
func withoutHandedOver(answers []*wire.CellStatus) []*wire.CellStatus {
	latest := map[cluster.ShardID]uint64{}
	for _, answer := range answers {
		if answer == nil {
			continue
		}
		for _, shard := range answer.InTransit {
			latest[shard.Shard] = max(latest[shard.Shard], shard.Term)
		}
	}
	cells := slices.Clone(answers)
	for i, answer := range answers {
		if answer == nil {
			continue
		}
		cell := *answer
		for _, shard := range answer.InTransit {
			if shard.Term < latest[shard.Shard] {
				cell.Shards = cell.Shards.Minus(shard.Counts)
				cell.Troubles = slices.DeleteFunc(slices.Clone(cell.Troubles), func(t wire.Trouble) bool { return t.Shard == shard.Shard })
			}
		}
		cells[i] = &cell
	}
	return cells
}
