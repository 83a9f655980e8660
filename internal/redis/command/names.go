package command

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
const memberOffset = partOffset + 4

func appendMember(dst, name []byte) []byte {
	return append(binary.BigEndian.AppendUint32(dst, uint32(xxhash.Sum64(name))), name...)
}

// getRow finds nothing once the request must not go on. Each name that is looked up takes
// memory, so this bounds it whether or not the caller's loop looks at the limits.
func (c *collection) getRow(p part, name []byte) ([]byte, bool) {
	if c.x.exceeded() != nil {
		return nil, false
	}
	c.x.rowKey = appendMember(c.id.appendKey(c.x.rowKey[:0], c.hash, p), name)
	return c.x.get(c.x.rowKey)
}

// putRow takes the length of the value that the row had, or -1.
func (c *collection) putRow(p part, name, value []byte, oldLen int) {
	keyLen, oldSize := memberOffset+len(name), 0
	if oldLen >= 0 {
		oldSize = keyLen + oldLen
		c.bytes += len(value) - oldLen
	} else {
		c.rows[p]++
		c.bytes += len(name) + len(value)
	}
	row := append(appendMember(c.newRow(p, 4+len(name)+len(value)), name), value...)
	c.x.put(row[:keyLen:keyLen], row[keyLen:], oldSize)
}

func (c *collection) deleteRow(p part, name []byte, oldLen int) {
	c.x.delete(appendMember(c.newRow(p, 4+len(name)), name), memberOffset+len(name)+oldLen)
	c.rows[p]--
	c.bytes -= len(name) + oldLen
}

// A visitor takes members until it returns false. It must not write, or keep the slices.
type visitor func(position uint32, name, value []byte) bool

// positions is how many there are.
const positions = 1 << 32

// scanRows visits the rows from one position up to another.
func (c *collection) scanRows(p part, from, to uint64, visit visitor) {
	span := c.id.span(c.hash, p, p+1)
	if to < positions {
		span.Hi = binary.BigEndian.AppendUint32(slices.Clone(span.Lo), uint32(to))
	}
	span.Lo = binary.BigEndian.AppendUint32(span.Lo, uint32(from))
	c.x.scan(span, func(key, value []byte) bool {
		c.x.work += 1 + (len(key)+len(value))/workBytes
		return visit(binary.BigEndian.Uint32(key[partOffset:]), key[memberOffset:], value) && c.x.exceeded() == nil
	})
}

func (c *collection) scanInline(visit visitor) {
	for r := codec.NewReader(c.inline); r.More() && visit(0, r.Bytes(), r.Bytes()); {
		continue
	}
}

// values counts the names that have a value, expired or not.
func (c *collection) values() int {
	n := c.rows[valuePart]
	c.scanInline(func(uint32, []byte, []byte) bool { n++; return true })
	return n
}

// named is the part in which members are looked up.
func (c *collection) named() part {
	if c.family == sortedSetKind {
		return scorePart
	}
	return valuePart
}

// scan visits all the members, with a hash's values or a sorted set's scores.
func (c *collection) scan(visit visitor) {
	if c.hasDetached() || c.mostlyLapsed() {
		c.scanRanks(0, c.len(), visit)
	} else {
		c.scanBetween(0, positions, visit, nil)
	}
}

// mostlyLapsed reports whether most of a hash's fields have expired, and the order has all the others.
func (c *collection) mostlyLapsed() bool {
	return c.lapsed > 0 && c.lapsed > c.len() && c.ordered() == c.values()
}

// scanRanks visits the members from one rank up to another, all at position zero. The order
// leads to them past any number of removed or expired ones, for which a hash has no rank.
func (c *collection) scanRanks(lo, hi int, visit visitor) {
	c.each(c.lapsed+lo, c.lapsed+hi, false, func(item []byte) bool {
		name, value := item[scoreLen:], item[:scoreLen]
		if c.family == hashKind {
			value, _ = c.storedValue(name)
		}
		return visit(0, name, value)
	})
}

// scanBetween visits the members from one position up to another. Those in the key's row are all at
// position zero, and always visited. Pass, unless it is nil, says whether to go on past a row that is no member.
func (c *collection) scanBetween(from, to uint64, visit visitor, pass func(position uint32) bool) {
	live := visit
	if c.lapsed > 0 || c.hasDetached() {
		live = func(position uint32, name, value []byte) bool {
			if c.hasLapsed(name) || (c.hasDetached() && !c.holds(scoreOf(value).item(name))) {
				return pass == nil || pass(position)
			}
			return visit(position, name, value)
		}
	}
	switch p := c.named(); {
	case pass == nil && c.lapsed > 0 && c.lapsed > c.len() && c.rows[valuePart] > 0 && c.rows[scorePart] > 0:
		c.scanPastLapsed(from, to, visit)
	case c.rows[p] > 0:
		c.scanRows(p, from, to, live)
	case p == scorePart:
		c.scanRanks(0, c.ordered(), visit)
	default:
		c.scanInline(live)
	}
}

// findInline returns a name's value and its extent in inline, or inline's end.
func (c *collection) findInline(name []byte) (value []byte, start, end int) {
	for r := codec.NewReader(c.inline); r.More(); start = end {
		other, value := r.Bytes(), r.Bytes()
		end += entryLen(other) + entryLen(value)
		if bytes.Equal(other, name) {
			return value, start, end
		}
	}
	return nil, len(c.inline), len(c.inline)
}

func entryLen(b []byte) int {
	var length [binary.MaxVarintLen64]byte
	return binary.PutUvarint(length[:], uint64(len(b))) + len(b)
}

// spliceInline replaces an extent of inline.
func (c *collection) spliceInline(start, end int, entry ...[]byte) {
	var buffer [inlineBytes]byte
	encoded := buffer[:0]
	for _, b := range entry {
		encoded = codec.AppendBytes(encoded, b)
	}
	if c.x.work++; !c.ownsInline {
		own := c.x.inline[:0] // only one hash is changed at a time, but SMOVE changes two sets
		if c.family != hashKind {
			own = make([]byte, 0, len(c.inline)+len(encoded))
		}
		c.inline, c.ownsInline = append(own, c.inline...), true
	}
	if c.inline = slices.Replace(c.inline, start, end, encoded...); c.family == hashKind {
		c.x.inline = c.inline
	}
}

// storedValue returns a name's value, expired or not. It is valid until the next change.
func (c *collection) storedValue(name []byte) ([]byte, bool) {
	if c.rows[valuePart] > 0 {
		return c.getRow(valuePart, name)
	}
	c.x.work++
	value, start, end := c.findInline(name)
	return value, start < end
}

func (c *collection) hasLapsed(name []byte) bool {
	if c.lapsed == 0 {
		return false
	}
	at, expires := c.score(name)
	return expires && at <= score(lapsedUntil(c.x))
}

// get returns a field's value, or says whether a set has a member.
func (c *collection) get(name []byte) ([]byte, bool) {
	value, ok := c.storedValue(name)
	if !ok || c.hasLapsed(name) {
		return nil, false
	}
	return value, true
}

// set gives a name a value. A field that exists keeps its expiry.
func (c *collection) set(name, value []byte) (added bool, err error) {
	if len(name) > MaxKeyBytes {
		return false, errKeySize
	}
	if c.hasLapsed(name) {
		c.drop(name)
	}
	if c.rows[valuePart] == 0 {
		_, start, end := c.findInline(name)
		if len(c.inline)-(end-start)+entryLen(name)+entryLen(value) <= inlineBytes {
			c.spliceInline(start, end, name, value)
			c.changed = true
			return start == end, nil
		}
		// They never move back, so a hash that hovers at the limit does not move on every write.
		c.scanInline(func(_ uint32, name, value []byte) bool {
			c.putRow(valuePart, name, value, -1)
			return true
		})
		c.inline = nil
	}
	oldLen := -1
	if old, existed := c.storedValue(name); existed {
		oldLen = len(old)
	}
	c.putRow(valuePart, name, value, oldLen)
	c.changed = true
	return oldLen < 0, c.x.exceeded()
}

// unset removes a member of a hash, set or sorted set, and reports whether it was there.
func (c *collection) unset(name []byte) bool {
	if c.family == sortedSetKind {
		return c.unscore(name)
	}
	return !c.hasLapsed(name) && c.drop(name)
}

// drop removes a value, expired or not, and its expiry.
func (c *collection) drop(name []byte) bool {
	old, ok := c.storedValue(name)
	if !ok {
		return false
	}
	if c.hasLapsed(name) {
		c.lapsed, c.lostLapsed = c.lapsed-1, true
	}
	if c.rows[valuePart] > 0 {
		c.deleteRow(valuePart, name, len(old))
	} else {
		_, start, end := c.findInline(name)
		c.spliceInline(start, end)
	}
	c.unscore(name)
	c.changed = true
	return true
}
