package rows

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestRowsInOrderJoinALayerThatWasCutOrShared(t *testing.T) {
	key := func(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }
	random := rand.New(rand.NewPCG(1, 1))
	layer, want, next := NewLayer(), map[uint64]bool{}, uint64(1)
	for range 300 {
		shared := layer.Clone()
		held := shared.Len()
		for range random.IntN(1500) {
			n := next
			if random.IntN(10) == 0 {
				n = random.Uint64N(next)
			}
			layer.Append(Change{Key: key(n)})
			want[n], next = true, next+1
		}
		var found []uint64
		layer.All(func(c Change) bool {
			found = append(found, binary.BigEndian.Uint64(c.Key))
			return true
		})
		if !slices.Equal(found, slices.Sorted(maps.Keys(want))) || layer.Len() != len(want) || shared.Len() != held {
			t.Fatalf("it has %d rows of %d, and its clone %d of %d", len(found), len(want), shared.Len(), held)
		}
		lo, hi := next-random.Uint64N(min(next, 3000)), next-random.Uint64N(min(next, 500))
		maps.DeleteFunc(want, func(n uint64, _ bool) bool { return n < lo || n >= hi })
		if layer = layer.Within(Span{Lo: key(lo), Hi: key(hi)}); layer == nil {
			layer = NewLayer()
		}
	}
}
