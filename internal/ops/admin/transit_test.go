package admin

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestAShardThatTwoCellsCountIsCountedWhereItsLeaderIs(t *testing.T) {
	degraded := wire.ShardCounts{Total: 1, Degraded: 1, Anchored: 1, BySafeCopies: [6]int{4: 1}}
	healthy := wire.ShardCounts{Total: 1, Healthy: 1, Anchored: 1, BySafeCopies: [6]int{5: 1}}
	from := &wire.CellStatus{
		Planner: 1, Shards: wire.ShardCounts{Total: 2, Healthy: 1, Degraded: 1, Anchored: 2, BySafeCopies: [6]int{4: 1, 5: 1}},
		InTransit: []wire.InTransit{{Shard: 0, Term: 3, Counts: healthy}, {Shard: 1, Term: 7, Counts: degraded}},
		Troubles:  []wire.Trouble{{Shard: 1}},
	}
	to := &wire.CellStatus{Cell: 1, Planner: 2, Shards: healthy, InTransit: []wire.InTransit{{Shard: 1, Term: 8, Counts: healthy}}}
	status := merge(cluster.Spec{Cells: 1, Shards: 2}, nil, []*wire.CellStatus{from, to})
	want := wire.ShardCounts{Total: 2, Healthy: 2, Anchored: 2, BySafeCopies: [6]int{5: 2}}
	if status.Shards != want || status.Cells[0].Shards != healthy || len(status.Troubles) != 0 {
		t.Errorf("got %+v, with %+v in the first cell, and the troubles %v", status.Shards, status.Cells[0].Shards, status.Troubles)
	}
}
