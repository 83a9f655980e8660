package script

import (
	"math"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2/simplelru"
)

// CacheBytes bounds a Cache.
const CacheBytes = 4 << 20

// Cache holds the scripts that were used last, in some form. Goroutines may share it.
type Cache[V any] struct {
	mu      sync.Mutex
	entries *lru.LRU[string, cached[V]]
	bytes   int
}

type cached[V any] struct {
	value V
	bytes int
}

// NewCache returns an empty Cache.
func NewCache[V any]() *Cache[V] {
	c := &Cache[V]{}
	c.entries, _ = lru.NewLRU(math.MaxInt, func(_ string, old cached[V]) { c.bytes -= old.bytes }) // fails only on a bad size
	return c
}

// Get returns a key's value, if it is there.
func (c *Cache[V]) Get(key string) (V, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	entry, ok := c.entries.Get(key)
	return entry.value, ok
}

// Add stores a value of that many bytes.
func (c *Cache[V]) Add(key string, value V, bytes int) {
	const entryBytes = 160
	bytes += entryBytes + len(key)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.entries.Remove(key)
	c.entries.Add(key, cached[V]{value, bytes})
	for c.bytes += bytes; c.bytes > CacheBytes; {
		c.entries.RemoveOldest()
	}
}
