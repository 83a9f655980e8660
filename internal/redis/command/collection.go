package command

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// Hashes, sets, sorted sets, lists and streams are all collections, made of up to three parts:
//
//	                values (names.go)   scores (scores.go)    order (tree.go)
//	hash            field to value      field to its expiry   by expiry
//	set             member to nothing
//	sorted set                          member to score       by score
//	list                                                      as pushed
//	stream                                                    see stream.go
//
// A small collection lies wholly in its key's row. A part that outgrows that moves
// into rows of its own, of which a command touches only the few that it needs.
type part byte

const (
	valuePart part = iota
	scorePart
	orderPart
	parts
)

const (
	// inlineBytes is the most that the values keep in the key's row.
	inlineBytes = 1024

	// idLen is the length of an ownerID, and partOffset where a part's own names start.
	idLen      = 12
	partOffset = nameOffset + idLen
	// spillLen is the length of a spilledHash's payload.
	spillLen = idLen + 8
)

// ownerID starts the names of a collection's rows. As it is not the key, RENAME and
// MOVE change one row. Its last byte is zero, and in a row's name gives the part.
type ownerID [idLen]byte

func (id ownerID) appendKey(dst []byte, hash uint64, p part) []byte {
	id[idLen-1] = byte(p)
	return appendRowKey(dst, hash, memberRows, id[:])
}

// span returns the rows of the parts from one up to another.
func (id ownerID) span(hash uint64, from, to part) rows.Span {
	return rows.Span{Lo: id.appendKey(nil, hash, from), Hi: id.appendKey(nil, hash, to)}
}

func (x *request) newOwnerID(hash uint64) (id ownerID) {
	x.spills++
	binary.BigEndian.PutUint64(id[:], x.stampFor(hash))
	binary.BigEndian.PutUint32(id[8:], x.spills<<8)
	return id
}

// shape is the payload of a collection's key.
type shape struct {
	// due is when the first of a hash's fields expires, and end when none will be
	// left. Zero is never. Any other collection's due is zero or dueAtOnce.
	due, end cluster.Millis
	id       ownerID    // zero until there are rows
	rows     [parts]int // how many each part has
	bytes    int        // in those rows, but for what names their owner
	overhead int        // the part of bytes that is the order's structure; too low if written by the first two releases
	lastNode uint64     // the highest number that a node of the order has had
	inline   []byte     // names and values behind their lengths, unless they have rows
	root     []byte     // of the order
	detached item       // the node over those that have left the order (detached.go)
}

func (s *shape) allRows() int { return s.rows[valuePart] + s.rows[scorePart] + s.rows[orderPart] }

// decodeShape reads a payload. A string's is empty.
func (rec *record) decodeShape() (s shape, ok bool) {
	switch rec.kind {
	case absent, stringKind:
	case hashKind:
		s.inline = rec.payload
	case spilledHash:
		s.id = ownerID(rec.payload)
		s.rows[valuePart], s.bytes = int(binary.BigEndian.Uint32(rec.payload[idLen:])), int(binary.BigEndian.Uint32(rec.payload[idLen+4:]))
	default:
		r := codec.NewReader(rec.payload)
		s.due, s.end = cluster.Millis(r.Uint()), cluster.Millis(r.Uint())
		s.inline, s.root = r.Bytes(), r.Bytes()
		if copy(s.id[:], r.Bytes()) > 0 {
			s.rows = [parts]int{int(r.Uint()), int(r.Uint()), int(r.Uint())}
			if s.bytes, s.lastNode = int(r.Uint()), r.Uint(); r.More() {
				s.overhead = int(r.Uint())
			}
			if r.More() {
				s.detached = item{number: r.Uint(), count: int(r.Uint())}
			}
		}
		return s, r.Err() == nil
	}
	return s, true
}

// encode returns the kind and payload for a family, which may be in the buffer. A hash
// without expiring fields, as most are, has two shorter forms.
func (s *shape) encode(family kind, buffer *[]byte) (kind, []byte) {
	b := (*buffer)[:0]
	switch plain := family == hashKind && s.due == 0; {
	case plain && s.rows[valuePart] == 0:
		return hashKind, s.inline
	case plain:
		b = binary.BigEndian.AppendUint32(append(b, s.id[:]...), uint32(s.rows[valuePart]))
		*buffer = binary.BigEndian.AppendUint32(b, uint32(s.bytes))
		return spilledHash, *buffer
	case family == hashKind:
		family = timedHash
	}
	b = codec.AppendBytes(codec.AppendBytes(codec.AppendUints(b, uint64(s.due), uint64(s.end)), s.inline), s.root)
	if s.id == (ownerID{}) {
		*buffer = codec.AppendBytes(b, nil)
	} else {
		*buffer = codec.AppendUints(codec.AppendBytes(b, s.id[:]),
			uint64(s.rows[valuePart]), uint64(s.rows[scorePart]), uint64(s.rows[orderPart]), uint64(s.bytes), s.lastNode)
		if s.hasDetached() {
			*buffer = codec.AppendUints(*buffer, uint64(max(s.overhead, 0)), s.detached.number, uint64(s.detached.count))
		} else if s.overhead > 0 {
			*buffer = codec.AppendUints(*buffer, uint64(s.overhead))
		}
	}
	return family, *buffer
}

// collection is a key that is being read or changed. An absent key is an empty one.
// Changes count once commit is called, which must be before the key is opened again.
type collection struct {
	head
	shape
	x      *request
	family kind
	top    *node // the root, once it has been decoded
	// lapsed counts a hash's fields that have expired and are still stored.
	lapsed int
	// ownsInline means that inline is a copy, which may be changed.
	ownsInline       bool
	changed, damaged bool
	// prepending and appending hold while an item is being added at an end of a list or stream.
	prepending, appending bool
	// browsing means that nothing will be changed, so searches need not keep every node that they load.
	browsing bool
	loaded   int // the memory of those nodes
}

// open loads a key that must be of a family, or absent.
func (x *request) open(key []byte, family kind) (*collection, error) {
	h, err := x.load(key)
	if err != nil {
		return nil, err
	}
	if h.exists() && h.kind.family() != family {
		return nil, errWrongType
	}
	return x.collectionOf(&h, family), nil
}

// create returns an empty collection, which at commit replaces whatever a key holds.
func (x *request) create(key []byte, family kind) (*collection, error) {
	h, err := x.load(key)
	h.record = record{}
	c := x.collectionOf(&h, family)
	c.changed = true
	return c, err
}

func (x *request) collectionOf(h *head, family kind) *collection {
	c := &collection{head: *h, x: x, family: family}
	if !h.exists() {
		c.record = record{} // not a marker's expiry
	}
	var ok bool
	c.shape, ok = c.decodeShape()
	c.damaged = !ok
	if c.class == keyRows && family == hashKind && x.expired(c.due) {
		c.lapsed = c.rank(func(item []byte) bool { return scoreOf(item) <= score(x.Now) })
		// The request relies on the last that has expired, and on the first that has not.
		c.each(c.lapsed-1, c.lapsed+1, false, func(item []byte) bool { return x.expired(cluster.Millis(scoreOf(item))) })
	}
	return c
}

// onCollection adapts a command whose first argument is a collection's key.
func onCollection(family kind, run func(*request, *collection, Args) error) func(*request, Args) error {
	return func(x *request, args Args) error {
		return x.with(args[1], family, func(c *collection) error { return run(x, c, args) })
	}
}

// with opens a collection, and commits it after use.
func (x *request) with(key []byte, family kind, use func(*collection) error) error {
	c, err := x.open(key, family)
	if err == nil {
		err = use(c)
	}
	if err != nil {
		return err
	}
	return c.commit()
}

// len counts the members that a read would find, or a stream's items.
func (c *collection) len() int {
	switch c.family {
	case listKind, sortedSetKind:
		return c.ordered()
	case streamKind:
		return c.ordered() + streamFrame
	}
	return c.values() - c.lapsed
}

// clear empties the collection, at a cost that does not grow with it.
func (c *collection) clear() {
	if c.id != c.stored.owner() {
		c.x.discard(c.hash, &c.shape)
	}
	c.shape, c.top, c.lapsed, c.changed = shape{}, nil, 0, true
}

// err says why what was read of the collection is not whole. Loops stop early at
// a request's limits, and leave it to this to say so.
func (c *collection) err() error {
	if err := c.x.exceeded(); err != nil || !c.damaged {
		return err
	}
	return errBadRow
}

// commit saves the changes, if any. A collection without members is no key.
func (c *collection) commit() error {
	if err := c.err(); err != nil || !c.changed {
		return err
	}
	err := c.pack()
	for errors.Is(err, errCollectionSize) && c.makeRoom() {
		err = c.pack()
	}
	if err != nil {
		return cmp.Or(c.err(), err)
	}
	switch {
	case c.exists():
		c.x.save(&c.head)
	case c.stored.kind == absent:
		c.x.discard(c.hash, &c.shape)
	case c.id == c.stored.owner():
		c.x.discard(c.hash, &c.shape) // which knows better what is left
		c.x.removeHead(&c.head)
	default:
		c.x.discard(c.hash, &c.shape)
		c.x.remove(&c.head)
	}
	return nil
}

// makeRoom removes expired fields that the sweep has not come to, while the hash is past a limit with them.
// It reports whether it has removed any.
func (c *collection) makeRoom() bool {
	before := c.lapsed
	for c.lapsed > 0 && c.checkSize() != nil && c.err() == nil && !c.x.lacksRows() {
		if !c.drop(c.at(0)[scoreLen:]) {
			break
		}
	}
	return c.lapsed < before
}

// pack stores the changed nodes, and brings the head's kind and payload up to date.
func (c *collection) pack() error {
	c.flushOrder()
	if c.due, c.end = 0, 0; c.family == hashKind && c.ordered() > 0 {
		c.due = cluster.Millis(scoreOf(c.top.items[0].data))
		if n := c.ordered(); n == c.values() {
			c.end = cluster.Millis(scoreOf(c.at(n - 1)))
		}
	} else if c.hasDetached() {
		c.due = dueAtOnce
	}
	if len(c.inline)+len(c.root)+c.rows[valuePart] == 0 || (c.class == keyRows && c.x.expired(c.end)) {
		c.record = record{}
		return nil
	}
	if err := c.checkSize(); err != nil {
		return err
	}
	c.kind, c.payload = c.encode(c.family, &c.x.payload)
	return c.err()
}

// newRow returns the start of a row's key, with room for that many more bytes.
func (c *collection) newRow(p part, room int) []byte {
	if c.id == (ownerID{}) {
		c.id = c.x.newOwnerID(c.hash)
	}
	return c.id.appendKey(make([]byte, 0, partOffset+room), c.hash, p)
}

// copyLiveFields is copyTo for a hash, without the fields that have expired.
func (c *collection) copyLiveFields(to *head) {
	var fields []member
	size := 0
	c.scan(func(_ uint32, name, value []byte) bool {
		fields, size = append(fields, member{bytes.Clone(name), bytes.Clone(value)}), size+len(name)+len(value)
		c.x.held += 2*sliceBytes + len(name) + len(value)
		return c.x.holding(size) == nil
	})
	from := *c
	c.head, c.shape, c.top, c.lapsed = *to, shape{}, nil, 0
	_ = forEach(c.x, fields, func(f member) error { // a limit fails the commit
		_, err := c.set(f.name, f.value)
		if at, expires := from.score(f.name); expires && err == nil {
			err = c.setScore(f.name, at)
		}
		return err
	})
}

// copyTo makes the collection that of another key, with a copy of its rows. The first stay with their key.
func (c *collection) copyTo(to *head) {
	if c.changed = true; c.allRows() == 0 {
		c.head, c.id = *to, ownerID{}
		return
	}
	if c.hasDetached() {
		items := c.slice(0, c.ordered(), false)
		c.head, c.shape, c.top = *to, shape{inline: c.inline}, nil
		c.refill(items)
		return
	}
	if c.lapsed > c.len() {
		c.copyLiveFields(to)
		return
	}
	x, from := c.x, c.id.span(c.hash, 0, parts)
	c.head, c.id = *to, x.newOwnerID(to.hash)
	var copies []rows.Change
	size := 0
	x.scan(from, func(key, value []byte) bool {
		row := append(append(c.newRow(part(key[partOffset-1]), len(key)+len(value)), key[partOffset:]...), value...)
		copies = append(copies, rows.Change{Key: row[:len(key):len(key)], Value: row[len(key):]})
		x.work++
		size += len(row)
		return x.holding(size) == nil && len(copies) <= maxChanges
	})
	for i := 0; i < len(copies) && x.exceeded() == nil; i++ {
		x.put(copies[i].Key, copies[i].Value, 0)
	}
}
