package command

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// This file hands out a shard's rows, for an image.

// A collection comes along with its key if it has at most wholeBytes, until the reply has allWholeBytes.
const wholeBytes, allWholeBytes = 16 << 10, 256 << 10

// guessedBytes bounds the keys that come along on a guess. If there are more, none does.
const guessedBytes = 1 << 20

// bareKeys, in the place of a guess, asks for no collection to come along. To earlier releases it is a guess that fits no key.
const bareKeys = "-"

// KeyRow returns the row of a key, for Share.Fetch.
func KeyRow(db DB, key []byte) []byte {
	h := head{hash: cluster.Hash(key), class: keyRows, db: db, name: key}
	return h.appendKey(nil)
}

// Fetch adds a command whose reply is a bulk string: an image with some keys' rows.
// With a guess, it also has the other keys whose rows start with that, unless they are many.
// Without one, bare leaves out the rows of small collections.
func (s *Share) Fetch(keyRows [][]byte, guess []byte, bare bool) {
	if bare && guess == nil {
		guess = []byte(bareKeys)
	}
	var list []byte
	for _, row := range keyRows {
		list = codec.AppendBytes(list, row)
	}
	s.Add(0, Args{[]byte("_fetch"), list, guess})
}

// fetchKeys is "_fetch rows guess".
func fetchKeys(x *request, args Args) error {
	if x.sharing == nil {
		return errMalformed
	}
	x.sharing.fetched = true
	random := x.random()
	p := piece{x: x}
	p.encoded = codec.AppendUints(nil, imageShard, rowHash(x.Span.Lo), x.Stamp, uint64(x.Now), codec.Signed(int64(x.Lead)),
		uint64(x.Clock.Read(x.Now)), random.Uint64(), random.Uint64())
	for r := codec.NewReader(append(guessedRows(x, args[2]), args[1]...)); r.More(); {
		row := r.Bytes()
		if len(row) < nameOffset {
			return errMalformed
		}
		h, err := x.loadHead(parseHead(row))
		if err != nil {
			return err
		}
		p.addRow(row)
		if s, _ := h.decodeShape(); s.allRows() > 0 && s.rowBytes() <= wholeBytes && len(p.encoded) < allWholeBytes && string(args[2]) != bareKeys {
			p.addRows(s.id.span(h.hash, 0, parts), 2*wholeBytes)
		}
		if err := p.exceeded(); err != nil {
			return err
		}
	}
	return x.bulk(p.encoded)
}

// guessedRows lists the rows of a tag's keys that have a prefix, each behind its length, or none if they are many.
func guessedRows(x *request, prefix []byte) (list []byte) {
	if len(prefix) < nameOffset || !isHead(prefix) || !x.Span.Contains(prefix) {
		return nil
	}
	size := 0
	x.scan(rows.Span{Lo: prefix, Hi: append(slices.Clip(prefix), 0xff)}, func(key, value []byte) bool {
		x.work++
		if size += 3*len(key) + len(value); size > guessedBytes { // an image has the key also as a span
			list = nil
		} else if parseHead(key).class == keyRows {
			list = codec.AppendBytes(list, key)
		}
		return size <= guessedBytes && x.exceeded() == nil
	})
	return list
}

// piece is the part of an image that one request hands out.
type piece struct {
	x       *request
	encoded []byte
}

// exceeded returns an error if the piece must not grow further.
func (p *piece) exceeded() error {
	if len(p.encoded) > MaxComputedBytes {
		return ErrComputedSize
	}
	return p.x.holding(len(p.encoded))
}

func (p *piece) addRow(row []byte) {
	if value, ok := p.x.get(row); ok {
		p.encoded = appendImageRow(p.encoded, row, value)
	}
	p.encoded = appendImageSpan(p.encoded, only(row))
}

// addRows adds a span's rows, until they have some bytes.
func (p *piece) addRows(span rows.Span, most int) {
	end := len(p.encoded) + most
	p.x.scan(span, func(key, value []byte) bool {
		if len(p.encoded) >= end {
			span.Hi = bytes.Clone(key)
			return false
		}
		p.x.work++
		p.encoded = appendImageRow(p.encoded, key, value)
		return p.x.holding(len(p.encoded)) == nil
	})
	p.encoded = appendImageSpan(p.encoded, span)
}

// Page asks a shard for more rows of keys that have been fetched.
type Page struct{ wanted []byte }

// Add asks for a gap's rows.
func (p *Page) Add(g *Gap) {
	p.wanted = codec.AppendUints(codec.AppendBytes(codec.AppendBytes(p.wanted, g.Lo), g.Hi), uint64(g.Bytes))
}

// Body returns a read that replies with an image, or with nil if the keys no longer have their versions. It waits for no lock.
func (p *Page) Body(v Versions) []byte { return Body(Args{[]byte("_page"), v, p.wanted}) }

// pageRows is "_page versions wanted".
func pageRows(x *request, args Args) error {
	if same, err := Versions(args[1]).hold(x, false); err != nil {
		return err
	} else if !same {
		x.out = resp.RESP2.AppendNil(x.out)
		return nil
	}
	p := piece{x: x}
	for r := codec.NewReader(args[2]); r.More(); {
		span, most := rows.Span{Lo: r.Bytes(), Hi: r.Bytes()}, int(min(r.Uint(), MaxComputedBytes))
		if !x.Span.Contains(span.Lo) || bytes.Compare(span.Hi, x.Span.Hi) > 0 {
			return misrouted(x.Call)
		}
		if most == 0 {
			p.addRow(span.Lo)
		} else {
			p.addRows(span, most)
		}
		if err := cmp.Or(p.exceeded(), malformedIf(r.Err())); err != nil {
			return err
		}
	}
	return x.bulk(p.encoded)
}
