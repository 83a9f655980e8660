package serve

import (
	"runtime"
	"testing"

	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// retained returns how many MiB the result of a function keeps in memory.
func retained(build func() any) int {
	live := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	before := live()
	defer runtime.KeepAlive(build())
	return (live() - before) >> 20
}

func TestASlowJobKeepsLittleOfWhatIsWrittenMeanwhile(t *testing.T) {
	const rowBytes = 16 << 10
	for keyBytes, most := range map[int]int{20: 4, rowBytes: 24} {
		var c concurrency
		since := c.watch()
		if kept := retained(func() any {
			for range 8000 {
				row := make([]byte, rowBytes) // as a command makes it
				c.noteChanges([]rows.Change{{Key: row[:keyBytes:keyBytes], Value: row[keyBytes:]}})
			}
			return &c
		}); kept > most {
			t.Errorf("with keys of %d bytes it keeps %d MiB", keyBytes, kept)
		}
		later := c.watch()
		c.noteChanges(changesTo("other"))
		if row := c.conflict(since, &rows.Footprint{}); (row != nil) != (keyBytes == rowBytes) {
			t.Errorf("with keys of %d bytes: a conflict is %t", keyBytes, row != nil)
		}
		if c.conflict(later, &rows.Footprint{}) != nil || len(c.changed) > 0 {
			t.Errorf("a later job has lost, or %d changes are left", len(c.changed))
		}
	}
}

func TestACacheThatWasLargeShrinks(t *testing.T) {
	front := newTestCache().front
	if kept := retained(func() any {
		caches := make([]rowCache, 100)
		for i := range caches {
			caches[i].front = front
			for n := range testCacheBytes / cachedRowOverhead {
				caches[i].fill([]rows.Change{testRow(n, 0)})
			}
		}
		return caches
	}); kept > 8 {
		t.Errorf("caches of 1 MiB together keep %d MiB", kept)
	}
}

type largeRows struct{ disk.Snapshot }

func (largeRows) Get([]byte) ([]byte, bool) { return make([]byte, 1<<20), true }

func TestAJobKeepsNoRowThatTheCacheWouldRefuse(t *testing.T) {
	if kept := retained(func() any {
		stored := &storedRows{Snapshot: largeRows{}, call: &eval.Call{Lane: eval.Large}, cache: newTestCache()}
		for i := range maxFetched {
			stored.Get(testRow(i, 0).Key)
		}
		return stored
	}); kept > 8 {
		t.Errorf("it keeps %d MiB", kept)
	}
}
