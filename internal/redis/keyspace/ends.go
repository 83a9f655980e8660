package keyspace

// The two ends of a list.
const (
	Left  = false
	Right = true
)

// Push adds an element at one end of a list. It keeps the element until Commit.
func (c *Collection) Push(element []byte, atRight bool) {
	if atRight {
		c.note("rpush", element)
		c.insert(c.Ordered(), element)
	} else {
		c.note("lpush", element)
		c.insert(0, element)
	}
}

// Edge returns the ranks of up to n members at the start, or at the end.
func (c *Collection) Edge(n int64, last bool) (lo, hi int) {
	total := c.Ordered()
	if hi = int(min(n, int64(total))); last {
		return total - hi, total
	}
	return 0, hi
}

// Pop removes up to n members from one end, and returns them from the outside in.
func (c *Collection) Pop(n int64, last bool) [][]byte {
	lo, hi := c.Edge(n, last)
	items := c.Slice(lo, hi, last)
	c.RemoveRanks(lo, hi)
	return items
}
