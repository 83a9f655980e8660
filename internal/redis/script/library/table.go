package library

import "github.com/spotkv/spotkv/internal/redis/script/lua"

func tableFunctions() Functions {
	return Functions{
		"concat": concat, "insert": insert, "remove": remove, "sort": sort, "maxn": maxKey, "foreach": forEach, "foreachi": forEachItem,
		"getn": func(c lua.Call) int { return c.Push(lua.Int(c.Len(c.Table(1)))) },
		"setn": func(c lua.Call) int {
			c.Errorf("'setn' is obsolete")
			return 0
		},
	}
}

// list is the table in a function's first argument, seen by index.
type list struct {
	lua.Call
	table *lua.Table
}

func listOf(c lua.Call) list          { return list{c, c.Table(1)} }
func (t list) at(i int) lua.Value     { return t.RawGet(t.table, lua.Int(i)) }
func (t list) set(i int, v lua.Value) { t.RawSet(t.table, lua.Int(i), v) }
func (t list) length() int            { return t.Len(t.table) }

func concat(c lua.Call) int {
	separator, t, b := lua.Optional(c, lua.Call.Text, 2, ""), listOf(c), c.Buffer()
	for i, last := optionalInt(c, 3, 1), optionalInt(c, 4, t.length()); i <= last; i++ {
		s, ok := c.ToText(t.at(i))
		if !ok {
			c.Errorf("invalid value (%s) at index %d in table for 'concat'", t.at(i).Type(), i)
		}
		if b.Add(s); i < last {
			b.Add(separator)
		}
	}
	return c.Push(b.Value())
}

func insert(c lua.Call) int {
	t := listOf(c)
	at := t.length() + 1
	if c.N == 3 {
		to := c.Int(2)
		if at > to {
			t.set(at, t.at(at-1)) // which may grow the array
			c.Shift(t.table, to, at-2, 1)
		}
		at = to
	} else if c.N != 2 {
		c.Errorf("wrong number of arguments to 'insert'")
	}
	t.set(at, c.Arg(c.N))
	return 0
}

func remove(c lua.Call) int {
	t := listOf(c)
	last := t.length()
	at := optionalInt(c, 2, last)
	if at < 1 || at > last {
		return 0
	}
	removed := t.at(at)
	c.Shift(t.table, at+1, last, -1)
	t.set(last, lua.Nil)
	return c.Push(removed)
}

func maxKey(c lua.Call) int {
	highest := 0.0
	for key := range c.Pairs(c.Table(1)) {
		if n, ok := key.Number(); ok && n > highest {
			highest = n
		}
	}
	return c.Push(lua.Number(highest))
}

func forEach(c lua.Call) int {
	t, f := c.Table(1), c.Function(2)
	for key, value := range c.Pairs(t) {
		if result := c.Call(f, key, value); !result.IsNil() {
			return c.Push(result)
		}
	}
	return 0
}

func forEachItem(c lua.Call) int {
	t, f := listOf(c), c.Function(2)
	for i := range t.length() {
		if result := c.Call(f, lua.Int(i+1), t.at(i+1)); !result.IsNil() {
			return c.Push(result)
		}
	}
	return 0
}

// sorter is a quicksort that takes the median of three. It is not stable, so
// its comparisons and swaps must be the reference library's, in the same order.
type sorter struct {
	list
	order lua.Value
}

func sort(c lua.Call) int {
	s := sorter{listOf(c), lua.Optional(c, lua.Call.Function, 2, lua.Nil)}
	s.sort(1, s.length())
	return 0
}

func (s *sorter) less(a, b lua.Value) bool {
	if s.order.IsNil() {
		return s.Less(a, b)
	}
	return s.Call.Call(s.order, a, b).Truth()
}

// exchange stores two values that were read from i and j in each other's place.
func (s *sorter) exchange(i, j int, fromI, fromJ lua.Value) {
	s.set(i, fromJ)
	s.set(j, fromI)
}

// arrange swaps the items at i and j if that at j is less, and reports whether it did.
func (s *sorter) arrange(i, j int) bool {
	a, b := s.at(i), s.at(j)
	swap := s.less(b, a)
	if swap {
		s.exchange(i, j, a, b)
	}
	return swap
}

func (s *sorter) sort(low, high int) {
	for low < high {
		if s.arrange(low, high); high-low == 1 {
			return
		}
		middle := (low + high) / 2
		if !s.arrange(low, middle) {
			s.arrange(middle, high)
		}
		if high-low == 2 {
			return
		}
		// Only the smaller part takes stack.
		if pivot := s.partition(low, middle, high); pivot-low < high-pivot {
			s.sort(low, pivot-1)
			low = pivot + 1
		} else {
			s.sort(pivot+1, high)
			high = pivot - 1
		}
	}
}

// partition returns where the item from the middle ends up.
func (s *sorter) partition(low, middle, high int) int {
	pivot := s.at(middle)
	s.exchange(middle, high-1, pivot, s.at(high-1))
	for i, j := low+1, high-2; ; i, j = i+1, j-1 {
		for ; s.less(s.at(i), pivot); i++ {
			s.checkOrder(i <= high)
		}
		for ; s.less(pivot, s.at(j)); j-- {
			s.checkOrder(j >= low)
		}
		if j < i {
			s.exchange(high-1, i, s.at(high-1), s.at(i))
			return i
		}
		s.exchange(i, j, s.at(i), s.at(j))
	}
}

func (s *sorter) checkOrder(ok bool) {
	if !ok {
		s.Errorf("invalid order function for sorting")
	}
}
