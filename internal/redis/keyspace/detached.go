package keyspace

import (
	"bytes"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A large range of a list or sorted set is removed by detaching it: the nodes that lie wholly within
// it leave the order unread, and hang under shape.detached until the sweep has deleted them.
// Until then a sorted set still has the rows with their scores, so such a row counts only if
// the order has its item too.

// dueAtOnce is the due of a collection that has detached nodes, by which the sweep finds it.
const dueAtOnce cluster.Millis = 1

// HasDetached reports whether the collection still stores members that were removed as a range.
func (s *Shape) HasDetached() bool { return s.detached.count > 0 }

// detach removes the members from one rank up to another, at a cost that does not grow with them.
func (c *Collection) detach(lo, hi int) {
	bundle := &node{height: 1} // of which only matters that it is no leaf
	c.cutUnder(c.top, lo, hi, bundle)
	if c.mendRoot(); len(bundle.items) == 0 {
		return
	}
	if c.HasDetached() {
		bundle.items = append(bundle.items, c.detached)
	}
	c.detached = c.newChild(bundle)
}

// holds reports whether the order has an item. It keeps no leaf, since one request may ask for many.
func (c *Collection) holds(data []byte) bool {
	if c.Ordered() == 0 {
		return false
	}
	for n := c.top; ; {
		i, found := slices.BinarySearchFunc(n.items, data, func(it item, data []byte) int { return bytes.Compare(it.data, data) })
		switch {
		case found || i == 0 || n.height == 0:
			return found
		case n.height == 1:
			n = c.peek(&n.items[i-1])
		default:
			n = c.child(&n.items[i-1])
		}
	}
}

// removeDetached deletes some of a key's detached rows, at least one, and reports whether that was all.
func (s *sweeper) removeDetached(c *Collection) (done bool) {
	if !c.HasDetached() {
		return true
	}
	s.removeUnder(c, &c.detached)
	// Each range hangs under the next, so the way to the first leaf would grow ever longer.
	for c.HasDetached() && c.detached.child != nil && c.detached.child.height > 0 && len(c.detached.child.items) == 1 {
		only := c.detached.child.items[0]
		c.freeNode(&c.detached)
		c.detached = only
	}
	c.Changed = true
	return !c.HasDetached()
}

func (s *sweeper) removeUnder(c *Collection, it *item) {
	n := c.child(it)
	for more := true; more && len(n.items) > 0; more = s.room() > 0 && s.members > 0 {
		if first := &n.items[0]; n.height > 0 {
			if s.removeUnder(c, first); first.count > 0 {
				break
			}
		} else if c.Family == SortedSetKind {
			name := first.data[ScoreLen:]
			// The member may have been added again since, and even removed again.
			if _, stored, live := c.lookUpScore(name); stored && !live {
				c.deleteRow(scorePart, name, ScoreLen)
			}
			s.members--
		}
		n.items = n.items[1:]
	}
	if len(n.items) == 0 {
		c.freeNode(it)
	} else {
		c.summarize(it)
	}
}
