package keyspace

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/spotkv/spotkv/internal/base/codec"
)

// A collection's order is a B+ tree in which a node knows how many items lie under
// each child. So a rank or index is as cheap to reach as a score, from either end,
// with lookups of single rows. The root lies in the key's row, and every other node
// in a row named by its number.
//
// A node is its height, and then for each item of a leaf the item behind its length,
// or for each child its number, count and first item. Lists leave that item empty, and streams its value.

// NodeBytes is the size past which a node is split. A change logs one node of each height.
const NodeBytes = 1024

// browsedBytes is about the most memory that the nodes of a collection take while it is browsing.
const browsedBytes = 256 << 10

type node struct {
	height  int // zero for a leaf
	items   []item
	stored  int // bytes of its row's value, or zero if it has no row
	members int // how many of those are a leaf's items
	dirty   bool
	// decoded is what it was decoded from, or nil if it has taken in items of another node.
	decoded []byte
}

type item struct {
	data   []byte // never changed, so it may be kept
	count  int    // one in a leaf
	number uint64
	child  *node // if it was loaded to be searched or changed
	// from and to are where it lies in its node's decoded, or zero once it has changed.
	from, to uint32
}

func (n *node) count() (total int) {
	for i := range n.items {
		total += n.items[i].count
	}
	return total
}

// itemBytes is the size of an item in memory.
const itemBytes = 56

func (n *node) memory() int { return itemBytes*(3+len(n.items)) + n.stored }

// memberBytes is the length of a leaf's items.
func (n *node) memberBytes() (total int) {
	for i := 0; i < len(n.items) && n.height == 0; i++ {
		total += len(n.items[i].data)
	}
	return total
}

// size is about the length of the encoded node.
func (n *node) size() int {
	size := len(n.items) * (1 + 5*min(n.height, 1))
	for i := range n.items {
		size += len(n.items[i].data)
	}
	return size
}

// overfull leaves both halves of an inner node two children, however long their items.
func (n *node) overfull() bool { return len(n.items) >= 2+2*min(n.height, 1) && n.size() > NodeBytes }

func (n *node) append(dst []byte) []byte {
	dst = codec.AppendUints(dst, uint64(n.height))
	for i := 0; i < len(n.items); i++ {
		it := &n.items[i]
		if it.to > 0 && n.decoded != nil { // a run of items is copied as it was
			for i+1 < len(n.items) && n.items[i+1].from == n.items[i].to {
				i++
			}
			dst = append(dst, n.decoded[it.from:n.items[i].to]...)
			continue
		}
		if n.height > 0 {
			dst = codec.AppendUints(dst, it.number, uint64(it.count))
		}
		dst = codec.AppendBytes(dst, it.data)
	}
	return dst
}

// decodeNode is most of what a command on a large collection costs, so it does without a codec.Reader.
func (c *Collection) decodeNode(b []byte) *node {
	n := c.x.nodes.borrow()
	height, at := uvarintAt(b, 0)
	items, members := c.x.nodes.scratch(n), 0
	for at < len(b) {
		from, number, count, size := at, uint64(0), uint64(1), uint64(0)
		if height > 0 {
			number, at = uvarintAt(b, at)
			count, at = uvarintAt(b, at)
		}
		size, at = uvarintAt(b, at)
		start := at
		if at += int(min(size, uint64(len(b)))); at <= len(b) {
			items = append(items, item{})
			it := &items[len(items)-1]
			it.data, it.count, it.number, it.from, it.to = b[start:at:at], int(count), number, uint32(from), uint32(at)
			members += at - start
		}
	}
	if c.x.nodes.fill(n, items); at > len(b) {
		c.Damaged = true
		return &node{}
	}
	if n.height, n.stored, n.decoded = int(height), len(b), b; height == 0 {
		n.members = members
	}
	c.x.Work += len(items) / 16
	return n
}

// uvarintAt returns the number at an offset, and the offset after it. That is past the end if the number is cut short.
func uvarintAt(b []byte, at int) (n uint64, next int) {
	for shift := uint(0); at < len(b); at, shift = at+1, shift+7 {
		if n |= uint64(b[at]&0x7f) << (shift & 63); b[at] < 0x80 {
			break
		}
	}
	return n, at + 1
}

// peek returns a child without keeping it, so that a long read holds few nodes. One
// that cannot be read, as on the event loop if it is not in memory, is an empty leaf.
func (c *Collection) peek(it *item) *node {
	if it.child != nil {
		return it.child
	}
	c.x.rowKey = binary.AppendUvarint(c.ID.appendKey(c.x.rowKey[:0], c.Hash, orderPart), it.number)
	value, _ := c.x.GetRow(c.x.rowKey)
	return c.decodeNode(value)
}

func (c *Collection) child(it *item) *node {
	if it.child == nil {
		it.child = c.peek(it)
		c.keep(it.child)
	}
	return it.child
}

// keep accounts for a node that stays in memory.
func (c *Collection) keep(n *node) { c.x.Held, c.loaded = c.x.Held+n.memory(), c.loaded+n.memory() }

// Ordered counts the items. If there are any, top is set afterwards.
func (c *Collection) Ordered() int {
	if c.top == nil {
		if len(c.root) == 0 {
			return 0
		}
		c.top = c.decodeNode(c.root)
		c.keep(c.top)
		c.top.stored, c.top.members = 0, 0
	}
	return c.top.count()
}

// CountBytes counts some bytes that its caller has built or compared as the request's work. That is for items, whose form only the caller knows.
func (c *Collection) CountBytes(bytes int) { c.x.Work += bytes / WorkBytes }

// Rank counts the items that come before a point. Before must hold for the first
// items, and for no others.
func (c *Collection) Rank(before func(item []byte) bool) int {
	rank, _ := c.Seek(before)
	return rank
}

// Seek is Rank, and also returns the last of those items, or nil.
func (c *Collection) Seek(before func(item []byte) bool) (rank int, last []byte) {
	c.x.Work += int(codec.Flag(c.Browsing)) // any other search leads to a change, which counts
	if c.Browsing && c.loaded > browsedBytes {
		c.x.Held, c.loaded, c.top = c.x.Held-c.loaded, 0, nil
	}
	if c.top == nil && c.Ordered() == 0 {
		return 0, nil
	}
	for n := c.top; ; {
		i := sort.Search(len(n.items), func(i int) bool { return !before(n.items[i].data) })
		if i == 0 {
			return rank, nil
		} else if n.height == 0 {
			return rank + i, n.items[i-1].data
		}
		for j := range i - 1 {
			rank += n.items[j].count
		}
		n = c.child(&n.items[i-1])
	}
}

// Each visits the items from one rank up to another, or the same ones from the last
// to the first, until visit returns false. It may keep them, and must not write.
func (c *Collection) Each(lo, hi int, backward bool, visit func(item []byte) bool) {
	if lo < hi && c.Ordered() > 0 {
		c.eachUnder(c.top, lo, hi, backward, false, visit)
	}
}

// eachUnder with keep holds on to the nodes that it loads.
func (c *Collection) eachUnder(n *node, lo, hi int, backward, keep bool, visit func([]byte) bool) bool {
	total, passed := n.count(), 0
	for i := range n.items {
		it, start := &n.items[i], passed
		if backward {
			it = &n.items[len(n.items)-1-i]
			start = total - passed - it.count
		}
		passed += it.count
		switch {
		case start >= hi || start+it.count <= lo:
		case n.height == 0:
			if !visit(it.data) {
				return false
			}
		case c.x.Exceeded() != nil:
			return false
		default:
			if keep {
				c.child(it)
			}
			child := c.peek(it)
			if !c.eachUnder(child, lo-start, hi-start, backward, keep, visit) {
				return false
			} else if child != it.child {
				c.x.nodes.release(child)
			}
		}
	}
	return true
}

// Slice returns what Each would visit. If they are few it keeps their nodes, since a cut often follows.
func (c *Collection) Slice(lo, hi int, backward bool) (items [][]byte) {
	if lo >= hi || c.Ordered() == 0 {
		return nil
	}
	size := 0
	c.eachUnder(c.top, lo, hi, backward, hi-lo <= EagerRows, func(item []byte) bool {
		items, size = append(items, item), size+len(item)
		c.x.Work, c.x.Held = c.x.Work+1, c.x.Held+SliceBytes+len(item)
		return c.x.Holding(size) == nil
	})
	return items
}

// At returns the item at a rank that exists.
func (c *Collection) At(rank int) (found []byte) {
	found = make([]byte, ScoreLen) // if the request is given up
	c.Each(rank, rank+1, false, func(item []byte) bool { found = item; return false })
	return found
}

// countItem counts a new item as memory until a flush has put it into a row, which then counts for it.
// The name in a scored item has counted already, as the row of its score.
func (c *Collection) countItem(data []byte) {
	c.x.Work++
	if c.Family == ListKind || c.Family == StreamKind {
		c.x.Held += len(data)
		c.unflushed += len(data)
	}
}

func (c *Collection) insert(rank int, data []byte) {
	total := c.Ordered()
	if c.top == nil {
		c.top = &node{}
	}
	c.x.Held += 2 * itemBytes // nodes may be half empty
	c.countItem(data)
	byArrival := c.Family == ListKind || c.Family == StreamKind
	c.prepending, c.appending = byArrival && rank == 0, byArrival && rank >= total
	c.insertUnder(c.top, rank, data)
	c.mendRoot()
	c.prepending, c.appending = false, false
}

func (c *Collection) insertUnder(n *node, rank int, data []byte) {
	if n.dirty = true; n.height == 0 {
		n.items = slices.Insert(n.items, min(rank, len(n.items)), item{data: data, count: 1})
		return
	}
	i := 0
	for ; i < len(n.items)-1 && rank > n.items[i].count; i++ {
		rank -= n.items[i].count
	}
	c.insertUnder(c.child(&n.items[i]), rank, data)
	c.split(n, i)
}

// Overwrite replaces an item that Seek has found. It keeps the new one until commit. See Tell.
func (c *Collection) Overwrite(rank int, data []byte) {
	c.raw = true
	c.countItem(data)
	c.overwriteUnder(c.top, rank, data)
	c.mendRoot()
}

func (c *Collection) overwriteUnder(n *node, rank int, data []byte) {
	n.dirty = true
	for i := range n.items {
		switch it := &n.items[i]; {
		case rank >= it.count:
			rank -= it.count
		case n.height == 0:
			*it = item{data: data, count: 1}
			return
		default:
			c.overwriteUnder(c.child(it), rank, data)
			c.split(n, i)
			return
		}
	}
}

func (c *Collection) cut(lo, hi int) {
	if lo < hi && c.Ordered() > 0 {
		c.x.Work++
		c.cutUnder(c.top, lo, hi, nil)
		c.mendRoot()
	}
}

// cutUnder with a bundle moves whole children there, and deletes the scores of the other items that it cuts.
func (c *Collection) cutUnder(n *node, lo, hi int, bundle *node) {
	if n.dirty = true; n.height == 0 {
		lo, hi = min(max(lo, 0), len(n.items)), min(hi, len(n.items))
		for i := lo; i < hi && bundle != nil && c.rows[scorePart] > 0; i++ {
			c.deleteRow(scorePart, n.items[i].data[ScoreLen:], ScoreLen)
		}
		n.items = slices.Delete(n.items, lo, hi)
		return
	}
	first := -1
	for i, start := 0, 0; i < len(n.items) && start < hi && c.x.Exceeded() == nil; i++ {
		it := &n.items[i]
		end := start + it.count
		if end > lo {
			if first < 0 {
				first = i
			}
			if bundle != nil && lo <= start && end <= hi {
				bundle.items, *it = append(bundle.items, *it), item{}
			} else if c.cutUnder(c.child(it), lo-start, hi-start, bundle); len(it.child.items) == 0 {
				c.freeNode(it)
			} else {
				c.summarize(it)
			}
		}
		start = end
	}
	n.items = slices.DeleteFunc(n.items, func(it item) bool { return it.count == 0 })
	// Only the children at the two edges of the cut can have shrunk.
	c.join(n, first+1)
	c.join(n, first)
}

// summarize brings what a parent knows of a changed child up to date.
func (c *Collection) summarize(it *item) {
	it.from, it.to = 0, 0
	switch it.count, it.child.dirty = it.child.count(), true; c.Family {
	case ListKind:
	case StreamKind:
		it.data = withoutValue(it.child.items[0].data)
	default:
		it.data = it.child.items[0].data
	}
}

func (c *Collection) newChild(n *node) item {
	c.lastNode++
	it := item{number: c.lastNode, child: n}
	c.summarize(&it)
	return it
}

// split divides a changed child until its pieces fit. At the end of a list or stream, where the next item will come too, it leaves a full node behind.
func (c *Collection) split(n *node, i int) {
	for child := n.items[i].child; child.overfull(); {
		half := len(child.items) / 2
		if fewest := 1 + min(child.height, 1); c.prepending {
			half = fewest
		} else if c.appending {
			half = len(child.items) - fewest
		}
		n.items = slices.Insert(n.items, i+1, c.newChild(&node{height: child.height, items: slices.Clone(child.items[half:])}))
		child.items = slices.Delete(child.items, half, len(child.items))
		c.split(n, i+1)
	}
	c.summarize(&n.items[i])
}

// join merges a child that has become small with a neighbour that has room.
func (c *Collection) join(n *node, i int) {
	if i < 0 || i >= len(n.items) {
		return
	}
	if small := n.items[i].child; small == nil || !small.dirty || small.size() > NodeBytes/4 {
		return
	}
	for _, at := range []int{i - 1, i} {
		if at < 0 || at+1 == len(n.items) {
			continue
		}
		left, right := c.child(&n.items[at]), c.child(&n.items[at+1])
		if left.size()+right.size() <= NodeBytes {
			left.items, left.decoded = append(left.items, right.items...), nil
			c.summarize(&n.items[at])
			c.freeNode(&n.items[at+1])
			n.items = slices.Delete(n.items, at+1, at+2)
			return
		}
	}
}

// mendRoot makes the tree as much taller or shorter as a change needs.
func (c *Collection) mendRoot() {
	c.Changed = true
	for c.top.overfull() {
		c.top = &node{height: c.top.height + 1, items: []item{c.newChild(c.top)}, dirty: true}
		c.split(c.top, 0)
	}
	for c.top.height > 0 && len(c.top.items) <= 1 {
		old := c.top
		if c.top = (&node{dirty: true}); len(old.items) == 1 {
			only := c.child(&old.items[0])
			c.top.height, c.top.items = only.height, only.items
			c.freeNode(&old.items[0])
		}
	}
}

func (c *Collection) freeNode(it *item) {
	c.x.Held = max(c.x.Held-it.child.memory(), 0)
	if stored := it.child.stored; stored > 0 {
		key := binary.AppendUvarint(c.newRow(orderPart, binary.MaxVarintLen32), it.number)
		c.x.delete(key, len(key)+stored)
		c.rows[orderPart]--
		c.resizeRow(it.child, 0, 0)
	}
	*it = item{}
}

// flushOrder stores the changed nodes, and encodes the root. It stops at the request's limits, which Err then reports.
func (c *Collection) flushOrder() {
	c.x.Held = max(c.x.Held-c.unflushed, 0)
	c.unflushed = 0
	if c.detached.child != nil {
		c.flushChildren(&node{items: []item{c.detached}})
	}
	if c.top == nil || !c.top.dirty {
		return
	}
	if c.flushChildren(c.top); len(c.top.items) == 0 {
		c.root = nil
	} else {
		c.root = c.top.append(make([]byte, 0, c.top.size()+16))
	}
}

func (c *Collection) flushChildren(n *node) {
	n.dirty = false
	for i := range n.items {
		child := n.items[i].child
		if child == nil || !child.dirty {
			continue
		}
		c.flushChildren(child)
		if c.x.Exceeded() != nil {
			return
		}
		key := binary.AppendUvarint(c.newRow(orderPart, child.size()+32), n.items[i].number)
		row, oldSize := child.append(key), len(key)+child.stored
		if child.stored == 0 {
			c.rows[orderPart]++
			oldSize = 0
		}
		c.x.put(row[:len(key):len(key)], row[len(key):], oldSize)
		c.resizeRow(child, len(row)-len(key), child.memberBytes())
	}
}

// resizeRow accounts for a node's row having some bytes now, of which some are members.
func (c *Collection) resizeRow(n *node, stored, members int) {
	c.Bytes += stored - n.stored
	c.overhead += (stored - members) - (n.stored - n.members)
	n.stored, n.members = stored, members
}

// EndNodes visits the rows on the way from the root to the first leaf, and then to the last. Visit returns false to leave one of those ways.
func (x *Access) EndNodes(hash uint64, s *Shape, visit func(row, value []byte) bool) {
	c := Collection{x: x}
	for side := range 2 {
		for n := c.decodeNode(s.root); n.height > 0 && len(n.items) > 0; {
			row := binary.AppendUvarint(s.ID.appendKey(nil, hash, orderPart), n.items[side*(len(n.items)-1)].number)
			value, ok := x.GetRow(row)
			if !ok || !visit(row, value) {
				break
			}
			n = c.decodeNode(value)
		}
	}
}

// NodeRows counts the order's nodes but for the root, which has no row of its own.
func (s *Shape) NodeRows() int { return s.rows[orderPart] }

// RootBytes is the size of the order's root, as it is stored.
func (s *Shape) RootBytes() int { return len(s.root) }
