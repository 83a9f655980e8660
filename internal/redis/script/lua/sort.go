package lua

import "slices"

// Sort orders the items from 1 to #t by a function, or by < if that is nil, and keeps equal ones
// as they were. It ends whatever the function answers or does to the table. An error loses no item.
//
// It is a merge sort. Go's stable sort compares more often, and each comparison may be a call into Lua.
func (l *State) Sort(t *Table, less Value) {
	l.CheckWritable(t)
	n := l.Len(t)
	l.Allocate(n * valueBytes)
	defer l.Free(n * valueBytes)
	s := sorter{l, t, less}
	s.sort(0, n, slices.Grow(make([]Value, 0, 16), n))
}

type sorter struct {
	state *State
	// table's list never shrinks, but less may make it move, so no slice of it is kept.
	table *Table
	less  Value
}

func (s *sorter) before(i, j int) bool {
	l, a, b := s.state, s.table.list[i], s.table.list[j]
	if s.less.IsNil() {
		l.Spend(2)
		return l.order(opLess, a, b)
	}
	return l.Call(s.less, a, b).Truth()
}

// sort orders list[from:to], with the help of an empty slice that has room for those items.
func (s *sorter) sort(from, to int, merged []Value) {
	if to-from < 2 {
		return
	}
	middle := (from + to) / 2
	s.sort(from, middle, merged)
	s.sort(middle, to, merged)
	t, left, right := s.table, from, middle
	for left < middle && right < to {
		if s.before(right, left) {
			merged, right = append(merged, t.list[right]), right+1
		} else {
			merged, left = append(merged, t.list[left]), left+1
		}
	}
	// What remains on the right is in its place already.
	s.state.Spend(1 + (to-from)/8)
	copy(t.list[from:], append(merged, t.list[left:middle]...))
	t.filled = max(t.filled, int32(to)) // in case less has cleared some
}
