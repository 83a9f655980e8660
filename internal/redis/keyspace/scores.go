package keyspace

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/spotkv/spotkv/internal/base/eval"
)

// Score is what a sorted set's members are ordered by, or when a hash's field
// expires. An item of the order is the score and then the name, and so sorts as bytes.
// Once the order has outgrown its root, each name also has a row with its score.
type Score uint64

// ScoreLen is the length of the score in an item.
const ScoreLen = 8

// ToScore keeps the order of numbers. Minus zero becomes zero.
func ToScore(f float64) Score {
	bits := math.Float64bits(f + 0)
	if f < 0 {
		return Score(^bits)
	}
	return Score(bits | 1<<63)
}

// Float is the opposite of ToScore.
func (s Score) Float() float64 {
	if s < 1<<63 {
		return math.Float64frombits(^uint64(s))
	}
	return math.Float64frombits(uint64(s) &^ (1 << 63))
}

// ScoreOf returns the score that an item starts with.
func ScoreOf(item []byte) Score { return Score(binary.BigEndian.Uint64(item)) }

// Item returns the item of the order for a name with this score.
func (s Score) Item(name []byte) []byte {
	return append(binary.BigEndian.AppendUint64(make([]byte, 0, ScoreLen+len(name)), uint64(s)), name...)
}

// lookUpScore reads a name's row. One that is stored is not live if its item has been detached.
func (c *Collection) lookUpScore(name []byte) (s Score, stored, live bool) {
	value, stored := c.getRow(scorePart, name)
	if !stored {
		return 0, false, false
	}
	s = ScoreOf(value)
	return s, true, !c.HasDetached() || c.holds(s.Item(name))
}

// Score returns a sorted set's member's score, or the expiry of a hash's field, and false if there is none.
func (c *Collection) Score(name []byte) (s Score, ok bool) {
	if c.rows[scorePart] > 0 {
		if s, _, ok = c.lookUpScore(name); !ok {
			return 0, false
		}
		return s, true
	}
	if c.Ordered() == 0 {
		return 0, false
	}
	c.x.Work++
	for i := range c.top.items {
		if item := c.top.items[i].data; bytes.Equal(item[ScoreLen:], name) {
			return ScoreOf(item), true
		}
	}
	return 0, false
}

// RankOf counts the items that sort before one.
func (c *Collection) RankOf(item []byte) int {
	return c.Rank(func(other []byte) bool { return bytes.Compare(other, item) < 0 })
}

// SetScore adds a name to the order, or moves it.
func (c *Collection) SetScore(name []byte, s Score) error {
	if len(name) > MaxKeyBytes {
		return ErrKeySize
	}
	oldLen := -1
	if old, ok := c.Score(name); ok {
		if old == s {
			return nil
		}
		at := c.RankOf(old.Item(name))
		c.cut(at, at+1)
		oldLen = ScoreLen
	} else if c.HasDetached() {
		if _, stored := c.getRow(scorePart, name); stored {
			oldLen = ScoreLen
		}
	}
	if c.noting {
		c.noteScore(name, s)
	}
	item := s.Item(name)
	c.insert(c.RankOf(item), item)
	switch {
	case c.rows[scorePart] > 0:
		c.putRow(scorePart, name, item[:ScoreLen], oldLen)
	case c.top.height > 0:
		for _, item := range c.Slice(0, c.Ordered(), false) {
			c.putRow(scorePart, item[ScoreLen:], item[:ScoreLen], -1)
		}
	}
	return c.x.Exceeded()
}

// Unscore takes a name out of the order, and reports whether it was there.
func (c *Collection) Unscore(name []byte) bool {
	was := c.unscore(name)
	if was && c.noting && c.Family == SortedSetKind {
		c.noteRemoval(name)
	} else if was && c.noting {
		c.note("hpersist", []byte("fields"), Number(1), name)
	}
	return was
}

func (c *Collection) unscore(name []byte) bool {
	old, ok := c.Score(name)
	if ok {
		at := c.RankOf(old.Item(name))
		if c.cut(at, at+1); c.rows[scorePart] > 0 {
			c.deleteRow(scorePart, name, ScoreLen)
		}
	}
	return ok
}

// RemoveRanks removes a list's or sorted set's members from one rank up to another.
func (c *Collection) RemoveRanks(lo, hi int) {
	if lo < hi && c.Family == SortedSetKind && c.x.Observer != nil {
		c.x.Observer.RemovesRanks(c, lo, hi)
	}
	switch {
	case lo >= hi:
		return
	case hi-lo == c.Ordered():
		c.Clear()
		return
	case c.noting:
		c.noteRanks(lo, hi)
	}
	switch large := c.isLarge(lo, hi); {
	case large && c.RebuildFrom(RankRange{0, lo}, RankRange{hi, c.Ordered()}):
		return
	case large:
		c.detach(lo, hi)
		return
	case c.rows[scorePart] > 0:
		if ForEach(c.x, c.Slice(lo, hi, false), func(item []byte) error {
			c.deleteRow(scorePart, item[ScoreLen:], ScoreLen)
			return nil
		}) != nil {
			return // and commit will fail
		}
	}
	c.cut(lo, hi)
}

// isLarge reports whether a range is too much to remove member by member. Each deleted score has its member's name in its key.
func (c *Collection) isLarge(lo, hi int) bool {
	left := 2 << 20
	if hi-lo > LightWork || c.rows[scorePart] == 0 || min(c.Bytes, (hi-lo)*MaxKeyBytes) <= left {
		return hi-lo > LightWork
	}
	c.Each(lo, hi, false, func(item []byte) bool {
		left -= len(item)
		return left >= 0
	})
	return left < 0
}

// RankRange is the ranks from Lo up to Hi.
type RankRange struct{ Lo, Hi int }

// RebuildFrom removes all of a list or sorted set but some ranges, by writing those anew and leaving
// the old rows to the sweep. It does nothing, and reports false, if what stays is the larger part,
// is too much to write, or is so much that detaching the rest is cheaper.
func (c *Collection) RebuildFrom(stay ...RankRange) bool {
	count, left := 0, eval.MaxChangeBytes/2
	for _, r := range stay {
		count += r.Hi - r.Lo
	}
	if c.Family == SortedSetKind {
		left /= 2 // each member is written twice
	}
	if left -= count * itemBytes; left < 0 || 2*count >= c.Ordered() || count > LightWork {
		return false
	}
	var items [][]byte
	for _, r := range stay {
		c.Each(r.Lo, r.Hi, false, func(item []byte) bool {
			items, left = append(items, item), left-len(item)
			return left >= 0
		})
	}
	if left < 0 {
		return false
	}
	c.Clear()
	c.refill(items)
	return true
}

// refill puts items of the order, in that order, into an empty list, stream or sorted set.
func (c *Collection) refill(items [][]byte) {
	_ = ForEach(c.x, items, func(item []byte) error { // a limit fails the commit
		if c.x.Held += SliceBytes + len(item); c.Family != SortedSetKind {
			c.Push(item, Right)
			return nil
		}
		return c.SetScore(item[ScoreLen:], ScoreOf(item))
	})
}

// Len counts the ranks.
func (r RankRange) Len() int { return r.Hi - r.Lo }

// Edge returns up to n of the ranks at the start, or at the end.
func (r RankRange) Edge(n int64, last bool) RankRange {
	if n = min(n, int64(r.Len())); last {
		return RankRange{r.Hi - int(n), r.Hi}
	}
	return RankRange{r.Lo, r.Lo + int(n)}
}
