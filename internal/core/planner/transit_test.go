package planner

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// totalDuringAHandover has the leaders of all shards cross to another cell, whose planner has yet to tell the first.
// It returns how many shards an asker counts, who takes once each shard that both cells list as in transit.
func totalDuringAHandover(shards uint32) (total int) {
	listed := map[cluster.ShardID]bool{}
	cells := newThreeCellsOf(shards)
	for i, r := range cells[:2] {
		report := &wire.Report{Seq: 1, Full: true}
		for id := range cluster.ShardID(shards) {
			shard := r.leads(1, uint64(1+i), uint64(1+i)).Shards[0]
			shard.Shard = id
			report.Shards = append(report.Shards, shard)
		}
		r.Observe(r.self, report)
		status := r.Status()
		total += status.Shards.Total
		for _, moving := range status.InTransit {
			if listed[moving.Shard] {
				total--
			}
			listed[moving.Shard] = true
		}
	}
	return total
}

func TestOpenBugTheStatusCountsShardsTwiceInALargeHandover(t *testing.T) {
	const few, many = 1000, 2000
	if total := totalDuringAHandover(few); total != few {
		t.Fatalf("%d shards count as %d", few, total)
	}
	if total := totalDuringAHandover(many); total != many {
		t.Skipf("expected to fail (journal/counting-a-shard-once.md): %d shards count as %d", many, total)
	}
	t.Error("the bug no longer shows: make this an ordinary test")
}
