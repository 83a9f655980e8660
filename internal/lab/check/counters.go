package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"
)

// Counting is one atomic request on counters that begin at zero.
type Counting struct {
	Counts     []Count
	Outcome    Outcome
	Start, End time.Duration
	// Follows is the request before it on its connection, or nil. That binds only those that are Done.
	Follows *Counting
}

// Count reads a counter, perhaps after adding one to it. Value is the reply, if there was one.
type Count struct {
	Key, Value int
	Adds       bool
}

// Counters says why no single order of requests explains their replies, or returns nil. That order must keep to real time
// and to each connection's own. A counter's replies give its order away, so there is no search, and a history may have millions.
func Counters(history []*Counting) error {
	done := slices.DeleteFunc(slices.Clone(history), func(c *Counting) bool { return c.Outcome != Done })
	slices.SortStableFunc(done, func(a, b *Counting) int { return cmp.Compare(a.End, b.End) })
	order, uses, mayAdd := inTime(done), map[int][]use{}, map[int]int{}
	for i, c := range done {
		for _, count := range c.Counts {
			uses[count.Key] = append(uses[count.Key], use{count, i})
		}
	}
	for _, c := range history {
		for _, count := range c.Counts {
			if count.Adds && c.Outcome != Refused {
				mayAdd[count.Key]++
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(uses)) {
		if err := order.addCounter(uses[key], mayAdd[key]); err != nil {
			return err
		}
	}
	if stuck := order.firstUnplaced(); stuck >= 0 {
		return fmt.Errorf("no order explains the replies up to %+v", *done[stuck])
	}
	return nil
}

type use struct {
	Count
	request int
}

// precedence has, for each request and then for the moment of each one's end, what must come after it.
type precedence [][]int32

func (p precedence) add(first, then int) {
	if first != then {
		p[first] = append(p[first], int32(then))
	}
}

// inTime returns what the clock and the connections demand of requests that are sorted by their ends.
func inTime(done []*Counting) precedence {
	n, numbers := len(done), make(map[*Counting]int, len(done))
	for i, c := range done {
		numbers[c] = i
	}
	p := make(precedence, 2*n)
	for i, c := range done {
		p.add(i, n+i)
		p.add(n+max(i-1, 0), n+i)
		if ended := sort.Search(n, func(j int) bool { return done[j].End >= c.Start }); ended > 0 {
			p.add(n+ended-1, i)
		}
		earlier := c.Follows
		for earlier != nil && earlier.Outcome != Done {
			earlier = earlier.Follows
		}
		if earlier != nil {
			p.add(numbers[earlier], i)
		}
	}
	return p
}

// addCounter puts each use of a counter between the additions around it.
func (p precedence) addCounter(uses []use, mayAdd int) error {
	adds := slices.DeleteFunc(slices.Clone(uses), func(u use) bool { return !u.Adds })
	slices.SortFunc(adds, func(a, b use) int { return a.Value - b.Value })
	for _, u := range uses {
		next := sort.Search(len(adds), func(i int) bool { return adds[i].Value > u.Value })
		switch {
		case u.Value > mayAdd:
			return fmt.Errorf("counter %d is at %d after at most %d additions", u.Key, u.Value, mayAdd)
		case u.Adds && next > 1 && adds[next-2].Value == u.Value:
			return fmt.Errorf("two additions have brought counter %d to %d", u.Key, u.Value)
		case next > 0:
			p.add(adds[next-1].request, u.request)
		}
		if next < len(adds) {
			p.add(u.request, adds[next].request)
		}
	}
	return nil
}

// firstUnplaced returns the first request that is in a cycle or behind one, or -1.
func (p precedence) firstUnplaced() int {
	before := make([]int32, len(p))
	for _, later := range p {
		for _, i := range later {
			before[i]++
		}
	}
	var free []int32
	for i, n := range before {
		if n == 0 {
			free = append(free, int32(i))
		}
	}
	for ; len(free) > 0; free = free[1:] {
		for _, i := range p[free[0]] {
			if before[i]--; before[i] == 0 {
				free = append(free, i)
			}
		}
	}
	return slices.IndexFunc(before, func(n int32) bool { return n > 0 })
}
