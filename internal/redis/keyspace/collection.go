package keyspace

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
//	stream                                                    see streamitem.go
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
	// InlineBytes is the most that the values keep in the key's row.
	InlineBytes = 1024

	// IDLen is the length of an OwnerID.
	IDLen = 12
	// PartOffset is where a part's own names start in the key of a row.
	PartOffset = NameOffset + IDLen
	// spillLen is the length of a SpilledHash's payload.
	spillLen = IDLen + 8
)

// OwnerID starts the names of a collection's rows. As it is not the key, RENAME and
// MOVE change one row. Its last byte is zero, and in a row's name gives the part.
type OwnerID [IDLen]byte

func (id OwnerID) appendKey(dst []byte, hash uint64, p part) []byte {
	id[IDLen-1] = byte(p)
	return AppendRowKey(dst, hash, MemberRows, id[:])
}

// span returns the rows of the parts from one up to another.
func (id OwnerID) span(hash uint64, from, to part) rows.Span {
	return rows.Span{Lo: id.appendKey(nil, hash, from), Hi: id.appendKey(nil, hash, to)}
}

// Span returns all the rows that it owns.
func (id OwnerID) Span(hash uint64) rows.Span { return id.span(hash, 0, parts) }

// End returns the end of those rows.
func (id OwnerID) End(hash uint64) []byte { return id.appendKey(nil, hash, parts) }

// NewOwnerID returns one that no other collection in the shard of a hash has had.
func (x *Access) NewOwnerID(hash uint64) (id OwnerID) {
	x.spills++
	binary.BigEndian.PutUint64(id[:], x.stampFor(hash))
	binary.BigEndian.PutUint32(id[8:], x.spills<<8)
	return id
}

// Shape is the payload of a collection's key.
type Shape struct {
	// Due is when the first of a hash's fields expires, and End when none will be
	// left. Zero is never. Any other collection's Due is zero or dueAtOnce.
	Due, End cluster.Millis
	ID       OwnerID    // zero until there are rows
	rows     [parts]int // how many each part has
	Bytes    int        // in those rows, but for what names their owner
	overhead int        // the part of bytes that is the order's structure; too low if written by the first two releases
	lastNode uint64     // the highest number that a node of the order has had
	Inline   []byte     // names and values behind their lengths, unless they have rows
	root     []byte     // of the order
	detached item       // the node over those that have left the order (detached.go)
}

// AllRows counts the collection's rows beside its head.
func (s *Shape) AllRows() int { return s.rows[valuePart] + s.rows[scorePart] + s.rows[orderPart] }

// DecodeShape reads a payload. A string's is empty.
func (rec *Record) DecodeShape() (s Shape, ok bool) {
	switch rec.Kind {
	case Absent, StringKind:
	case HashKind:
		s.Inline = rec.Payload
	case SpilledHash:
		s.ID = OwnerID(rec.Payload)
		s.rows[valuePart], s.Bytes = int(binary.BigEndian.Uint32(rec.Payload[IDLen:])), int(binary.BigEndian.Uint32(rec.Payload[IDLen+4:]))
	default:
		r := codec.NewReader(rec.Payload)
		s.Due, s.End = cluster.Millis(r.Uint()), cluster.Millis(r.Uint())
		s.Inline, s.root = r.Bytes(), r.Bytes()
		if copy(s.ID[:], r.Bytes()) > 0 {
			s.rows = [parts]int{int(r.Uint()), int(r.Uint()), int(r.Uint())}
			if s.Bytes, s.lastNode = int(r.Uint()), r.Uint(); r.More() {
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

// Encode returns the kind and payload for a family, which may be in the buffer. A hash
// without expiring fields, as most are, has two shorter forms.
func (s *Shape) Encode(family Kind, buffer *[]byte) (Kind, []byte) {
	b := (*buffer)[:0]
	switch plain := family == HashKind && s.Due == 0; {
	case plain && s.rows[valuePart] == 0:
		return HashKind, s.Inline
	case plain:
		b = binary.BigEndian.AppendUint32(append(b, s.ID[:]...), uint32(s.rows[valuePart]))
		*buffer = binary.BigEndian.AppendUint32(b, uint32(s.Bytes))
		return SpilledHash, *buffer
	case family == HashKind:
		family = TimedHash
	}
	b = codec.AppendBytes(codec.AppendBytes(codec.AppendUints(b, uint64(s.Due), uint64(s.End)), s.Inline), s.root)
	if s.ID == (OwnerID{}) {
		*buffer = codec.AppendBytes(b, nil)
	} else {
		*buffer = codec.AppendUints(codec.AppendBytes(b, s.ID[:]),
			uint64(s.rows[valuePart]), uint64(s.rows[scorePart]), uint64(s.rows[orderPart]), uint64(s.Bytes), s.lastNode)
		if s.HasDetached() {
			*buffer = codec.AppendUints(*buffer, uint64(max(s.overhead, 0)), s.detached.number, uint64(s.detached.count))
		} else if s.overhead > 0 {
			*buffer = codec.AppendUints(*buffer, uint64(s.overhead))
		}
	}
	return family, *buffer
}

// Collection is a key that is being read or changed. An absent key is an empty one.
// Changes count once Commit is called, which must be before the key is opened again.
type Collection struct {
	Head
	Shape
	x      *Access
	Family Kind
	top    *node // the root, once it has been decoded
	// lapsed counts a hash's fields that have expired and are still stored.
	lapsed int
	// ownsInline means that inline is a copy, which may be changed.
	ownsInline bool
	// Changed makes Commit save the key. The methods set it, and so must a caller that changes a field.
	Changed bool
	// Damaged means that a row could not be decoded, which Err reports.
	Damaged bool
	// prepending and appending hold while an item is being added at an end of a list or stream.
	prepending, appending bool
	// Browsing means that nothing will be changed, so searches need not keep every node that they load.
	Browsing bool
	loaded   int // the memory of those nodes
	// unflushed is the bytes of the items that have been added to the order since it was last stored.
	unflushed int
	// noting means that the feed needs edits. Raw means that the order has been changed since the last Tell.
	noting, raw bool
	edits       Edits
}

// Open loads a key that must be of a family, or absent.
func (x *Access) Open(key []byte, family Kind) (*Collection, error) {
	h, err := x.Load(key)
	if err != nil {
		return nil, err
	}
	if h.Exists() && h.Kind.Family() != family {
		return nil, ErrWrongType
	}
	return x.CollectionOf(&h, family), nil
}

// Create returns an empty collection, which at commit replaces whatever a key holds.
func (x *Access) Create(key []byte, family Kind) (*Collection, error) {
	h, err := x.Load(key)
	h.Record = Record{}
	c := x.CollectionOf(&h, family)
	c.Changed = true
	return c, err
}

// CollectionOf opens a head that has been loaded, and is of the family or absent.
func (x *Access) CollectionOf(h *Head, family Kind) *Collection {
	c := &Collection{Head: *h, x: x, Family: family}
	if !h.Exists() {
		c.Record = Record{} // not a marker's expiry
	}
	var ok bool
	c.Shape, ok = c.DecodeShape()
	c.Damaged = !ok
	c.noting = x.Feeding && c.Class == KeyRows && c.ID != (OwnerID{})
	if c.Class == KeyRows && family == HashKind && x.HasExpired(c.Due) {
		c.lapsed = c.Rank(func(item []byte) bool { return ScoreOf(item) <= Score(x.Now) })
		// The request relies on the last that has expired, and on the first that has not.
		c.Each(c.lapsed-1, c.lapsed+1, false, func(item []byte) bool { return x.HasExpired(cluster.Millis(ScoreOf(item))) })
	}
	return c
}

// With opens a collection, and commits it after use.
func (x *Access) With(key []byte, family Kind, use func(*Collection) error) error {
	c, err := x.Open(key, family)
	if err == nil {
		err = use(c)
	}
	if err != nil {
		return err
	}
	return c.Commit()
}

// Len counts the members that a read would find, or a stream's items.
func (c *Collection) Len() int {
	switch c.Family {
	case ListKind, SortedSetKind:
		return c.Ordered()
	case StreamKind:
		return c.Ordered() + streamFrame
	}
	return c.Values() - c.lapsed
}

// Clear empties the collection, at a cost that does not grow with it.
func (c *Collection) Clear() {
	if c.ID != c.Stored.owner() {
		c.x.discard(c.Hash, &c.Shape)
	}
	c.Shape, c.top, c.lapsed, c.Changed = Shape{}, nil, 0, true
	c.noting = false
}

// Err says why what was read of the collection is not whole. Loops stop early at
// a request's limits, and leave it to this to say so.
func (c *Collection) Err() error {
	if err := c.x.Exceeded(); err != nil || !c.Damaged {
		return err
	}
	return ErrBadRow
}

// Commit saves the changes, if any. A collection without members is no key.
func (c *Collection) Commit() error {
	if err := c.Err(); err != nil || !c.Changed {
		return err
	}
	err := c.pack()
	for errors.Is(err, ErrCollectionSize) && c.makeRoom() {
		err = c.pack()
	}
	if err != nil {
		return cmp.Or(c.Err(), err)
	}
	switch {
	case c.Exists():
		c.x.Save(&c.Head)
		c.handOverEdits()
	case c.Stored.Kind == Absent:
		c.x.discard(c.Hash, &c.Shape)
	case c.ID == c.Stored.owner():
		c.x.discard(c.Hash, &c.Shape) // which knows better what is left
		c.x.RemoveHead(&c.Head)
	default:
		c.x.discard(c.Hash, &c.Shape)
		c.x.Remove(&c.Head)
	}
	return nil
}

// makeRoom removes expired fields that the sweep has not come to, while the hash is past a limit with them.
// It reports whether it has removed any.
func (c *Collection) makeRoom() bool {
	before := c.lapsed
	for c.lapsed > 0 && c.checkSize() != nil && c.Err() == nil && !c.x.LacksRows() {
		if !c.Drop(c.At(0)[ScoreLen:]) {
			break
		}
	}
	return c.lapsed < before
}

// pack stores the changed nodes, and brings the head's kind and payload up to date.
func (c *Collection) pack() error {
	c.flushOrder()
	if c.Due, c.End = 0, 0; c.Family == HashKind && c.Ordered() > 0 {
		c.Due = cluster.Millis(ScoreOf(c.top.items[0].data))
		if n := c.Ordered(); n == c.Values() {
			c.End = cluster.Millis(ScoreOf(c.At(n - 1)))
		}
	} else if c.HasDetached() {
		c.Due = dueAtOnce
	}
	if len(c.Inline)+len(c.root)+c.rows[valuePart] == 0 || (c.Class == KeyRows && c.x.HasExpired(c.End)) {
		c.Record = Record{}
		return nil
	}
	if err := c.checkSize(); err != nil {
		return err
	}
	c.Kind, c.Payload = c.Encode(c.Family, &c.x.Scratch)
	return c.Err()
}

// newRow returns the start of a row's key, with room for that many more bytes.
func (c *Collection) newRow(p part, room int) []byte {
	if c.ID == (OwnerID{}) {
		c.ID = c.x.NewOwnerID(c.Hash)
	}
	return c.ID.appendKey(make([]byte, 0, PartOffset+room), c.Hash, p)
}

// copyLiveFields is CopyTo for a hash, without the fields that have expired.
func (c *Collection) copyLiveFields(to *Head) {
	var fields []Member
	size := 0
	c.Scan(func(_ uint32, name, value []byte) bool {
		fields, size = append(fields, Member{bytes.Clone(name), bytes.Clone(value)}), size+len(name)+len(value)
		c.x.Held += 2*SliceBytes + len(name) + len(value)
		return c.x.Holding(size) == nil
	})
	from := *c
	c.Head, c.Shape, c.top, c.lapsed = *to, Shape{}, nil, 0
	_ = ForEach(c.x, fields, func(f Member) error { // a limit fails the commit
		_, err := c.Set(f.Name, f.Value)
		if at, expires := from.Score(f.Name); expires && err == nil {
			err = c.SetScore(f.Name, at)
		}
		return err
	})
}

// CopyTo makes the collection that of another key, with a copy of its rows. The first stay with their key.
func (c *Collection) CopyTo(to *Head) {
	c.noting = false
	if c.Changed = true; c.AllRows() == 0 {
		c.Head, c.ID = *to, OwnerID{}
		return
	}
	if c.HasDetached() {
		items := c.Slice(0, c.Ordered(), false)
		c.Head, c.Shape, c.top = *to, Shape{Inline: c.Inline}, nil
		c.refill(items)
		return
	}
	if c.lapsed > c.Len() {
		c.copyLiveFields(to)
		return
	}
	x, from := c.x, c.ID.span(c.Hash, 0, parts)
	c.Head, c.ID = *to, x.NewOwnerID(to.Hash)
	var copies []rows.Change
	size := 0
	x.ScanRows(from, func(key, value []byte) bool {
		row := append(append(c.newRow(part(key[PartOffset-1]), len(key)+len(value)), key[PartOffset:]...), value...)
		copies = append(copies, rows.Change{Key: row[:len(key):len(key)], Value: row[len(key):]})
		x.Work++
		size += len(row)
		return x.Holding(size) == nil && len(copies) <= MaxChanges
	})
	for i := 0; i < len(copies) && x.Exceeded() == nil; i++ {
		x.put(copies[i].Key, copies[i].Value, 0)
	}
}
