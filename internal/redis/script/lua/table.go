package lua

import (
	"math"
	"math/bits"
)

// Table is a Lua table: an array for the keys from 1, and a chained scatter
// table for the rest. Programs see the layout, in the order of next and in the
// length of a table with holes. So the hashes, the choice of a free node and
// the sizes after growth must all stay those of Valkey's Lua.
type Table struct {
	array []Value
	nodes []node // none, or a power of two
	Meta  *Table
	identity
	// free is the index below which unused nodes are sought.
	free int32
	// ReadOnly makes every change an error.
	ReadOnly bool
}

// node keeps its key when its value becomes nil, so that a traversal can go on.
type node struct {
	key, value Value
	next       int32 // the index of the next in the chain, plus 1
}

// maxArrayBits bounds the keys that are considered for the array.
const maxArrayBits = 26

// Value returns t as a Value.
func (t *Table) Value() Value { return Value{ref: t} }

// NewTable returns a table with room for that many items and other keys.
func (l *State) NewTable(items, keys int) *Table {
	l.Allocate(tableBytes)
	t := &Table{identity: l.newIdentity()}
	l.resize(t, items, keys)
	return t
}

// hashText is MurmurHash3's 32 bits, seeded with the length, as in Valkey 9.
func hashText(s string) uint32 {
	scramble := func(word string) (k uint32) {
		for i := range len(word) {
			k |= uint32(word[i]) << (8 * i)
		}
		return bits.RotateLeft32(k*0xcc9e2d51, 15) * 0x1b873593
	}
	size := uint32(len(s))
	h := size
	for ; len(s) >= 4; s = s[4:] {
		h = bits.RotateLeft32(h^scramble(s[:4]), 13)*5 + 0xe6546b64
	}
	h ^= scramble(s) ^ size
	h = (h ^ h>>16) * 0x85ebca6b
	h = (h ^ h>>13) * 0xc2b2ae35
	return h ^ h>>16
}

// home returns the node at which a key's chain starts.
func (l *State) home(t *Table, key Value) int {
	mask := uint32(len(t.nodes) - 1)
	switch k := key.ref.(type) {
	case *text:
		if !k.hashed {
			l.Spend(len(k.s) / ScanBytesPerStep)
			k.hash, k.hashed = hashText(k.s), true
		}
		return int(k.hash & mask)
	case number:
		if key.n == 0 {
			return 0
		}
		b := math.Float64bits(key.n)
		return int((uint32(b) + uint32(b>>32)) % (mask | 1))
	case bool:
		if k {
			return int(1 & mask)
		}
		return 0
	}
	return int(uint32(key.identity()) % (mask | 1))
}

// findNode returns the index of a key's node, or -1.
func (l *State) findNode(t *Table, key Value) int {
	if len(t.nodes) == 0 || key.IsNil() {
		return -1
	}
	i := l.home(t, key)
	for i >= 0 && !l.RawEqual(key, t.nodes[i].key) {
		l.Spend(1)
		i = int(t.nodes[i].next) - 1
	}
	return i
}

// position returns a key that is a whole number from 1 to limit, and otherwise 0.
func position(key Value, limit int) int {
	if n, ok := key.Number(); ok && n >= 1 && n <= float64(limit) && n == float64(int(n)) {
		return int(n)
	}
	return 0
}

func (l *State) find(t *Table, key Value) *Value {
	if i := position(key, len(t.array)); i > 0 {
		return &t.array[i-1]
	}
	if i := l.findNode(t, key); i >= 0 {
		return &t.nodes[i].value
	}
	return nil
}

// RawGet is t[key] without metamethods.
func (l *State) RawGet(t *Table, key Value) Value {
	l.Spend(1)
	if v := l.find(t, key); v != nil {
		return *v
	}
	return Nil
}

// RawSet is t[key] = value without metamethods.
func (l *State) RawSet(t *Table, key, value Value) {
	l.CheckWritable(t)
	*l.slot(t, key) = value
}

// CheckWritable raises an error if t is read-only.
func (l *State) CheckWritable(t *Table) {
	if t.ReadOnly {
		l.fail("Attempt to modify a readonly table")
	}
}

// slot returns the place of a key's value, which it makes if need be.
func (l *State) slot(t *Table, key Value) *Value {
	l.Spend(1)
	if v := l.find(t, key); v != nil {
		return v
	}
	if key.IsNil() {
		l.fail("table index is nil")
	}
	if math.IsNaN(key.n) {
		l.fail("table index is NaN")
	}
	if n := l.claimNode(t, key); n != nil {
		n.key = key
		return &n.value
	}
	l.rehash(t, key)
	return l.slot(t, key)
}

// claimNode links a node into a new key's chain. It returns nil if t is full.
func (l *State) claimNode(t *Table, key Value) *node {
	if len(t.nodes) == 0 {
		return nil
	}
	l.Spend(2)
	at := l.home(t, key)
	home := &t.nodes[at]
	if home.value.IsNil() {
		return home
	}
	for t.free--; t.free >= 0 && !t.nodes[t.free].key.IsNil(); {
		t.free--
	}
	if t.free < 0 {
		return nil
	}
	spare := &t.nodes[t.free]
	before := l.home(t, home.key)
	if before == at {
		spare.next, home.next = home.next, t.free+1
		return spare
	}
	// The occupant belongs to another chain, so it is the one to move.
	for int(t.nodes[before].next)-1 != at {
		l.Spend(1)
		before = int(t.nodes[before].next) - 1
	}
	t.nodes[before].next = t.free + 1
	*spare, *home = *home, node{}
	return home
}

// rehash makes room for a key. The array gets the largest size, a power of
// two, at which it is over half full.
func (l *State) rehash(t *Table, newKey Value) {
	l.Spend(8 + len(t.array)/2 + len(t.nodes))
	var byMagnitude [maxArrayBits + 1]int
	keys, whole := 0, 0
	count := func(i int) {
		if keys++; i > 0 {
			whole++
			byMagnitude[bits.Len(uint(i-1))]++
		}
	}
	for i, v := range t.array {
		if !v.IsNil() {
			count(i + 1)
		}
	}
	for i := range t.nodes {
		if n := &t.nodes[i]; !n.value.IsNil() {
			count(position(n.key, 1<<maxArrayBits))
		}
	}
	count(position(newKey, 1<<maxArrayBits))
	size, inArray, below := 0, 0, 0
	for bit := 0; bit <= maxArrayBits && 1<<bit/2 < whole; bit++ {
		if below += byMagnitude[bit]; byMagnitude[bit] > 0 && below > 1<<bit/2 {
			size, inArray = 1<<bit, below
		}
	}
	l.resize(t, size, keys-inArray)
}

func (l *State) resize(t *Table, items, keys int) {
	array, nodes := t.array, t.nodes
	if items != len(array) {
		l.Reallocate(len(array)*valueBytes, items*valueBytes)
		t.array = make([]Value, items)
		copy(t.array, array)
	}
	t.nodes = nil
	if keys > 0 {
		size := 1 << bits.Len(uint(keys-1))
		l.Reallocate(len(nodes)*nodeBytes, size*nodeBytes)
		t.nodes = make([]node, size)
	}
	t.free = int32(len(t.nodes))
	for i := items; i < len(array); i++ {
		if !array[i].IsNil() {
			*l.slot(t, Int(i+1)) = array[i]
		}
	}
	for i := len(nodes) - 1; i >= 0; i-- {
		if !nodes[i].value.IsNil() {
			*l.slot(t, nodes[i].key) = nodes[i].value
		}
	}
}

// Len is #t: some index that has a value while the next has none, or 0.
func (l *State) Len(t *Table) int {
	has := func(i int) bool { return !l.RawGet(t, Int(i)).IsNil() }
	low, high := 0, len(t.array)
	if high == 0 || has(high) {
		for low, high = high, high+1; has(high); low, high = high, 2*high {
			if high > math.MaxInt32/2 {
				for low = 0; has(low + 1); {
					low++
				}
				return low
			}
		}
	}
	for high-low > 1 {
		if middle := (low + high) / 2; has(middle) {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

// Next returns the entry after a key's, or the first for nil. At the end its key is nil.
func (l *State) Next(t *Table, key Value) (next, value Value) {
	from := position(key, len(t.array))
	if from == 0 && !key.IsNil() {
		i := l.findNode(t, key)
		if i < 0 {
			l.fail("invalid key to 'next'")
		}
		from = len(t.array) + i + 1
	}
	for i := from; i < len(t.array); i++ {
		if l.Spend(1); !t.array[i].IsNil() {
			return Int(i + 1), t.array[i]
		}
	}
	for i := max(from-len(t.array), 0); i < len(t.nodes); i++ {
		if l.Spend(1); !t.nodes[i].value.IsNil() {
			return t.nodes[i].key, t.nodes[i].value
		}
	}
	return Nil, Nil
}

// Pairs iterates over a table as next does.
func (l *State) Pairs(t *Table) func(yield func(key, value Value) bool) {
	return func(yield func(key, value Value) bool) {
		for key, value := l.Next(t, Nil); !key.IsNil() && yield(key, value); {
			key, value = l.Next(t, key)
		}
	}
}

// Shift copies the items from first to last by one place, up (1) or down (-1).
func (l *State) Shift(t *Table, first, last, by int) {
	if first <= last && min(first, first+by) >= 1 && max(last, last+by) <= len(t.array) && !t.ReadOnly {
		l.Spend((last - first) / 16)
		copy(t.array[first-1+by:], t.array[first-1:last])
		return
	}
	for n := range last - first + 1 {
		i := first + n
		if by > 0 {
			i = last - n
		}
		l.RawSet(t, Int(i+by), l.RawGet(t, Int(i)))
	}
}
