package keyspace

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/spotkv/spotkv/internal/base/codec"
)

// This file finds a collection's members by name.
//
// A member's row is named by its position, a hash of its name, and then by the name.
// The position serves as a cursor, and as a way to a random member.

// MemberOffset is where a member's name starts in the key of its row.
const MemberOffset = PartOffset + 4

func appendMember(dst, name []byte) []byte {
	return append(binary.BigEndian.AppendUint32(dst, uint32(xxhash.Sum64(name))), name...)
}

// getRow finds nothing once the request must not go on. Each name that is looked up takes
// memory, so this bounds it whether or not the caller's loop looks at the limits.
func (c *Collection) getRow(p part, name []byte) ([]byte, bool) {
	if c.x.Exceeded() != nil {
		return nil, false
	}
	c.x.rowKey = appendMember(c.ID.appendKey(c.x.rowKey[:0], c.Hash, p), name)
	return c.x.GetRow(c.x.rowKey)
}

// putRow takes the length of the value that the row had, or -1.
func (c *Collection) putRow(p part, name, value []byte, oldLen int) {
	keyLen, oldSize := MemberOffset+len(name), 0
	if oldLen >= 0 {
		oldSize = keyLen + oldLen
		c.Bytes += len(value) - oldLen
	} else {
		c.rows[p]++
		c.Bytes += len(name) + len(value)
	}
	row := append(appendMember(c.newRow(p, 4+len(name)+len(value)), name), value...)
	c.x.put(row[:keyLen:keyLen], row[keyLen:], oldSize)
}

func (c *Collection) deleteRow(p part, name []byte, oldLen int) {
	c.x.delete(appendMember(c.newRow(p, 4+len(name)), name), MemberOffset+len(name)+oldLen)
	c.rows[p]--
	c.Bytes -= len(name) + oldLen
}

// Member is a name, with a hash's value or a sorted set's score.
type Member struct{ Name, Value []byte }

// A Visitor takes members until it returns false. It must not write, or keep the slices.
type Visitor func(position uint32, name, value []byte) bool

// Positions is how many positions there are.
const Positions = 1 << 32

// scanRows visits the rows from one position up to another.
func (c *Collection) scanRows(p part, from, to uint64, visit Visitor) {
	span := c.ID.span(c.Hash, p, p+1)
	if to < Positions {
		span.Hi = binary.BigEndian.AppendUint32(slices.Clone(span.Lo), uint32(to))
	}
	span.Lo = binary.BigEndian.AppendUint32(span.Lo, uint32(from))
	c.x.ScanRows(span, func(key, value []byte) bool {
		c.x.Work += 1 + (len(key)+len(value))/WorkBytes
		return visit(binary.BigEndian.Uint32(key[PartOffset:]), key[MemberOffset:], value) && c.x.Exceeded() == nil
	})
}

func (c *Collection) scanInline(visit Visitor) {
	for r := codec.NewReader(c.Inline); r.More() && visit(0, r.Bytes(), r.Bytes()); {
		continue
	}
}

// Values counts the names that have a value, expired or not.
func (c *Collection) Values() int {
	n := c.rows[valuePart]
	c.scanInline(func(uint32, []byte, []byte) bool { n++; return true })
	return n
}

// named is the part in which members are looked up.
func (c *Collection) named() part {
	if c.Family == SortedSetKind {
		return scorePart
	}
	return valuePart
}

// Scan visits all the members, with a hash's values or a sorted set's scores.
func (c *Collection) Scan(visit Visitor) {
	if c.HasDetached() || c.mostlyLapsed() {
		c.scanRanks(0, c.Len(), visit)
	} else {
		c.ScanBetween(0, Positions, visit, nil)
	}
}

// mostlyLapsed reports whether most of a hash's fields have expired, and the order has all the others.
func (c *Collection) mostlyLapsed() bool {
	return c.lapsed > 0 && c.lapsed > c.Len() && c.Ordered() == c.Values()
}

// scanRanks visits the members from one rank up to another, all at position zero. The order
// leads to them past any number of removed or expired ones, for which a hash has no rank.
func (c *Collection) scanRanks(lo, hi int, visit Visitor) {
	c.Each(c.lapsed+lo, c.lapsed+hi, false, func(item []byte) bool {
		name, value := item[ScoreLen:], item[:ScoreLen]
		if c.Family == HashKind {
			value, _ = c.storedValue(name)
		}
		return visit(0, name, value)
	})
}

// ScanBetween visits the members from one position up to another. Those in the key's row are all at
// position zero, and always visited. Pass, unless it is nil, says whether to go on past a row that is no member.
func (c *Collection) ScanBetween(from, to uint64, visit Visitor, pass func(position uint32) bool) {
	live := visit
	if c.lapsed > 0 || c.HasDetached() {
		live = func(position uint32, name, value []byte) bool {
			if c.hasLapsed(name) || (c.HasDetached() && !c.holds(ScoreOf(value).Item(name))) {
				return pass == nil || pass(position)
			}
			return visit(position, name, value)
		}
	}
	switch p := c.named(); {
	case pass == nil && c.lapsed > 0 && c.lapsed > c.Len() && c.rows[valuePart] > 0 && c.rows[scorePart] > 0:
		c.scanPastLapsed(from, to, visit)
	case c.rows[p] > 0:
		c.scanRows(p, from, to, live)
	case p == scorePart:
		c.scanRanks(0, c.Ordered(), visit)
	default:
		c.scanInline(live)
	}
}

// findInline returns a name's value and its extent in inline, or inline's end.
func (c *Collection) findInline(name []byte) (value []byte, start, end int) {
	for r := codec.NewReader(c.Inline); r.More(); start = end {
		other, value := r.Bytes(), r.Bytes()
		end += entryLen(other) + entryLen(value)
		if bytes.Equal(other, name) {
			return value, start, end
		}
	}
	return nil, len(c.Inline), len(c.Inline)
}

func entryLen(b []byte) int {
	var length [binary.MaxVarintLen64]byte
	return binary.PutUvarint(length[:], uint64(len(b))) + len(b)
}

// spliceInline replaces an extent of inline.
func (c *Collection) spliceInline(start, end int, entry ...[]byte) {
	var buffer [InlineBytes]byte
	encoded := buffer[:0]
	for _, b := range entry {
		encoded = codec.AppendBytes(encoded, b)
	}
	if c.x.Work++; !c.ownsInline {
		own := c.x.inline[:0] // only one hash is changed at a time, but SMOVE changes two sets
		if c.Family != HashKind {
			own = make([]byte, 0, len(c.Inline)+len(encoded))
		}
		c.Inline, c.ownsInline = append(own, c.Inline...), true
	}
	if c.Inline = slices.Replace(c.Inline, start, end, encoded...); c.Family == HashKind {
		c.x.inline = c.Inline
	}
}

// storedValue returns a name's value, expired or not. It is valid until the next change.
func (c *Collection) storedValue(name []byte) ([]byte, bool) {
	if c.rows[valuePart] > 0 {
		return c.getRow(valuePart, name)
	}
	c.x.Work++
	value, start, end := c.findInline(name)
	return value, start < end
}

func (c *Collection) hasLapsed(name []byte) bool {
	if c.lapsed == 0 {
		return false
	}
	at, expires := c.Score(name)
	return expires && at <= Score(c.x.LapsedUntil())
}

// Get returns a field's value, or says whether a set has a member.
func (c *Collection) Get(name []byte) ([]byte, bool) {
	value, ok := c.storedValue(name)
	if !ok || c.hasLapsed(name) {
		return nil, false
	}
	return value, true
}

// Set gives a name a value. A field that exists keeps its expiry.
func (c *Collection) Set(name, value []byte) (added bool, err error) {
	if len(name) > MaxKeyBytes {
		return false, ErrKeySize
	}
	if c.hasLapsed(name) {
		c.Drop(name)
	}
	if c.noting {
		c.noteValue(name, value)
	}
	if c.rows[valuePart] == 0 {
		_, start, end := c.findInline(name)
		if len(c.Inline)-(end-start)+entryLen(name)+entryLen(value) <= InlineBytes {
			c.spliceInline(start, end, name, value)
			c.Changed = true
			return start == end, nil
		}
		// They never move back, so a hash that hovers at the limit does not move on every write.
		c.scanInline(func(_ uint32, name, value []byte) bool {
			c.putRow(valuePart, name, value, -1)
			return true
		})
		c.Inline = nil
	}
	oldLen := -1
	if old, existed := c.storedValue(name); existed {
		oldLen = len(old)
	}
	c.putRow(valuePart, name, value, oldLen)
	c.Changed = true
	return oldLen < 0, c.x.Exceeded()
}

// Unset removes a member of a hash, set or sorted set, and reports whether it was there.
func (c *Collection) Unset(name []byte) bool {
	if c.Family == SortedSetKind {
		return c.Unscore(name)
	}
	return !c.hasLapsed(name) && c.Drop(name)
}

// Drop removes a value, expired or not, and its expiry.
func (c *Collection) Drop(name []byte) bool {
	old, ok := c.storedValue(name)
	if !ok {
		return false
	}
	if c.hasLapsed(name) {
		c.lapsed, c.LostLapsed = c.lapsed-1, true
	}
	if c.rows[valuePart] > 0 {
		c.deleteRow(valuePart, name, len(old))
	} else {
		_, start, end := c.findInline(name)
		c.spliceInline(start, end)
	}
	c.unscore(name)
	c.noteRemoval(name)
	c.Changed = true
	return true
}

// UnsetDrawn is Unset for a member of a set that Sample has given. That has read its row, so it need not be looked up.
func (c *Collection) UnsetDrawn(name []byte) {
	if c.rows[valuePart] == 0 {
		c.Unset(name)
		return
	}
	c.deleteRow(valuePart, name, 0)
	c.noteRemoval(name)
	c.Changed = true
}

// IsMemberRow reports whether one of the collection's rows names a member, after MemberOffset.
func (c *Collection) IsMemberRow(key []byte) bool { return part(key[PartOffset-1]) == c.named() }

// StoredFields counts a hash's fields, expired or not.
func StoredFields(rec *Record) int {
	var c Collection
	c.Shape, _ = rec.DecodeShape()
	return c.Values()
}

// Add adds a member to a set. One that is there already is no change, so the key keeps its stamp.
func (c *Collection) Add(name []byte) (added bool, err error) {
	if _, exists := c.Get(name); exists {
		return false, nil
	}
	return c.Set(name, nil)
}
