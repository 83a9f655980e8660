package serve

import (
	"bytes"
	"maps"

	"github.com/gammazero/deque"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
)

const (
	// cachedRowOverhead is about what a cached row takes beyond its key and value.
	cachedRowOverhead = 128
	// maxReprieves bounds the used rows that one eviction passes over.
	maxReprieves = 32
)

// rowCache keeps rows that a replica has read from disk, missing ones too. Even
// from its own cache, the storage engine takes many times longer to find a row.
type rowCache struct {
	front *Front
	rows  map[string]*cachedRow
	// most is the most rows that the map has had. It keeps the memory for those.
	most int
	// link is what its rows know it by. Cutting that lets go of its replica, though the rows stay a while.
	link **rowCache
}

type cachedRow struct {
	key   string
	value []byte // nil if there is no such row
	// in leads to the cache that it was put in, until that is cleared.
	in   **rowCache
	used bool
}

// cachedRows is the rows in all of a node's caches, oldest first, for eviction by
// the CLOCK rule. A row stays here, and counts, after its cache has let go of it.
type cachedRows struct {
	order deque.Deque[*cachedRow]
	bytes int
}

// Get implements rows.Reader for the event loop. A miss defers the request being evaluated.
func (c *rowCache) Get(key []byte) ([]byte, bool) {
	row := c.rows[string(key)]
	if row == nil {
		c.front.call.Defer(eval.Light)
		return nil, false
	}
	row.used = true
	return row.value, row.value != nil
}

// Scan implements rows.Reader. The cache cannot tell which rows a span has, so this always misses.
func (c *rowCache) Scan(rows.Span, func(key, value []byte) bool) { c.front.call.Defer(eval.Light) }

// fits reports whether a value is worth the rows that it would push out.
func (c *rowCache) fits(value []byte) bool {
	return len(value) <= max(c.front.Memory.RowCache/32, budget.SmallBytes)
}

// fill takes rows as they are on disk now.
func (c *rowCache) fill(stored []rows.Change) {
	all := &c.front.cached
	for _, s := range stored {
		if c.rows[string(s.Key)] != nil || !c.fits(s.Value) {
			continue
		}
		if c.rows == nil {
			c.rows, c.link = map[string]*cachedRow{}, new(c)
		}
		row := &cachedRow{key: string(s.Key), value: s.Value, in: c.link}
		c.rows[row.key] = row
		c.most = max(c.most, len(c.rows))
		all.order.PushBack(row)
		all.bytes += cachedRowOverhead + len(row.key) + len(row.value)
	}
	all.evict(c.front.Memory.RowCache)
}

// refresh follows changes that have reached the disk, from a key on, until it has
// used up some work. It returns the key to go on from, or nil at the end.
func (c *rowCache) refresh(changes *rows.Layer, from []byte, work *int) (next []byte) {
	if len(c.rows) == 0 {
		return nil
	}
	all := &c.front.cached
	changes.From(from, func(change rows.Change) bool {
		if *work <= 0 {
			next = change.Key
			return false
		}
		*work--
		row := c.rows[string(change.Key)]
		if row == nil {
			return true
		}
		all.bytes -= len(row.value)
		if row.value = nil; !c.fits(change.Value) {
			c.drop(row)
			return true
		}
		row.value = bytes.Clone(change.Value) // or it would pin its log entry
		all.bytes += len(row.value)
		*work -= len(row.value) >> 10
		return true
	})
	all.evict(c.front.Memory.RowCache)
	return next
}

// drop lets go of a row, and of the map's memory once that is mostly unused.
func (c *rowCache) drop(row *cachedRow) {
	if c.rows[row.key] != row {
		return
	}
	if delete(c.rows, row.key); 4*len(c.rows) < c.most {
		smaller := make(map[string]*cachedRow, len(c.rows))
		maps.Copy(smaller, c.rows)
		c.rows, c.most = smaller, len(smaller)
	}
}

func (c *rowCache) clear() {
	if c.link != nil {
		*c.link = nil
	}
	c.rows, c.most, c.link = nil, 0, nil
}

// evict frees rows down to a limit. One that was used since it last came up goes to the back instead.
func (all *cachedRows) evict(limit int) {
	for reprieves := 0; all.bytes > limit; {
		row := all.order.PopFront()
		if row.used && reprieves < maxReprieves {
			row.used = false
			all.order.PushBack(row)
			reprieves++
			continue
		}
		if c := *row.in; c != nil {
			c.drop(row)
		}
		all.bytes -= cachedRowOverhead + len(row.key) + len(row.value)
		reprieves = 0
	}
}
