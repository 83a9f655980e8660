package cluster

import (
	"math"
	"testing"
	"time"
)

func TestSpansCoverTheHashesOfTheirShards(t *testing.T) {
	for _, shards := range []uint32{1, 2, 3, 256, 4001} {
		s := Spec{Shards: shards, Cells: 1}
		hashes := []uint64{0, math.MaxUint64}
		for shard := range ShardID(shards) {
			hashes = append(hashes, s.FirstHash(shard), s.FirstHash(shard)-1)
		}
		for _, hash := range hashes {
			shard, row := s.ShardOf(hash), AppendRowPrefix(nil, hash)
			if !s.Span(shard).Contains(row) || s.Span(DirectoryShard).Contains(row) || (shard > 0 && s.Span(shard-1).Contains(row)) {
				t.Fatalf("%d shards: hash %x is not in the span of shard %d alone", shards, hash, shard)
			}
		}
	}
}

func TestTag(t *testing.T) {
	for key, want := range map[string]string{"cart": "cart", "{u1}cart": "u1", "a{b}{c}": "b", "a{}{c}": "a{}{c}", "a{b": "a{b", "a{{b}}": "{b"} {
		if got := string(Tag([]byte(key))); got != want {
			t.Errorf("Tag(%q) = %q, want %q", key, got, want)
		}
	}
}

func TestClockOutvotesOneJump(t *testing.T) {
	var c Clock
	now := Now{Mono: time.Second, Wall: 1000}
	c.Observe(now, 1, 1000)
	if got := c.Time(Now{Mono: 2 * time.Second, Wall: 9e9}); got != 2000 {
		t.Errorf("after its own clock jumped: %d", got)
	}
	c.Observe(now, 2, 9e9)
	if got := c.Time(now); got != 1000 {
		t.Errorf("after a peer's clock jumped: %d", got)
	}
}

func TestClockDoesNotTrailByTheDelayOfFrames(t *testing.T) {
	var c Clock
	now := Now{Mono: time.Second, Wall: 1000}
	c.Observe(now, 1, 993)
	c.Observe(now, 2, 995)
	if got := c.Time(now); got != 1000 {
		t.Errorf("got %d", got)
	}
}
