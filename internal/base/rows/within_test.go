package rows

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
)

func numberedKey(n int) []byte { return fmt.Appendf(nil, "%09d", n) }

func keysIn(l *Layer, span Span) (keys []string) {
	for c := range l.All {
		if span.Contains(c.Key) {
			keys = append(keys, string(c.Key))
		}
	}
	return keys
}

func TestWithinCutsACopyAndLeavesTheLayerToItsReaders(t *testing.T) {
	random, all := rand.New(rand.NewPCG(1, 1)), Span{Hi: []byte{0xff}}
	for range 300 {
		size, whole := 1<<random.IntN(14), NewLayer()
		for range size {
			whole.Append(Change{Key: numberedKey(random.IntN(2 * size))})
		}
		lo, before := random.IntN(2)*random.IntN(2*size), keysIn(whole, all)
		span := Span{numberedKey(lo), numberedKey(lo + random.IntN(3*size))}
		var reader sync.WaitGroup
		var want []string
		reader.Go(func() { want = keysIn(whole, span) })
		part := whole.Within(span)
		if reader.Wait(); !slices.Equal(keysIn(part, all), want) || part.Len() != len(want) || (part == nil) != (want == nil) {
			t.Fatalf("%d of %d changes are within %q, not %d", part.Len(), whole.Len(), span, len(want))
		}
		for _, key := range want {
			part.Forget([]byte(key))
		}
		if part.Len() != 0 || !slices.Equal(keysIn(whole, all), before) {
			t.Fatalf("the part within %q is no tree of its own", span)
		}
	}
}

func BenchmarkWithin(b *testing.B) {
	const size = 150_000
	whole := NewLayer()
	for _, n := range rand.Perm(size) {
		whole.Set(Change{Key: numberedKey(n)})
	}
	for b.Loop() {
		whole.Within(Span{numberedKey(0), numberedKey(size / 2)})
		whole.Within(Span{numberedKey(size / 2), numberedKey(size)})
	}
}
