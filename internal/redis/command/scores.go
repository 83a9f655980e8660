package command

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/spotkv/spotkv/internal/base/eval"
)

// score is what a sorted set's members are ordered by, or when a hash's field
// expires. An item of the order is the score and then the name, and so sorts as bytes.
// Once the order has outgrown its root, each name also has a row with its score.
type score uint64

const scoreLen = 8

// toScore keeps the order of numbers. Minus zero becomes zero.
func toScore(f float64) score {
	bits := math.Float64bits(f + 0)
	if f < 0 {
		return score(^bits)
	}
	return score(bits | 1<<63)
}

func (s score) float() float64 {
	if s < 1<<63 {
		return math.Float64frombits(^uint64(s))
	}
	return math.Float64frombits(uint64(s) &^ (1 << 63))
}

func scoreOf(item []byte) score { return score(binary.BigEndian.Uint64(item)) }

func (s score) item(name []byte) []byte {
	return append(binary.BigEndian.AppendUint64(make([]byte, 0, scoreLen+len(name)), uint64(s)), name...)
}

// lookUpScore reads a name's row. One that is stored is not live if its item has been detached.
func (c *collection) lookUpScore(name []byte) (s score, stored, live bool) {
	value, stored := c.getRow(scorePart, name)
	if !stored {
		return 0, false, false
	}
	s = scoreOf(value)
	return s, true, !c.hasDetached() || c.holds(s.item(name))
}

func (c *collection) score(name []byte) (s score, ok bool) {
	if c.rows[scorePart] > 0 {
		if s, _, ok = c.lookUpScore(name); !ok {
			return 0, false
		}
		return s, true
	}
	if c.ordered() == 0 {
		return 0, false
	}
	c.x.work++
	for i := range c.top.items {
		if item := c.top.items[i].data; bytes.Equal(item[scoreLen:], name) {
			return scoreOf(item), true
		}
	}
	return 0, false
}

// rankOf counts the items that sort before one.
func (c *collection) rankOf(item []byte) int {
	return c.rank(func(other []byte) bool { return bytes.Compare(other, item) < 0 })
}

// setScore adds a name to the order, or moves it.
func (c *collection) setScore(name []byte, s score) error {
	if len(name) > MaxKeyBytes {
		return errKeySize
	}
	oldLen := -1
	if old, ok := c.score(name); ok {
		if old == s {
			return nil
		}
		at := c.rankOf(old.item(name))
		c.cut(at, at+1)
		oldLen = scoreLen
	} else if c.hasDetached() {
		if _, stored := c.getRow(scorePart, name); stored {
			oldLen = scoreLen
		}
	}
	item := s.item(name)
	c.insert(c.rankOf(item), item)
	switch {
	case c.rows[scorePart] > 0:
		c.putRow(scorePart, name, item[:scoreLen], oldLen)
	case c.top.height > 0:
		for _, item := range c.slice(0, c.ordered(), false) {
			c.putRow(scorePart, item[scoreLen:], item[:scoreLen], -1)
		}
	}
	return c.x.exceeded()
}

// unscore takes a name out of the order, and reports whether it was there.
func (c *collection) unscore(name []byte) bool {
	old, ok := c.score(name)
	if ok {
		at := c.rankOf(old.item(name))
		if c.cut(at, at+1); c.rows[scorePart] > 0 {
			c.deleteRow(scorePart, name, scoreLen)
		}
	}
	return ok
}

// removeRanks removes a list's or sorted set's members from one rank up to another.
func (c *collection) removeRanks(lo, hi int) {
	switch {
	case lo >= hi:
		return
	case hi-lo == c.ordered():
		c.clear()
		return
	}
	switch large := c.isLarge(lo, hi); {
	case large && c.rebuildFrom(rankRange{0, lo}, rankRange{hi, c.ordered()}):
		return
	case large:
		c.detach(lo, hi)
		return
	case c.rows[scorePart] > 0:
		if forEach(c.x, c.slice(lo, hi, false), func(item []byte) error {
			c.deleteRow(scorePart, item[scoreLen:], scoreLen)
			return nil
		}) != nil {
			return // and commit will fail
		}
	}
	c.cut(lo, hi)
}

// isLarge reports whether a range is too much to remove member by member. Each deleted score has its member's name in its key.
func (c *collection) isLarge(lo, hi int) bool {
	left := 2 << 20
	if hi-lo > lightWork || c.rows[scorePart] == 0 || min(c.bytes, (hi-lo)*MaxKeyBytes) <= left {
		return hi-lo > lightWork
	}
	c.each(lo, hi, false, func(item []byte) bool {
		left -= len(item)
		return left >= 0
	})
	return left < 0
}

// rankRange is the ranks from lo up to hi.
type rankRange struct{ lo, hi int }

// rebuildFrom removes all of a list or sorted set but some ranges, by writing those anew and leaving
// the old rows to the sweep. It does nothing, and reports false, if what stays is the larger part,
// is too much to write, or is so much that detaching the rest is cheaper.
func (c *collection) rebuildFrom(stay ...rankRange) bool {
	count, left := 0, eval.MaxChangeBytes/2
	for _, r := range stay {
		count += r.hi - r.lo
	}
	if c.family == sortedSetKind {
		left /= 2 // each member is written twice
	}
	if left -= count * itemBytes; left < 0 || 2*count >= c.ordered() || count > lightWork {
		return false
	}
	var items Args
	for _, r := range stay {
		c.each(r.lo, r.hi, false, func(item []byte) bool {
			items, left = append(items, item), left-len(item)
			return left >= 0
		})
	}
	if left < 0 {
		return false
	}
	c.clear()
	c.refill(items)
	return true
}

// refill puts items of the order, in that order, into an empty list, stream or sorted set.
func (c *collection) refill(items Args) {
	_ = forEach(c.x, items, func(item []byte) error { // a limit fails the commit
		if c.x.held += sliceBytes + len(item); c.family != sortedSetKind {
			c.push(item, right)
			return nil
		}
		return c.setScore(item[scoreLen:], scoreOf(item))
	})
}
