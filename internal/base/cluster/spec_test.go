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

func TestClockTellsLateFramesFromAJump(t *testing.T) {
	at := func(d time.Duration) Now { return Now{Mono: d, Wall: Millis(1e6).Add(d)} }
	const start = time.Second
	for name, test := range map[string]struct {
		peers             NodeID
		after, jump, late time.Duration
		believed          bool
	}{
		"late frames":            {peers: 6, after: time.Minute, late: 2 * time.Second, believed: true},
		"a jump":                 {peers: 6, after: time.Minute, jump: 2 * time.Second},
		"a jump and late frames": {peers: 6, after: time.Minute, jump: time.Second, late: time.Second},
		"drift":                  {peers: 6, after: time.Hour, late: 2 * time.Second},
		"peers far behind":       {peers: 6, after: time.Minute, late: time.Minute},
		"too few peers":          {peers: 2, after: time.Minute, late: 2 * time.Second},
	} {
		var c Clock
		hear := func(now Now, wall Millis) Millis {
			for peer := range test.peers {
				c.Observe(now, peer+1, wall)
			}
			return c.Start(now, c.Time(now))
		}
		hear(at(start), at(start).Wall)
		now := at(start + test.after)
		reading := now.Wall.Add(-test.late)
		now.Wall = now.Wall.Add(test.jump)
		want := reading
		if test.believed {
			want = now.Wall
		}
		if got := hear(now, reading); got != want {
			t.Errorf("%s: a lifetime starts at %d, not %d", name, got, want)
		}
		// From here, late frames look just like a clock that is being slewed ahead.
		if got := c.Time(now); got != reading {
			t.Errorf("%s: the agreed time is %d, not the peers' %d", name, got, reading)
		}
	}
}
