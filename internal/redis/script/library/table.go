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

func sort(c lua.Call) int {
	c.Sort(c.Table(1), lua.Optional(c, lua.Call.Function, 2, lua.Nil))
	return 0
}
