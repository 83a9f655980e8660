package command

import (
	"bytes"
	"cmp"
	"strconv"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A Page is for single rows, of shards that are too many for the commands to run at each.

// Page asks a shard for more rows of keys that have been fetched.
type Page struct{ wanted []byte }

// Add asks for a gap's rows.
func (p *Page) Add(g *Gap) {
	p.wanted = codec.AppendUints(codec.AppendBytes(codec.AppendBytes(p.wanted, g.Lo), g.Hi), uint64(g.Bytes))
}

// Body returns a read that replies with an image of as many of the gaps as fit in some bytes,
// or with nil if the keys no longer have their versions. It waits for no lock.
func (p *Page) Body(v Versions, allowance int) []byte {
	return Body(Args{[]byte("_page"), v, p.wanted, strconv.AppendInt(nil, int64(allowance), 10)})
}

// pageRows is "_page versions wanted allowance".
func pageRows(x *Request, args Args) error {
	if same, err := Versions(args[1]).hold(x, false); err != nil {
		return err
	} else if !same {
		x.Out = resp.RESP2.AppendNil(x.Out)
		return nil
	}
	allowance, err := parseInt(args[3])
	if err != nil {
		return err
	}
	p := piece{x: x}
	for r := codec.NewReader(args[2]); r.More(); {
		span, most := rows.Span{Lo: r.Bytes(), Hi: r.Bytes()}, int(min(r.Uint(), MaxComputedBytes))
		if !x.Span.Contains(span.Lo) || bytes.Compare(span.Hi, x.Span.Hi) > 0 {
			return keyspace.Misroute(x.Call)
		}
		before := p.encoded
		if most == 0 {
			p.addRow(span.Lo)
		} else {
			p.addRows(span, most)
		}
		if int64(len(p.encoded)) > allowance {
			return x.Bulk(before)
		}
		if err := cmp.Or(p.exceeded(), MalformedIf(r.Err())); err != nil {
			return err
		}
	}
	return x.Bulk(p.encoded)
}
