package serve

import (
	"fmt"
	"testing"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/rows"
)

const testCacheBytes = 1 << 20

func newTestCache() *rowCache {
	return &rowCache{front: &Front{Env: Env{Memory: budget.Node{RowCache: testCacheBytes}}}}
}

func testRow(i, bytes int) rows.Change {
	return rows.Change{Key: fmt.Appendf(nil, "row%06d", i), Value: make([]byte, bytes)}
}

func TestARowInUseOutlastsAScan(t *testing.T) {
	c, hot := newTestCache(), testRow(0, 100)
	c.fill([]rows.Change{hot})
	for i := 1; i < 20_000; i++ {
		if _, ok := c.Get(hot.Key); !ok {
			t.Fatalf("the row in use was evicted after %d others", i)
		}
		if c.fill([]rows.Change{testRow(i, 100)}); c.front.cached.bytes > testCacheBytes {
			t.Fatalf("the cache holds %d bytes, want at most %d", c.front.cached.bytes, testCacheBytes)
		}
	}
	c.clear()
	if c.front.cached.evict(0); c.front.cached.bytes != 0 || c.front.cached.order.Len() != 0 {
		t.Errorf("%d bytes in %d rows are left, want none", c.front.cached.bytes, c.front.cached.order.Len())
	}
}

func TestRefreshTakesSmallStepsAndKeepsToTheLimit(t *testing.T) {
	const count, thawWork = 4000, 1024
	for _, bytes := range []int{0, 7, 1000, 100_000} {
		c, changes, value := newTestCache(), rows.NewLayer(), make([]byte, bytes)
		for i := range count {
			c.fill([]rows.Change{testRow(i, 5)})
			changes.Set(rows.Change{Key: testRow(i, 0).Key, Value: value})
		}
		steps := 0
		for from := []byte(nil); steps == 0 || from != nil; steps++ {
			work := thawWork
			if from = c.refresh(changes, from, &work); c.front.cached.bytes > testCacheBytes {
				t.Fatalf("rows of %d bytes: the cache holds %d, want at most %d", bytes, c.front.cached.bytes, testCacheBytes)
			}
		}
		if steps < count/thawWork {
			t.Errorf("rows of %d bytes: %d steps, want at least %d", bytes, steps, count/thawWork)
		}
		for key, row := range c.rows {
			if len(row.value) != bytes {
				t.Fatalf("%s has %d bytes, want %d", key, len(row.value), bytes)
			}
		}
		if c.front.cached.evict(0); c.front.cached.bytes != 0 {
			t.Errorf("rows of %d bytes: %d bytes are left, want none", bytes, c.front.cached.bytes)
		}
	}
}
