package command

import (
	"bytes"
	"strconv"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// This file hands out a shard's keys, for an image.

// A collection comes along with its key if it has at most wholeBytes, and otherwise the two ends of its order do.
// That goes on until the reply has mostAlongBytes, or less if the request says so.
const wholeBytes, mostAlongBytes = 16 << 10, 256 << 10

// KeyRow returns the row of a key, for Share.Fetch.
func KeyRow(db DB, key []byte) []byte {
	h := keyspace.Head{Hash: cluster.Hash(key), Class: keyspace.KeyRows, DB: keyspace.DB(db), Name: key}
	return h.AppendKey(nil)
}

// Fetch adds a command whose reply is a bulk string: an image with some keys' rows, and about so many bytes that come along.
func (s *Share) Fetch(keyRows [][]byte, along int) {
	var list []byte
	for _, row := range keyRows {
		list = codec.AppendBytes(list, row)
	}
	s.Add(0, Args{[]byte("_fetch"), list, strconv.AppendInt(nil, int64(min(along, mostAlongBytes)), 10)})
}

// fetchKeys is "_fetch rows along".
func fetchKeys(x *Request, args Args) error {
	if x.sharing == nil {
		return ErrMalformed
	}
	along, limited := resp.ParseInt(args[2])
	if x.sharing.fetched = true; !limited {
		along = mostAlongBytes
	}
	random := x.Random()
	p := piece{x: x}
	p.encoded = codec.AppendUints(nil, imageShard, keyspace.RowHash(x.Span.Lo), x.Stamp, uint64(x.Now), codec.Signed(int64(x.Lead)),
		uint64(offeredTime(x, random)), random.Uint64(), random.Uint64())
	if settings := settingsOf(x); settings != 0 {
		p.encoded = codec.AppendUints(p.encoded, imageSettings, settings)
	}
	for r := codec.NewReader(args[1]); r.More(); {
		row := r.Bytes()
		if len(row) < keyspace.NameOffset {
			return ErrMalformed
		}
		h, err := x.LoadHead(keyspace.ParseHead(row))
		if err == nil {
			err = admitToken(x, &h)
		}
		if err != nil {
			return err
		}
		if value := excusedRow(x, &h); value != nil {
			p.encoded = appendImageRow(p.encoded, row, value)
		} else if h.IsToken() && isInDoubt(&h) { // what is withheld never leaves the shard
			p.encoded = appendImageRow(p.encoded, row, h.ValueWith(shownPayload(&h)))
		} else {
			p.addRow(row)
		}
		if s, _ := h.DecodeShape(); s.AllRows() > 0 && int64(len(p.encoded)) < along {
			p.addAlong(h.Hash, &s)
		}
		if err := p.exceeded(); err != nil {
			return err
		}
	}
	return x.Bulk(appendImageFormat(p.encoded, x.Format))
}

// Fetched is the reply to a Fetch, in its parts.
type Fetched struct {
	// State has the shard's time and the like, Keys their own rows, and Along what came with those. Each is an image.
	State, Keys, Along []byte
	// Stored is the bytes of the keys' collections.
	Stored int
}

// ParseFetched takes a fetched image apart.
func ParseFetched(image []byte) (f Fetched) {
	r := codec.NewReader(image)
	for range 1 + imageShardFields {
		r.Uint()
	}
	if r.More() && image[len(image)-r.Len()] == imageSettings {
		_, _ = r.Uint(), r.Uint()
	}
	for f.State = image[:len(image)-r.Len()]; r.More(); {
		start := len(image) - r.Len()
		kind, key, value := r.Uint(), r.Bytes(), r.Bytes()
		item := image[start : len(image)-r.Len()]
		if len(key) < keyspace.NameOffset || !isHead(key) {
			f.Along = append(f.Along, item...)
		} else if f.Keys = append(f.Keys, item...); kind == imageRow {
			s := shapeIn(value)
			f.Stored += imageBytes(&s)
		}
	}
	return f
}

// piece is the part of an image that one request hands out.
type piece struct {
	x       *Request
	encoded []byte
}

// exceeded returns an error if the piece must not grow further.
func (p *piece) exceeded() error {
	if len(p.encoded) > MaxComputedBytes {
		return ErrComputedSize
	}
	return p.x.Holding(len(p.encoded))
}

func (p *piece) addRow(row []byte) {
	if value, ok := p.x.GetRow(row); ok {
		p.encoded = appendImageRow(p.encoded, row, value)
	} else {
		p.encoded = appendImageSpan(p.encoded, only(row))
	}
}

// addAlong adds a small collection, or the nodes that a push or a pop of a large one needs.
func (p *piece) addAlong(hash uint64, s *keyspace.Shape) {
	if s.RowBytes() <= wholeBytes {
		p.addRows(s.ID.Span(hash), 2*wholeBytes)
		return
	}
	end := len(p.encoded) + wholeBytes
	p.x.EndNodes(hash, s, func(row, value []byte) bool {
		if len(p.encoded)+len(value) > end {
			return false
		}
		p.encoded = appendImageRow(p.encoded, row, value)
		return true
	})
}

// addRows adds a span's rows, until they have some bytes.
func (p *piece) addRows(span rows.Span, most int) {
	end := len(p.encoded) + most
	p.x.ScanRows(span, func(key, value []byte) bool {
		if len(p.encoded) >= end {
			span.Hi = bytes.Clone(key)
			return false
		}
		p.x.Work++
		p.encoded = appendImageRow(p.encoded, key, value)
		return p.x.Holding(len(p.encoded)) == nil
	})
	p.encoded = appendImageSpan(p.encoded, span)
}

// KeyOfRow is the opposite of KeyRow. It reports false for any other row.
func KeyOfRow(row []byte) ([]byte, bool) {
	if len(row) < keyspace.NameOffset {
		return nil, false
	}
	h := keyspace.ParseHead(row)
	return h.Name, h.Class == keyspace.KeyRows
}
