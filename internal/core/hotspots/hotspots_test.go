package hotspots

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestAHotKeyAmongManyCountsOnceARequest(t *testing.T) {
	var s Sampler
	for seq := range uint64(1_000_000) {
		name := fmt.Sprint("cold", seq)
		if seq%8 == 3 {
			name = "hot\xff" + strings.Repeat("x", 1000)
		}
		for range 2 { // every request is tried twice
			if Picks(7, seq) {
				s.Count(7, &wire.Request{Seq: seq, Shard: 4}, 2, []byte(name))
			}
		}
		if len(s.keys) > counters {
			t.Fatal("too many counters")
		}
	}
	if early, _ := s.Take(window - 1); early != nil {
		t.Error("it reported within the window")
	}
	var report wire.Report
	keys, _ := s.Take(window)
	if err := codec.Unmarshal(codec.Marshal(&wire.Report{HotKeys: keys}), &report); err != nil {
		t.Fatal(err)
	}
	var b Board
	b.Observe(window, 1, &report)
	hot, _ := b.Keys(2 * window)
	if len(hot) != 1 || hot[0].Figure < 22_500 || hot[0].Figure > 27_500 || !hot[0].Cut || hot[0].DB != 2 || hot[0].Shard != 4 || !strings.HasPrefix(string(hot[0].Name), "hot\xff") {
		t.Errorf("got %+v, want one key at 25,000 a second", hot)
	}
	keys, _ = s.Take(3 * window)
	if hot, _ := b.Keys(3 * window); len(hot)+len(keys) > 0 {
		t.Error("the key stayed hot")
	}
}

func TestLargestKeysFollowWrites(t *testing.T) {
	var s Sizes
	var b Board
	write := func(name string, before, after int64) {
		s.Note(1, []eval.Resize{{Key: []byte(name), Before: before << 20, After: after << 20}})
	}
	want := func(now time.Duration, first string) {
		t.Helper()
		b.Observe(now, 1, &wire.Report{Resized: s.Take()})
		got := ""
		if _, large := b.Keys(now); len(large) > 0 {
			got = fmt.Sprint(large[0].Name, " ", large[0].Figure>>20)
		}
		if got != first || len(b.large) > 2*largeKept {
			t.Errorf("the largest of %d is %q, want %q", len(b.large), got, first)
		}
	}
	crowd := func(round int) {
		for i := range 100 {
			write(fmt.Sprint(round, "-", i), 0, 1)
		}
	}
	write("a", 0, 9)
	write("b", 0, 5)
	for round := range 50 {
		crowd(round)
		want(0, "a 9")
	}
	write("a", 9, 0)
	crowd(0)
	want(0, "b 5")
	write("b", 5, 6)
	want(time.Minute, "b 6")
	want(time.Minute+largeFor+1, "")
}

func BenchmarkSampler(b *testing.B) {
	var s Sampler
	var q wire.Request
	for ; b.Loop(); q.Seq++ {
		if Picks(7, q.Seq) {
			s.Count(7, &q, 0, fmt.Append(nil, "cart:", q.Seq))
		}
	}
}

func TestATagOfManyKeysIsHot(t *testing.T) {
	var s Sampler
	for seq := range uint64(1000) {
		s.Count(1, &wire.Request{Seq: seq + 1}, 0, fmt.Append(nil, "{sale}", seq))
	}
	if keys, tags := s.Take(window); len(keys) > 0 || len(tags) != 1 || tags[0].Name != "sale" || tags[0].Figure != 1000<<sampleBits/5 {
		t.Errorf("keys %v and tags %v", keys, tags)
	}
}

func TestALargeKeyThatIsSeldomReadIsTheHeaviest(t *testing.T) {
	var w Weigher
	for n := range 500_000 {
		name, bytes := fmt.Sprint("cart", n), 1000
		if n%20_000 == 0 {
			name, bytes = "menu", 7_000_000
		}
		if samples := w.Add(bytes); samples > 0 {
			w.Count(3, 0, []byte(name), samples)
		}
	}
	var b Board
	b.Observe(window, 1, &wire.Report{HeavyKeys: w.Take(window)})
	if heavy := b.Heaviest(window); len(heavy) != 1 || heavy[0].Name != "menu" || heavy[0].Figure < 33e6 || heavy[0].Figure > 36e6 {
		t.Errorf("got %+v, want the menu at 35 MB a second", heavy)
	}
	if len(b.Heaviest(window+hotFor+1)) > 0 {
		t.Error("the key stayed heavy")
	}
}
