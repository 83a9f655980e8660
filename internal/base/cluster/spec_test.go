package cluster

import (
	"math"
	"testing"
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
			if !s.Span(shard).Contains(row) || (shard > 0 && s.Span(shard-1).Contains(row)) {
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
