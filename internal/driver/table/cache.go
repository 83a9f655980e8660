package table

import (
	"container/list"
	"sync"
)

const (
	// A block is evicted once the clock's hand has passed it more often than it has
	// lives, and each use restores them. An index serves a hundred blocks of rows,
	// and a read that misses it waits for the disk twice.
	rowLives   = 1
	indexLives = 8
	// blockOverhead is about what a cached block takes beyond its content.
	blockOverhead = 176
	// A block is not kept if it has over largestCached bytes, or a largestShare-th of the cache.
	largestCached = 256 << 10
	largestShare  = 32
)

// Cache keeps blocks that have passed their checksums, within a number of bytes
// of Go's heap. A nil *Cache keeps nothing.
type Cache struct {
	limit int64

	mu     sync.Mutex
	used   int64
	blocks map[blockID]*list.Element
	// clock has a *cached for each block, the next to be judged in front.
	clock list.List
}

type blockID struct {
	table *Table
	at    int64
}

type cached struct {
	id          blockID
	content     []byte
	lives, left int8
}

func (b *cached) size() int64 { return int64(cap(b.content)) + blockOverhead }

// NewCache returns an empty cache. It takes memory only as it fills.
func NewCache(bytes int64) *Cache { return &Cache{limit: bytes, blocks: map[blockID]*list.Element{}} }

func (c *Cache) get(t *Table, at int64) []byte {
	if c == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.blocks[blockID{t, at}]
	if e == nil {
		return nil
	}
	b := e.Value.(*cached)
	b.left = b.lives
	return b.content
}

// put keeps the content, which must not change.
func (c *Cache) put(t *Table, at int64, content []byte, lives int8) {
	b := &cached{blockID{t, at}, content, lives, lives - 1}
	if c == nil || b.size() > min(c.limit/largestShare, largestCached) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.blocks[b.id] != nil {
		return
	}
	for c.used += b.size(); c.used > c.limit; {
		if e := c.clock.Front(); e.Value.(*cached).left == 0 {
			c.remove(e)
		} else {
			e.Value.(*cached).left--
			c.clock.MoveToBack(e)
		}
	}
	c.blocks[b.id] = c.clock.PushBack(b)
}

func (c *Cache) forget(t *Table, at int64) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.blocks[blockID{t, at}]; e != nil {
		c.remove(e)
	}
}

func (c *Cache) remove(e *list.Element) {
	b := c.clock.Remove(e).(*cached)
	c.used -= b.size()
	delete(c.blocks, b.id)
}
