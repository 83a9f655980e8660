package command

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// A stream keeps all that it has in a collection's order (keyspace/tree.go), where an item is a key behind its length and then
// a value, and items sort by key. So anything is found, counted or cut off along one path of the tree. A key is the
// prefix of a section, and a name:
//
//	section     prefix                  name    value
//	groups      0                       name    its number, last id delivered, entries read
//	consumers   1, group, 0             name    its number, when it was last seen and last active
//	pending     1, group, 1             id      when it was delivered, how often, and to whom
//	owned       1, group, 2, consumer   id
//	entries     2                       id      fields and values, each behind its length
//
// Entries come last, so that no other item lies behind a large one, in its node. The shape's inline has the streamState.
const (
	groupsSection, ofGroupSection, entriesSection  = 0, 1, 2
	consumersSection, pendingSection, ownedSection = 0, 1, 2
)

var groupsPrefix, entriesPrefix = []byte{groupsSection}, []byte{entriesSection}

type streamState struct {
	length int
	// first is the id of the first entry if there is one, last the highest ever added, and deleted the highest that XDEL took.
	first, last, deleted streamID
	added                int64
	// numbered is the last number that a group or a consumer was given.
	numbered uint64
	building streamBuilding
}

func decodeStreamState(b []byte) (s streamState, ok bool) {
	if len(b) == 0 {
		return s, true
	}
	r := codec.NewReader(b)
	s = streamState{length: int(r.Uint()), first: readID(&r), last: readID(&r), deleted: readID(&r), added: int64(r.Uint()), numbered: r.Uint()}
	if r.More() {
		s.building = streamBuilding{taken: int(r.Uint()), unowned: r.Uint(), group: r.Bytes(), consumer: r.Bytes()}
	}
	return s, r.Err() == nil
}

func (s *streamState) encodeState() []byte {
	b := codec.AppendUints(make([]byte, 0, 48), uint64(s.length), s.first.Millis, s.first.Seq, s.last.Millis, s.last.Seq,
		s.deleted.Millis, s.deleted.Seq, uint64(s.added), s.numbered)
	if u := &s.building; u.taken > 0 {
		b = codec.AppendBytes(codec.AppendBytes(codec.AppendUints(b, uint64(u.taken), u.unowned), u.group), u.consumer)
	}
	return b
}

// stream is a key that is being read or changed. One that is absent comes to be if it is changed.
type stream struct {
	*keyspace.Collection
	streamState
	x *Request
}

func streamOf(x *Request, c *keyspace.Collection) *stream {
	state, ok := decodeStreamState(c.Inline)
	c.Damaged = c.Damaged || !ok
	return &stream{Collection: c, streamState: state, x: x}
}

// withStream opens a stream, and commits it after use.
func withStream(x *Request, key []byte, use func(*stream) error) error {
	return x.With(key, keyspace.StreamKind, func(c *keyspace.Collection) error {
		s := streamOf(x, c)
		if err := use(s); err != nil {
			return cmp.Or(c.Err(), err)
		}
		s.close()
		return nil
	})
}

// close hands the state back to the collection.
func (s *stream) close() {
	if s.Changed {
		s.Inline = s.encodeState()
	}
}

// section is a stream's items with one prefix, in the order of their names.
type section struct {
	c      *keyspace.Collection
	prefix []byte
}

func (s *stream) entries() section { return section{s.Collection, entriesPrefix} }
func (s *stream) groups() section  { return section{s.Collection, groupsPrefix} }

// place compares an item with the section, and if it is within returns its name and value.
func (s section) place(item []byte) (order int, name, value []byte) {
	key, value := keyspace.SplitStreamItem(item)
	n := min(len(key), len(s.prefix))
	return bytes.Compare(key[:n], s.prefix), key[n:], value
}

// find returns a name's rank in the whole order, or the one that it would have.
func (s section) find(name []byte) (rank int, value []byte, found bool) {
	s.c.CountBytes(len(name))
	rank, last := s.c.Seek(func(item []byte) bool {
		order, other, _ := s.place(item)
		return order < 0 || (order == 0 && bytes.Compare(other, name) <= 0)
	})
	if order, other, value := s.place(last); order == 0 && bytes.Equal(other, name) {
		return rank - 1, value, true
	}
	return rank, nil, false
}

// all returns the ranks of the section's items.
func (s section) all() keyspace.RankRange {
	lo, _, _ := s.find(nil)
	return keyspace.RankRange{Lo: lo, Hi: max(lo, s.c.Rank(func(item []byte) bool { order, _, _ := s.place(item); return order <= 0 }))}
}

// between returns the ranks from one id to another, both included.
func (s section) between(first, last streamID) keyspace.RankRange {
	lo, _, _ := s.find(first.name())
	hi, _, found := s.find(last.name())
	return keyspace.RankRange{Lo: lo, Hi: max(lo, hi+int(codec.Flag(found)))}
}

// each visits names and values until visit returns false. It may keep them, and must not write.
func (s section) each(r keyspace.RankRange, backward bool, visit func(name, value []byte) bool) {
	s.c.Each(r.Lo, r.Hi, backward, func(item []byte) bool {
		_, name, value := s.place(item)
		return visit(name, value)
	})
}

// list returns what each would visit.
func (s section) list(r keyspace.RankRange) []keyspace.Member {
	items := s.c.Slice(r.Lo, r.Hi, false)
	members := make([]keyspace.Member, len(items))
	for i, item := range items {
		_, members[i].Name, members[i].Value = s.place(item)
	}
	return members
}

func (s section) item(name, value []byte) []byte {
	keyLen := len(s.prefix) + len(name)
	item := binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen16+keyLen+len(value)), uint64(keyLen))
	return append(append(append(item, s.prefix...), name...), value...)
}

// put gives a name a value, and reports whether it is new.
func (s section) put(name, value []byte) (added bool) {
	s.c.CountBytes(len(value))
	rank, old, found := s.find(name)
	if !found {
		s.c.Insert(rank, s.item(name, value))
	} else if !bytes.Equal(old, value) {
		s.c.Overwrite(rank, s.item(name, value))
	}
	return !found
}

// remove returns the value that a name had.
func (s section) remove(name []byte) (value []byte, found bool) {
	rank, value, found := s.find(name)
	if found {
		s.c.Cut(rank, rank+1)
	}
	return value, found
}

// clear removes all the items, at a cost that does not grow with them.
func (s section) clear() {
	all := s.all()
	s.c.RemoveRanks(all.Lo, all.Hi)
}
