package table

import (
	"container/list"
	"math"
	"sync"
	"sync/atomic"
)

const (
	// blockOverhead is about what a cached block takes beyond its content.
	blockOverhead = 176
	// A block is not kept if it has over largestCached bytes, or a largestShare-th of the cache.
	largestCached = 256 << 10
	largestShare  = 32
	// Rows always have a leastRowShare-th of the cache, if they want it.
	leastRowShare = 8
)

// blockKind says which blocks one competes with.
type blockKind uint8

const (
	rowBlock blockKind = iota
	// guideBlock is an index or a filter. One serves up to hundreds of blocks of rows, so rows give way to it.
	guideBlock
	blockKinds
)

// Cache keeps blocks that have passed their checksums, unpacked, within a number of bytes
// of Go's heap. A nil *Cache keeps nothing.
type Cache struct {
	limit int64
	// filtersUpTo is the largest Layout.FilterBytes of a table that is Filtered.
	filtersUpTo atomic.Int64

	mu     sync.Mutex
	used   [blockKinds]int64
	blocks map[blockID]*list.Element
	// clocks have a *cached for each block, the next to be judged in front.
	clocks [blockKinds]list.List
}

type blockID struct {
	table *Table
	at    int64
}

type cached struct {
	id      blockID
	content []byte
	kind    blockKind
	// wanted means that it has been used since the clock's hand last passed it.
	wanted bool
}

func (b *cached) size() int64 { return int64(cap(b.content)) + blockOverhead }

// NewCache returns an empty cache. It takes memory only as it fills.
func NewCache(bytes int64) *Cache {
	c := &Cache{limit: bytes, blocks: map[blockID]*list.Element{}}
	c.filtersUpTo.Store(math.MaxInt64)
	return c
}

func (c *Cache) guideLimit() int64 { return c.limit - c.limit/leastRowShare }

// takes reports whether a block of some bytes is small enough to be kept.
func (c *Cache) takes(bytes int64) bool {
	return c != nil && bytes+blockOverhead <= min(c.limit/largestShare, largestCached)
}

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
	b.wanted = true
	return b.content
}

// put keeps the content, which must not change.
func (c *Cache) put(t *Table, at int64, content []byte, kind blockKind) {
	if !c.takes(int64(cap(content))) {
		return
	}
	b := &cached{id: blockID{t, at}, content: content, kind: kind, wanted: kind == guideBlock}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.blocks[b.id] != nil {
		return
	}
	for c.used[rowBlock]+c.used[guideBlock]+b.size() > c.limit {
		c.judgeNext()
	}
	c.used[kind] += b.size()
	c.blocks[b.id] = c.clocks[kind].PushBack(b)
}

// judgeNext evicts a block of the kind that must give way, or gives it another round.
func (c *Cache) judgeNext() {
	clock := &c.clocks[rowBlock]
	if c.used[guideBlock] > c.guideLimit() {
		clock = &c.clocks[guideBlock]
	}
	e := clock.Front()
	b := e.Value.(*cached)
	if b.wanted {
		b.wanted = false
		clock.MoveToBack(e)
	} else {
		c.remove(e)
	}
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
	b := e.Value.(*cached)
	c.clocks[b.kind].Remove(e)
	c.used[b.kind] -= b.size()
	delete(c.blocks, b.id)
}
