package command

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// This file is for the upgrade from release ce999f9, which runs commands on an image alone, and fetches the rows that they lack page by page.
// Later ones use a Page only for single rows, of shards that are too many for the commands to run at each.

const (
	// A scan gets scanGrowth times what it has passed, and leastScanBytes more.
	scanGrowth, leastScanBytes = 4, 16 << 10
	// A collection that still lacks rows after pagingRounds is fetched whole, if it fits.
	pagingRounds = 12
)

// PagedBody is RunBody below cluster.Format6. Rounds is how often the commands have found gaps in the image.
func (s *Share) PagedBody(proto resp.Proto, write bool, image []byte, rounds int) []byte {
	return Append(AppendHeader(nil, proto, Whole), []byte("_compute"), strconv.AppendBool(nil, write), image, s.commands, strconv.AppendInt(nil, int64(rounds), 10))
}

// runPaged is "_compute write image commands rounds".
func runPaged(x *request, args Args) error {
	m, err := decodeImage(args[2], x.Format, anySpread)
	rounds, counted := resp.ParseInt(args[4])
	if err != nil || !counted {
		return errMalformed
	}
	return m.compute(x, Is(args[1], "true"), 0, args[3], func() []byte {
		return appendGaps(nil, m.pages(max(rounds, ^rounds) >= pagingRounds, MaxComputedBytes-len(args[2])-len(args[3])))
	})
}

// pages returns what to fetch, given the bytes that the image has room for.
func (m *image) pages(whole bool, room int) (gaps []Gap) {
	taken := func(row []byte) bool {
		return whole && slices.ContainsFunc(gaps, func(g Gap) bool { return g.Contains(row) })
	}
	for c := range m.rows.All {
		if !whole || !isHead(c.Key) {
			continue
		}
		s := shapeIn(c.Value)
		span := s.id.span(rowHash(c.Key), 0, parts)
		if size := s.imageBytes(); size < room && slices.ContainsFunc(m.misses, func(g miss) bool { return span.Contains(g.Lo) }) {
			gaps, room = append(gaps, Gap{Span: span, Bytes: size}), room-size
		}
	}
	for _, miss := range slices.DeleteFunc(m.misses, func(g miss) bool { return taken(g.Lo) }) {
		g := Gap{Span: miss.Span}
		if miss.scanned >= 0 {
			g.Bytes = max(min(scanGrowth*miss.scanned+leastScanBytes, room/(2*len(m.misses))), 1)
		}
		gaps = append(gaps, g)
	}
	return gaps
}

// Page asks a shard for more rows of keys that have been fetched.
type Page struct{ wanted []byte }

// Add asks for a gap's rows.
func (p *Page) Add(g *Gap) {
	p.wanted = codec.AppendUints(codec.AppendBytes(codec.AppendBytes(p.wanted, g.Lo), g.Hi), uint64(g.Bytes))
}

// Body returns a read that replies with an image, or with nil if the keys no longer have their versions. It waits for no lock.
func (p *Page) Body(v Versions) []byte { return Body(Args{[]byte("_page"), v, p.wanted}) }

// BodyWithin is Body for as many of the gaps as fit in some bytes. It needs cluster.Format7.
func (p *Page) BodyWithin(v Versions, allowance int) []byte {
	return Body(Args{[]byte("_page"), v, p.wanted, strconv.AppendInt(nil, int64(allowance), 10)})
}

// pageRows is "_page versions wanted [allowance]".
func pageRows(x *request, args Args) error {
	if same, err := Versions(args[1]).hold(x, false); err != nil {
		return err
	} else if !same {
		x.out = resp.RESP2.AppendNil(x.out)
		return nil
	}
	p, allowance, limited := piece{x: x}, int64(0), false
	if len(args) > 3 {
		allowance, limited = resp.ParseInt(args[3])
	}
	for r := codec.NewReader(args[2]); r.More(); {
		span, most := rows.Span{Lo: r.Bytes(), Hi: r.Bytes()}, int(min(r.Uint(), MaxComputedBytes))
		if !x.Span.Contains(span.Lo) || bytes.Compare(span.Hi, x.Span.Hi) > 0 {
			return misrouted(x.Call)
		}
		before := p.encoded
		if most == 0 {
			p.addRow(span.Lo)
		} else {
			p.addRows(span, most)
		}
		if limited && int64(len(p.encoded)) > allowance {
			return x.bulk(before)
		}
		if err := cmp.Or(p.exceeded(), malformedIf(r.Err())); err != nil {
			return err
		}
	}
	return x.bulk(p.encoded)
}
