package backup_test

import (
	"testing"
	"testing/synctest"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

// missedBehind ships a segment with some gaps, and then more writes. It returns what a follower lacks of them after a minute.
func missedBehind(t *testing.T, gaps []feed.Gap) (differences []string) {
	o := newOrigin(t, 1)
	s := newSecond(o)
	o.base()
	o.run(1)
	o.ship(feed.Header{Gaps: gaps})
	o.run(2)
	synctest.Test(t, s.followFor)
	var shards []*commandtest.Shard
	for _, r := range s.Map().Ranges() {
		shards = append(shards, s.Shard(r.Shard))
	}
	got := contentsOf(t, shards...)
	return got.Differences(contentsOf(t, o.shard), 0)
}

// The gap is in one hash, which no key has. If the first region is then lost, so is every write since the gap.
func TestOpenBugAGapInOneShardStopsTheWholeFollower(t *testing.T) {
	missed := missedBehind(t, nil)
	if missed != nil {
		t.Fatalf("with no gap the second region differs: %.600q", missed)
	}
	missed = missedBehind(t, []feed.Gap{{Hashes: cluster.HashRange{First: 1, Last: 1}, Why: "a shard was recovered"}})
	if missed != nil {
		t.Skipf("expected to fail (journal/second-region.md): the second region lacks writes outside the gap: %.300q", missed)
	}
	t.Error("the bug no longer shows: make this an ordinary test")
}
