package lua

import (
	"hash/maphash"
	"math"
	"slices"
)

// dictionary holds keys and values in the order in which the keys were added. An
// entry whose value is set to nil stays until a new key needs its room, so that a
// traversal can go on from it.
//
// Go's map would do, but for three things: it hashes a long string anew for each
// use, its memory cannot be paid for ahead, and most tables have only a few keys.
type dictionary struct {
	entries []entry
	// index is nil if there is room for only a few entries, and then all are searched.
	// Otherwise an entry's number, from 1, is in the first free slot from that of its hash
	// on. The slots are a power of two, and at most half are in use.
	index []int32
}

type entry struct {
	key, value Value
	hash       uint64
}

// maxUnindexed is the most entries that a dictionary has room for without an index.
const maxUnindexed = 8

// hashSeed differs in each process, so no script can make its keys collide. That is
// why a search has a flat price. Neither order nor price may depend on a hash.
var hashSeed = maphash.MakeSeed()

// hashText is never zero.
func hashText(s string) uint64 { return maphash.String(hashSeed, s) | 1<<63 }

func (l *State) hash(key Value) uint64 {
	switch k := key.ref.(type) {
	case *text:
		if k.hash == 0 {
			l.Spend(1 + len(k.s)/CopyBytesPerStep)
			k.hash = hashText(k.s)
		}
		return k.hash
	case number:
		if key.n == 0 { // of either sign
			return 0
		}
		return maphash.Comparable(hashSeed, math.Float64bits(key.n))
	}
	return maphash.Comparable(hashSeed, key.identity())
}

// findEntry returns the place of a key in d.entries, or -1.
func (l *State) findEntry(d *dictionary, key Value) int {
	if len(d.entries) == 0 {
		return -1
	}
	hash := l.hash(key)
	if d.index == nil {
		for i := range d.entries {
			if e := &d.entries[i]; e.hash == hash && l.RawEqual(key, e.key) {
				return i
			}
		}
		return -1
	}
	mask := uint64(len(d.index) - 1)
	for slot := hash & mask; d.index[slot] != 0; slot = (slot + 1) & mask {
		if i := int(d.index[slot]) - 1; d.entries[i].hash == hash && l.RawEqual(key, d.entries[i].key) {
			return i
		}
	}
	return -1
}

// addEntry adds a key that d lacks.
func (l *State) addEntry(d *dictionary, key, value Value) {
	l.Spend(2)
	if len(d.entries) == cap(d.entries) {
		l.makeRoom(d)
	}
	d.entries = append(d.entries, entry{key, value, l.hash(key)})
	if d.index != nil {
		d.indexEntry(len(d.entries) - 1)
	}
}

// makeRoom drops the entries that are nil, and doubles the room unless that frees a quarter of it.
func (l *State) makeRoom(d *dictionary) {
	room := cap(d.entries)
	l.Spend(room)
	d.entries = slices.DeleteFunc(d.entries, func(e entry) bool { return e.value.IsNil() })
	if 4*len(d.entries) >= 3*room {
		l.reserveEntries(d, max(2*room, 2))
	}
	if d.index != nil {
		clear(d.index)
		for i := range d.entries {
			d.indexEntry(i)
		}
	}
}

// reserveEntries gives d room for a power of two of entries, and an empty index.
func (l *State) reserveEntries(d *dictionary, room int) {
	const slotBytes = 4
	slots := 0
	if room > maxUnindexed {
		slots = 2 * room
	}
	l.Reallocate(cap(d.entries)*entryBytes+len(d.index)*slotBytes, room*entryBytes+slots*slotBytes)
	d.entries = append(make([]entry, 0, room), d.entries...)
	if slots > 0 {
		d.index = make([]int32, slots)
	}
}

func (d *dictionary) indexEntry(i int) {
	mask := uint64(len(d.index) - 1)
	slot := d.entries[i].hash & mask
	for d.index[slot] != 0 {
		slot = (slot + 1) & mask
	}
	d.index[slot] = int32(i + 1)
}
