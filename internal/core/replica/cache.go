package replica

import (
	"bytes"

	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// cachedRowOverhead is about what a cached row takes beyond its key and value.
const cachedRowOverhead = 80

// rowCache keeps rows that a replica has read from disk, missing ones too. Even
// from its own cache, the storage engine takes many times longer to find a row.
type rowCache struct {
	host  *Host
	rows  map[string][]byte
	bytes int
}

// Get implements rows.Reader for the event loop. A miss defers the request being evaluated.
func (c *rowCache) Get(key []byte) ([]byte, bool) {
	value, cached := c.rows[string(key)]
	if !cached {
		c.host.call.Defer(eval.Light)
	}
	return value, value != nil
}

// Scan implements rows.Reader. The cache cannot tell which rows a span has, so this always misses.
func (c *rowCache) Scan(rows.Span, func(key, value []byte) bool) { c.host.call.Defer(eval.Light) }

// fill takes rows as they are on disk now.
func (c *rowCache) fill(stored []rows.Change) {
	for _, row := range stored {
		if _, cached := c.rows[string(row.Key)]; cached {
			continue
		}
		c.host.makeRoomInCaches()
		if c.rows == nil {
			c.rows = map[string][]byte{}
		}
		c.rows[string(row.Key)] = row.Value
		c.grow(cachedRowOverhead + row.Size())
	}
}

// refresh follows changes that have reached the disk.
func (c *rowCache) refresh(changes *rows.Layer) {
	if len(c.rows) == 0 {
		return
	}
	changes.All(func(change rows.Change) bool {
		if old, ok := c.rows[string(change.Key)]; ok {
			c.rows[string(change.Key)] = bytes.Clone(change.Value) // or it would pin its log entry
			c.grow(len(change.Value) - len(old))
		}
		return true
	})
}

func (c *rowCache) grow(bytes int) {
	c.bytes += bytes
	c.host.cachedBytes += bytes
}

func (c *rowCache) clear() {
	c.grow(-c.bytes)
	c.rows = nil
}

// makeRoomInCaches empties the replicas' caches in turn, while they are over
// their share of memory. A hot row is back at its next read.
func (h *Host) makeRoomInCaches() {
	for h.cachedBytes > 2*h.CheckpointBytes {
		h.evictAt = (h.evictAt + 1) % len(h.ordered)
		h.ordered[h.evictAt].cache.clear()
	}
}
