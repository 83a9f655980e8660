package rdb

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"

	"github.com/spotkv/spotkv/internal/base/codec"
)

// StreamWriter appends the items of streams, one stream after another, in the encoding of Redis 7.2 and Valkey.
// It holds entries back until their node is whole.
type StreamWriter struct {
	// Age is TightAge once it has packed such an item.
	Age Age

	// left counts the entries, or a group's pending entries, that are yet to come.
	left, perNode, consumers int
	// first and length are of the entries so far.
	first  StreamID
	length uint64

	// The node so far: the id and the words of its first entry, and its entries packed.
	base    StreamID
	common  [][]byte
	entries int
	packed  packer
	words   [][]byte
}

// Append takes a valid item, with the fields that are for a writer.
func (w *StreamWriter) Append(dst []byte, it StreamItem) []byte {
	switch it.Kind {
	case StreamStart:
		w.left, w.perNode, w.first, w.length = it.Following, int(it.Count), StreamID{}, 0
		return appendLength(dst, uint64((w.left+w.perNode-1)/w.perNode))
	case StreamEntry:
		return w.appendEntry(dst, &it)
	case StreamState:
		dst = appendLengths(dst, w.length, it.ID.Millis, it.ID.Seq, w.first.Millis, w.first.Seq, it.Deleted.Millis, it.Deleted.Seq, uint64(it.Count))
		return appendLength(dst, uint64(it.Following))
	case StreamGroup:
		w.left, w.consumers = it.Following, it.Consumers
		dst = appendLengths(appendString(dst, it.Text), it.ID.Millis, it.ID.Seq, uint64(it.Count), uint64(it.Following))
	case StreamPending:
		w.left--
		dst = appendLength(binary.LittleEndian.AppendUint64(it.ID.appendRaw(dst), uint64(it.Time)), uint64(it.Count))
	case StreamConsumer:
		dst = binary.LittleEndian.AppendUint64(appendString(dst, it.Text), uint64(it.Time))
		return appendLength(binary.LittleEndian.AppendUint64(dst, uint64(cmp.Or(it.Active, -1))), uint64(it.Following))
	case StreamOwned:
		return it.ID.appendRaw(dst)
	}
	if w.left == 0 { // the group's pending entries are over
		dst = appendLength(dst, uint64(w.consumers))
	}
	return dst
}

func appendLengths(dst []byte, all ...uint64) []byte {
	for _, n := range all {
		dst = appendLength(dst, n)
	}
	return dst
}

func (id StreamID) appendRaw(dst []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, id.Millis), id.Seq)
}

func appendWords(words [][]byte, text []byte) [][]byte {
	for r := codec.NewReader(text); r.More(); {
		words = append(words, r.Bytes())
	}
	return words
}

func (w *StreamWriter) appendEntry(dst []byte, it *StreamItem) []byte {
	if w.entries == 0 {
		w.first, w.base, w.common = cmp.Or(w.first, it.ID), it.ID, appendWords(w.common[:0], bytes.Clone(it.Text))
	}
	w.words = appendWords(w.words[:0], it.Text)
	same := len(w.words) == len(w.common)
	for i := 0; same && i < len(w.words); i += 2 {
		same = bytes.Equal(w.words[i], w.common[i])
	}
	p, before := &w.packed, w.packed.items
	p.numbers(sameFields*int64(codec.Flag(same)), int64(it.ID.Millis-w.base.Millis), int64(it.ID.Seq-w.base.Seq))
	if !same {
		p.numbers(int64(len(w.words) / 2))
	}
	for i, word := range w.words {
		if !same || i%2 == 1 {
			p.text(word)
		}
	}
	p.numbers(int64(p.items - before))
	if w.entries, w.left, w.length = w.entries+1, w.left-1, w.length+1; w.entries < w.perNode && w.left > 0 {
		return dst
	}
	return w.appendNode(dst)
}

func (w *StreamWriter) appendNode(dst []byte) []byte {
	var start packer
	start.numbers(int64(w.entries), 0, int64(len(w.common)/2))
	for i := 0; i < len(w.common); i += 2 {
		start.text(w.common[i])
	}
	start.numbers(0)
	size := listpackHeaderLen + len(start.bytes) + len(w.packed.bytes) + 1
	dst = appendLength(w.base.appendRaw(appendLength(dst, streamIDLen)), uint64(size))
	dst = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint32(dst, uint32(size)), uint16(min(start.items+w.packed.items, manyItems)))
	dst = append(append(append(dst, start.bytes...), w.packed.bytes...), endMark)
	if start.tight || w.packed.tight {
		w.Age = TightAge
	}
	w.entries, w.packed = 0, packer{bytes: w.packed.bytes[:0]}
	return dst
}

// packer gathers the items of a listpack.
type packer struct {
	bytes []byte
	items int
	tight bool
}

func (p *packer) numbers(all ...int64) {
	for _, n := range all {
		start := len(p.bytes)
		switch {
		case n >= 0 && n < 1<<7:
			p.bytes = append(p.bytes, byte(n))
		case n == int64(int16(n)):
			p.bytes = binary.LittleEndian.AppendUint16(append(p.bytes, 0xf1), uint16(n))
		default:
			p.bytes = binary.LittleEndian.AppendUint64(append(p.bytes, 0xf4), uint64(n))
		}
		p.end(start)
	}
}

func (p *packer) text(b []byte) {
	start := len(p.bytes)
	switch {
	case len(b) < 1<<6:
		p.bytes = append(p.bytes, 0x80|byte(len(b)))
	case len(b) < 1<<12:
		p.bytes = binary.BigEndian.AppendUint16(p.bytes, 0xe000|uint16(len(b)))
	default:
		p.bytes = binary.LittleEndian.AppendUint32(append(p.bytes, 0xf0), uint32(len(b)))
	}
	p.bytes = append(p.bytes, b...)
	p.end(start)
}

// end appends the size of the item that began at an offset, as listpackItem describes it.
func (p *packer) end(start int) {
	size := len(p.bytes) - start
	p.tight = p.tight || size == 1<<14-1 || size == 1<<21-1
	for i, more := (bits.Len(uint(size))-1)/7, byte(0); i >= 0; i, more = i-1, 0x80 {
		p.bytes = append(p.bytes, more|byte(size>>(7*i))&0x7f)
	}
	p.items++
}
