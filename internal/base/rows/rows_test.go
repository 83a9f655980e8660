package rows

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
)

// TestLayersAgreeWithAMap writes, rolls back and stacks layers at random.
func TestLayersAgreeWithAMap(t *testing.T) {
	rnd := rand.New(rand.NewPCG(1, 2))
	key := func() []byte { return []byte{byte('a' + rnd.IntN(20))} }
	view, model := Overlay{Top: NewLayer(), Base: Empty{}}, map[string]string{}
	var tx Tx
	for step := range 2000 {
		if step%300 == 299 {
			below := view
			view = Overlay{Top: NewLayer(), Base: &below}
		}
		tx.Begin(view)
		keep := rnd.IntN(4)
		for i := range 3 {
			k, value, remove := key(), fmt.Sprint(step, i), rnd.IntN(3) == 0
			if remove {
				tx.Delete(k)
			} else {
				tx.Put(k, []byte(value))
			}
			if i < keep && remove {
				delete(model, string(k))
			} else if i < keep {
				model[string(k)] = value
			}
		}
		tx.Rollback(keep)
		for i := range []int{0, 0, 0, 1, 3, maxUnsorted + 1}[rnd.IntN(6)] {
			k, value := key(), fmt.Sprint(step, "+", i)
			view.Top.Append(Change{k, []byte(value)})
			model[string(k)] = value
		}

		k := key()
		if got, ok := view.Get(k); string(got) != model[string(k)] || ok != (model[string(k)] != "") {
			t.Fatalf("step %d: Get(%s) = %q, %t; want %q", step, k, got, ok, model[string(k)])
		}
		span, limit := Span{key(), key()}, 1+rnd.IntN(12)
		var got, want []string
		view.Scan(span, func(k, v []byte) bool {
			got = append(got, string(k)+string(v))
			return len(got) < limit
		})
		for _, k := range slices.Sorted(maps.Keys(model)) {
			if span.Contains([]byte(k)) && len(want) < limit {
				want = append(want, k+model[k])
			}
		}
		if !slices.Equal(got, want) {
			t.Fatalf("step %d: Scan(%s) = %q, want %q", step, span, got, want)
		}
	}
}

// A checkpoint, a copy and the node may all be the first to read a frozen layer.
func TestManyMayReadALayerThatIsNotSortedYet(t *testing.T) {
	const changes = maxUnsorted - 1
	for range 20 {
		layer := NewLayer()
		for i := range changes {
			layer.Append(Change{Key: fmt.Append(nil, i)})
		}
		var readers sync.WaitGroup
		for range 3 {
			readers.Go(func() {
				seen := 0
				if layer.All(func(Change) bool { seen++; return true }); seen != changes {
					t.Errorf("a reader saw %d changes of %d", seen, changes)
				}
			})
		}
		readers.Wait()
	}
}

func TestMergeKeepsTheNewerAndMovesTheFewer(t *testing.T) {
	layerOf := func(keys, value string) *Layer {
		l := NewLayer()
		for _, key := range []byte(keys) {
			l.Set(Change{[]byte{key}, []byte(value)})
		}
		return l
	}
	for _, c := range []struct{ newer, older, want string }{{"b", "abc", "a0b1c0"}, {"abc", "cd", "a1b1c1d0"}, {"a", "", "a1"}} {
		newer, older := layerOf(c.newer, "1"), layerOf(c.older, "0")
		merged, got := Merge(newer, older), ""
		merged.All(func(c Change) bool { got += string(c.Key) + string(c.Value); return true })
		if got != c.want || (merged == newer) != (len(c.newer) > len(c.older)) {
			t.Errorf("%q over %q gave %q, in the newer layer: %t", c.newer, c.older, got, merged == newer)
		}
	}
}

func TestAFootprintHasEveryRowThatWasScanned(t *testing.T) {
	rnd := rand.New(rand.NewPCG(3, 4))
	key := func() []byte { return []byte{byte(rnd.IntN(30))} }
	for range 2000 {
		var tx Tx
		var spans []Span
		tx.Begin(Overlay{Base: Empty{}})
		for range rnd.IntN(6) {
			spans = append(spans, Span{key(), key()}) // about half are empty
			tx.Scan(spans[len(spans)-1], func(_, _ []byte) bool { return true })
		}
		touched := tx.Touched()
		for k := range byte(30) {
			if got := touched.Contains([]byte{k}); got != slices.ContainsFunc(spans, func(s Span) bool { return s.Contains([]byte{k}) }) {
				t.Fatalf("after scans of %v it has %d: %t", spans, k, got)
			}
		}
	}
}
