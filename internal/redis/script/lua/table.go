package lua

import (
	"math"
	"math/bits"
)

// Table is a Lua table: a list for the keys from 1, and a dictionary for the rest.
// A traversal gives the list in order, and then the other keys in the order in
// which they were first set.
//
// The list grows when the key just past its end is set, and then takes over the
// keys that follow from the dictionary. So the dictionary never holds that key, and
// the last item that is not nil is a border, as the manual asks of #. The list
// never shrinks, or next would not know a key that a traversal has cleared.
type Table struct {
	list []Value
	dictionary
	Meta *Table
	identity
	// filled is an upper bound on the last item that is not nil. Len makes it exact.
	filled int32
	// ReadOnly makes every change an error.
	ReadOnly bool
}

// Value returns t as a Value.
func (t *Table) Value() Value { return Value{ref: t} }

// NewTable returns a table whose list has that many nil items, with room for that many other keys.
func (l *State) NewTable(items, keys int) *Table {
	l.Allocate(tableBytes + items*valueBytes)
	t := &Table{identity: l.newIdentity(), list: make([]Value, items)}
	if keys > 0 {
		l.reserveEntries(&t.dictionary, 1<<bits.Len(uint(keys-1)))
	}
	return t
}

// position returns a key that is a whole number from 1 to limit, and otherwise 0.
func position(key Value, limit int) int {
	if n, ok := key.Number(); ok && n >= 1 && n <= float64(limit) && n == float64(int(n)) {
		return int(n)
	}
	return 0
}

// RawGet is t[key] without metamethods.
func (l *State) RawGet(t *Table, key Value) Value {
	l.Spend(1)
	if i := position(key, len(t.list)); i > 0 {
		return t.list[i-1]
	}
	if i := l.findEntry(&t.dictionary, key); i >= 0 {
		return t.entries[i].value
	}
	return Nil
}

// RawSet is t[key] = value without metamethods.
func (l *State) RawSet(t *Table, key, value Value) {
	l.CheckWritable(t)
	l.Spend(1)
	if i := position(key, len(t.list)+1); i > 0 {
		if i > len(t.list) {
			if value.IsNil() {
				return
			}
			l.extend(t, i)
		}
		t.list[i-1], t.filled = value, max(t.filled, int32(i))
	} else if i := l.findEntry(&t.dictionary, key); i >= 0 {
		t.entries[i].value = value
	} else if l.checkKey(key); !value.IsNil() {
		l.addEntry(&t.dictionary, key, value)
	}
}

// CheckWritable raises an error if t is read-only.
func (l *State) CheckWritable(t *Table) {
	if t.ReadOnly {
		l.fail("Attempt to modify a readonly table")
	}
}

func (l *State) checkKey(key Value) {
	if key.IsNil() {
		l.fail("table index is nil")
	}
	if math.IsNaN(key.n) {
		l.fail("table index is NaN")
	}
}

// extend lengthens the list to at least n items, with the values that the dictionary had for them.
func (l *State) extend(t *Table, n int) {
	for {
		next, value := len(t.list)+1, Nil
		if i := l.findEntry(&t.dictionary, Int(next)); i >= 0 {
			l.Spend(2)
			value, t.entries[i].value = t.entries[i].value, Nil
		}
		if next > n && value.IsNil() {
			return
		}
		if room := cap(t.list); next > room {
			size := max(2*room, n, 4)
			l.Reallocate(room*valueBytes, size*valueBytes)
			t.list = append(make([]Value, 0, size), t.list...)
		}
		t.list, t.filled = append(t.list, value), int32(next)
	}
}

// setItems stores values, which may be nil, at the keys that follow one.
func (l *State) setItems(t *Table, after int, items []Value) {
	l.Spend(len(items) / 2)
	end := after + len(items)
	if end > len(t.list) || len(t.entries) > 0 {
		l.extend(t, end)
	}
	copy(t.list[after:], items)
	t.filled = max(t.filled, int32(end))
}

// Len is #t: the place of the list's last item that is not nil, or 0.
func (l *State) Len(t *Table) int {
	before := t.filled
	for t.filled > 0 && t.list[t.filled-1].IsNil() {
		t.filled--
	}
	l.Spend(1 + int(before-t.filled)/8)
	return int(t.filled)
}

// Next returns the entry after a key's, or the first for nil. At the end its key is nil.
func (l *State) Next(t *Table, key Value) (next, value Value) {
	item, entry := position(key, len(t.list)), 0
	if item == 0 && !key.IsNil() {
		if item, entry = len(t.list), l.findEntry(&t.dictionary, key)+1; entry == 0 {
			l.fail("invalid key to 'next'")
		}
	}
	for ; item < int(t.filled); item++ {
		if l.Spend(1); !t.list[item].IsNil() {
			return Int(item + 1), t.list[item]
		}
	}
	for ; entry < len(t.entries); entry++ {
		if l.Spend(1); !t.entries[entry].value.IsNil() {
			return t.entries[entry].key, t.entries[entry].value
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
	if first <= last && min(first, first+by) >= 1 && max(last, last+by) <= int(t.filled) && !t.ReadOnly {
		l.Spend((last - first) / 16)
		copy(t.list[first-1+by:], t.list[first-1:last])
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
