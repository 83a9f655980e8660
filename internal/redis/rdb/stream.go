package rdb

import (
	"encoding/binary"
	"strconv"

	"github.com/spotkv/spotkv/internal/base/codec"
)

// StreamID names an entry of a stream.
type StreamID struct{ Millis, Seq uint64 }

// StreamKind says what a StreamItem is. Backups store these numbers.
type StreamKind byte

// The kinds of item in the order in which they come, each with its fields. Those after a semicolon
// are for a StreamWriter alone, as is StreamStart, and a reader leaves them out.
const (
	StreamStart    StreamKind = iota + 1 // ; Following entries, packed Count at a time
	StreamEntry                          // ID, and in Text its fields and values, each behind its length as a varint
	StreamState                          // the last ID, the Count ever added, Deleted; Following groups
	StreamGroup                          // its name in Text, the last ID delivered, the Count read, -1 or Unrecorded; Following pending entries, Consumers
	StreamPending                        // ID, the Count of deliveries, the Time of the last
	StreamConsumer                       // its name in Text, the Time that it was last seen, Active; Following ids
	StreamOwned                          // the ID of one of that consumer's pending entries
)

// Unrecorded is the Count of a group in a file that is too old to have one.
const Unrecorded = -2

// StreamItem is one member of a Stream.
type StreamItem struct {
	Kind  StreamKind
	Text  []byte
	ID    StreamID
	Count int64
	// Time and Active are in milliseconds since 1970. Active is when a consumer last got an entry, or zero.
	Time, Active int64
	// Deleted is the highest id that XDEL took.
	Deleted              StreamID
	Following, Consumers int
}

// Member has the item's Text as its Name, and all else in its Value: varints, without the zeros at their end.
func (it *StreamItem) Member() Member {
	numbers := []uint64{uint64(it.Kind), it.ID.Millis, it.ID.Seq, uint64(it.Count), uint64(it.Time), uint64(it.Active),
		uint64(it.Following), uint64(it.Consumers), it.Deleted.Millis, it.Deleted.Seq}
	for len(numbers) > 0 && numbers[len(numbers)-1] == 0 {
		numbers = numbers[:len(numbers)-1]
	}
	return Member{Name: it.Text, Value: codec.AppendUints(make([]byte, 0, 16), numbers...)}
}

// StreamItemOf is the opposite of Member, and reports whether the item is valid.
func StreamItemOf(m Member) (StreamItem, bool) {
	var n [10]uint64
	r := codec.NewReader(m.Value)
	for i := 0; i < len(n) && r.More(); i++ {
		n[i] = r.Uint()
	}
	it := StreamItem{Kind: StreamKind(n[0]), Text: m.Name, ID: StreamID{n[1], n[2]}, Count: int64(n[3]), Time: int64(n[4]), Active: int64(n[5]),
		Following: int(n[6]), Consumers: int(n[7]), Deleted: StreamID{n[8], n[9]}}
	ok := r.Err() == nil && !r.More() && n[0] >= uint64(StreamStart) && n[0] <= uint64(StreamOwned) && min(it.Time, it.Active) >= 0
	if it.Kind != StreamEntry {
		return it, ok
	}
	for r = codec.NewReader(it.Text); r.More(); r.Bytes() {
		r.Bytes()
	}
	return it, ok && len(it.Text) > 0 && r.Err() == nil
}

// The flags of a packed entry. With sameFields it has only values, for the fields that its node starts with.
const deletedEntry, sameFields = 1, 2

// An id is two lengths, or raw in streamIDLen bytes.
const streamIDLen = 16

func rawID(b []byte) StreamID {
	return StreamID{binary.BigEndian.Uint64(b), binary.BigEndian.Uint64(b[8:])}
}

// streamDecoder reads a stream in one of the five revisions of its encoding.
type streamDecoder struct {
	*decoder
	revision int
}

func stream(revision int) func(*decoder) {
	return func(d *decoder) { streamDecoder{d, revision}.all() }
}

func (d streamDecoder) give(it StreamItem) { d.emit(it.Member()) }
func (d streamDecoder) id() StreamID       { return StreamID{d.length(), d.length()} }
func (d streamDecoder) time() int64        { return max(d.little(timeLen), 0) }

func (d streamDecoder) rawID() StreamID {
	var b [streamIDLen]byte
	d.input.read(b[:])
	return rawID(b[:])
}

func (d streamDecoder) all() {
	var entries int64
	d.times(func() { entries += d.node() })
	state := StreamItem{Kind: StreamState, Count: int64(d.length()), ID: d.id()}
	if state.Count != entries && !d.tooLong {
		d.corrupt("a stream has %d of its %d entries", entries, state.Count)
	}
	if d.revision >= 2 {
		d.id() // the first
		state.Deleted, state.Count = d.id(), int64(d.length())
	}
	d.give(state)
	d.times(d.group)
	if d.revision >= 4 { // what recognises a repeat of Redis's XADD IDMP, which is left out
		d.skipLengths(2)
		d.times(func() {
			d.string()
			d.times(func() { d.string(); d.id() })
		})
		d.skipLengths(2)
	}
}

func (d streamDecoder) group() {
	group := StreamItem{Kind: StreamGroup, Text: d.string(), ID: d.id(), Count: Unrecorded}
	if d.revision >= 2 {
		group.Count = int64(d.length())
	}
	d.give(group)
	d.times(func() {
		d.give(StreamItem{Kind: StreamPending, ID: d.rawID(), Time: d.time(), Count: int64(d.length())})
	})
	owned := func() { d.give(StreamItem{Kind: StreamOwned, ID: d.rawID()}) }
	d.times(func() {
		consumer := StreamItem{Kind: StreamConsumer, Text: d.string(), Time: d.time()}
		if consumer.Active = consumer.Time; d.revision >= 3 {
			consumer.Active = d.time()
		}
		d.give(consumer)
		d.times(owned)
	})
	if d.revision >= 5 { // what Redis's XNACK has handed back goes to a consumer without a name, from which any may claim it
		first := true
		d.times(func() {
			if first {
				d.give(StreamItem{Kind: StreamConsumer, Time: 1})
			}
			first = false
			owned()
		})
	}
}

// node reads an id, and a listpack of entries whose ids count from that. It returns how many are not deleted.
func (d streamDecoder) node() (live int64) {
	key, packed := d.string(), d.string()
	if d.err != nil || d.tooLong {
		return 0
	}
	if len(key) != streamIDLen || !framed(packed, listpackHeaderLen) {
		d.corrupt("a stream's node does not unpack")
		return 0
	}
	base, c := rawID(key), &cursor{rest: packed[listpackHeaderLen : len(packed)-1]}
	number := func() int64 {
		n, err := strconv.ParseInt(string(listpackItem(c)), 10, 64)
		c.broken = c.broken || err != nil
		return n
	}
	count, _, common := number(), number(), number()
	commonFields := *c
	for n := common; n >= 0 && !c.broken; n-- { // and the zero that ends them
		listpackItem(c)
	}
	for len(c.rest) > 0 && !c.broken && d.err == nil {
		flags, id := number(), StreamID{base.Millis + uint64(number()), base.Seq + uint64(number())}
		fields, n := new(commonFields), common
		if flags&sameFields == 0 {
			fields, n = c, number()
		}
		var text []byte
		for ; n > 0 && !c.broken; n-- {
			if field, value := listpackItem(fields), listpackItem(c); flags&deletedEntry == 0 {
				text = codec.AppendBytes(codec.AppendBytes(text, field), value)
			}
		}
		if number(); len(text) > 0 && !c.broken {
			d.give(StreamItem{Kind: StreamEntry, ID: id, Text: text})
			live++
		}
	}
	if c.broken || live != count {
		d.corrupt("a stream's node does not unpack")
	}
	return live
}
