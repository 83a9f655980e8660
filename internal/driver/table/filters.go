package table

import (
	"hash/crc32"
	"math"
)

// Filters take up to fifteen times the bytes of the rest of an index, and reading one from the disk costs as much as
// reading the rows that it might rule out. So a large part keeps its filter in a block of its own, and that is used
// only if the cache has room to keep it. A lookup then costs at most one read in each table. See journal/cold-reads.md.

// filterBlock returns where a part's filter lies, from the start of the table. It is empty if the index has the filter.
func (t *Table) filterBlock(part int, x index) (at, end int64) {
	rowsEnd, _ := x.ends(x.blocks() - 1)
	return t.start(part) + rowsEnd, t.Parts[part].Index
}

// filterID names a part's filter in the cache. No block starts there.
func (t *Table) filterID(part int) int64 { return t.Parts[part].Index - crc32.Size }

// Filtered reports whether a lookup of a key that the table lacks is spared a read.
func (t *Table) Filtered() bool {
	return t.FilterBytes == 0 || (t.Cache != nil && t.FilterBytes <= t.Cache.filtersUpTo.Load())
}

// mayHold reports whether a part may have a key or a prefix with some hash.
func (t *Table) mayHold(part int, x index, hash uint64) (bool, error) {
	at, end := t.filterBlock(part, x)
	if at == end {
		return x.filter().mayHold(hash), nil
	}
	if !t.Filtered() || !t.Cache.takes(end-at) {
		return true, nil
	}
	content := t.Cache.get(t, t.filterID(part))
	if content == nil {
		var err error
		content, err = t.load(at, end, 0)
		if err != nil {
			return false, err
		}
		t.keepFilter(part, content)
	}
	return len(content) < lineBytes || filter(content).mayHold(hash), nil
}

func (t *Table) keepFilter(part int, content []byte) {
	if t.Filtered() {
		t.Cache.put(t, t.filterID(part), content, guideBlock)
	}
}

func (t *Table) forgetFilters() {
	for part := 0; part < len(t.Parts) && t.FilterBytes > 0; part++ {
		t.Cache.forget(t, t.filterID(part))
	}
}

// IndexBytes is what the tables' indexes take of a cache.
func (s Stack) IndexBytes() (bytes int64) {
	for _, t := range s {
		for _, p := range t.Parts {
			bytes += p.End - p.Index + blockOverhead
		}
	}
	return bytes
}

// ChooseFilters decides which of the cache's tables that have FilterBytes are Filtered: the smallest, as far as their filters
// fit beside the indexes of all tables. Those are the newest, which most lookups pass on their way to another.
func (c *Cache) ChooseFilters(indexes int64, tables []*Table) {
	const classesPerDoubling = 16
	var bySize [64 * classesPerDoubling]struct{ sum, largest int64 }
	for _, t := range tables {
		if t.FilterBytes > 0 {
			class := &bySize[int(math.Log2(float64(t.FilterBytes))*classesPerDoubling)]
			class.sum += t.FilterBytes + int64(len(t.Parts))*blockOverhead
			class.largest = max(class.largest, t.FilterBytes)
		}
	}
	// An eighth is for the allocator's rounding, and for the tables that are being written. If not even the indexes fit, the newest filters still save more.
	room := c.guideLimit() * 7 / 8
	room = max(room-indexes, room/4)
	upTo := int64(0)
	for _, class := range bySize {
		room -= class.sum
		if room < 0 {
			c.filtersUpTo.Store(upTo)
			return
		}
		upTo = max(upTo, class.largest)
	}
	c.filtersUpTo.Store(math.MaxInt64)
}
