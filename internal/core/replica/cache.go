package replica

import (
	"bytes"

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

// Get implements rows.Reader.
func (c *rowCache) Get(key []byte) ([]byte, bool) {
	if value, ok := c.rows[string(key)]; ok {
		return value, value != nil
	}
	value, ok := c.host.Disk.Get(key)
	if ok && value == nil {
		value = []byte{}
	}
	c.host.makeRoomInCaches()
	if c.rows == nil {
		c.rows = map[string][]byte{}
	}
	c.rows[string(key)] = value
	c.grow(cachedRowOverhead + len(key) + len(value))
	return value, ok
}

// Scan implements rows.Reader.
func (c *rowCache) Scan(span rows.Span, visit func(key, value []byte) bool) {
	c.host.Disk.Scan(span, visit)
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
