package command

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// streamRead is the arguments of XREAD or XREADGROUP.
type streamRead struct {
	grouped         bool
	group, consumer []byte
	count           int64
	timeout         time.Duration
	blocks, noAck   bool
	keys, ids       Args
}

// streamsIn returns the keys of XREAD or XREADGROUP.
func streamsIn(args Args) Args {
	r, _ := parseStreamRead(args)
	return r.keys
}

func parseStreamRead(args Args) (r streamRead, err error) {
	name, newest := "xread", '$'
	if Is(args[0], "xreadgroup") {
		name, newest = "xreadgroup", '>'
	}
	onlyGrouped := func(option string) error {
		if name == "xreadgroup" {
			return nil
		}
		return Errorf("The %s option is only supported by XREADGROUP. You called XREAD instead.", option)
	}
	for rest := args[1:]; r.keys == nil && err == nil; rest = rest[1:] {
		switch {
		case len(rest) > 1 && Is(rest[0], "block"):
			rest = rest[1:]
			millis, _ := parseInt(rest[0])
			r.timeout, err = timeoutOf(millis)
			r.blocks, err = true, cmp.Or(checkTimeout(rest[0]), err)
		case len(rest) > 1 && Is(rest[0], "count"):
			rest = rest[1:]
			r.count, err = parseInt(rest[0])
		case len(rest) > 2 && Is(rest[0], "group"):
			r.grouped, r.group, r.consumer, err = true, rest[1], rest[2], onlyGrouped("GROUP")
			rest = rest[2:]
		case len(rest) > 0 && Is(rest[0], "noack"):
			r.noAck, err = true, onlyGrouped("NOACK")
		case len(rest) < 2 || !Is(rest[0], "streams"):
			return r, ErrSyntax
		case len(rest)%2 == 0:
			return r, Errorf("Unbalanced '%s' list of streams: for each stream key an ID or '%c' must be specified.", name, newest)
		case name == "xreadgroup" && !r.grouped:
			return r, Errorf("Missing GROUP option for XREADGROUP")
		default:
			r.keys, r.ids = rest[1:1+len(rest)/2], rest[1+len(rest)/2:]
		}
	}
	if r.count <= 0 {
		r.count = math.MaxInt64
	}
	return r, err
}

// xread is also XREADGROUP. It replies nil if it has nothing to give.
func xread(x *Request, args Args) error {
	r, err := parseStreamRead(args)
	start, served := len(x.Out), 0
	for i := 0; i < len(r.keys) && err == nil; i++ {
		begin := func() {
			if served++; x.proto == resp.RESP2 {
				x.Out = resp.AppendArray(x.Out, 2)
			}
			x.Out = resp.AppendBulk(x.Out, r.keys[i])
		}
		err = withStream(x, r.keys[i], func(s *stream) error {
			if r.grouped {
				return r.readAsGroup(s, r.ids[i], begin)
			}
			found, err := s.following(r.ids[i])
			if err != nil || found.Len() == 0 {
				return err
			}
			begin()
			return s.replyEntries(found.Edge(r.count, false), false)
		})
	}
	switch {
	case err != nil:
		return err
	case served == 0:
		return x.nullArray()
	case x.proto == resp.RESP2:
		enclose(x, start, served)
	default:
		x.Out = slices.Insert(x.Out, start, x.proto.AppendMap(nil, served)...)
	}
	return nil
}

// following returns the ranks of the entries that an id of XREAD asks for.
func (s *stream) following(arg []byte) (keyspace.RankRange, error) {
	switch string(arg) {
	case "$":
		return keyspace.RankRange{}, nil
	case "+":
		return s.held().Edge(1, true), nil
	case ">":
		return keyspace.RankRange{}, Errorf("The > ID can be specified only when calling XREADGROUP using the GROUP <group> <consumer> option.")
	}
	id, err := parseID(arg, 0)
	return s.after(id), err
}

// readAsGroup calls begin before it replies, unless it has no reply for this stream.
func (r *streamRead) readAsGroup(s *stream, arg []byte, begin func()) error {
	g := s.group(r.group)
	switch {
	case g == nil:
		return errNoKeyOrGroup(s.Name, r.group, " in XREADGROUP with GROUP option")
	case Is(arg, "$") || Is(arg, "+"):
		return Errorf("The %[1]s ID is meaningless in the context of XREADGROUP: you want to read the history of this consumer by specifying a proper ID, "+
			"or use the > ID to get new messages. The %[1]s ID would just return an empty result set.", arg)
	}
	return g.as(r.consumer, func(c *consumer) error {
		if !Is(arg, ">") {
			begin()
			return c.readAgain(arg, r.count)
		}
		entries := s.entries().list(s.after(g.delivered).Edge(r.count, false))
		if len(entries) == 0 {
			return nil
		}
		begin()
		return c.deliver(entries, !r.noAck)
	})
}

// deliver replies with the group's next entries.
func (c *consumer) deliver(entries []keyspace.Member, awaitsAck bool) error {
	g, x := c.g, c.g.s.x
	x.Out = resp.AppendArray(x.Out, len(entries))
	err := ForEach(x, entries, func(e keyspace.Member) error {
		id := idNamed(e.Name)
		g.s.replyEntry(id, e.Value)
		if g.pass(id); awaitsAck {
			d, _ := g.delivery(id) // it may be pending if the group was set back
			d.at, d.count, c.active = x.Now, 1, x.Now
			c.take(d)
		}
		return nil
	})
	g.store()
	return err
}

// readAgain replies with the consumer's pending entries after an id.
func (c *consumer) readAgain(arg []byte, count int64) error {
	after, err := parseID(arg, 0)
	if err != nil {
		return err
	} else if after == greatestID {
		count = 0
	}
	s, x := c.g.s, c.g.s.x
	owned := c.owned().list(c.owned().between(after.next(), greatestID).Edge(count, false))
	x.Out = resp.AppendArray(x.Out, len(owned))
	return ForEach(x, owned, func(m keyspace.Member) error {
		d := c.g.listed(m.Name, nil)
		_, fields, exists := s.entries().find(m.Name)
		if !exists {
			x.Out = d.id.appendReply(resp.AppendArray(x.Out, 2))
			return x.nullArray()
		}
		s.replyEntry(d.id, fields)
		d.at, d.count = x.Now, d.count+1
		c.take(d)
		return nil
	})
}

// blockOnStreams is how XREAD or XREADGROUP waits. "$" stands for the last id at the time of the call, so it is pinned.
func blockOnStreams(args Args) (*Block, error) {
	r, err := parseStreamRead(args)
	if err != nil || !r.blocks {
		return nil, err
	}
	b := &Block{Timeout: r.timeout}
	for i, key := range r.keys {
		w := Wait{Key: key, PinAt: len(args) - len(r.ids) + i}
		switch id := r.ids[i]; {
		case r.grouped && !Is(id, ">"):
			return nil, nil
		case r.grouped:
			w.Ready, b.Takes = Args{[]byte("_xunread"), key, r.group}, int(min(r.count, wire.MaxTakes))
		case Is(id, "+"):
			w.Ready, w.IfEmpty = Args{[]byte("_xafter"), key, id}, []byte("0")
		case Is(id, "$"):
			w.Pin = Args{[]byte(pinStream), key}
			fallthrough
		default:
			w.Ready = Args{[]byte("_xafter"), key, id}
		}
		b.Waits = append(b.Waits, w)
	}
	return b, nil
}

const pinStream = "_xlast"

// tellLastID is "_xlast key".
func tellLastID(x *Request, args Args) error {
	return withStream(x, args[1], func(s *stream) error { return x.Bulk(s.last.appendText(nil)) })
}

// countFollowing is "_xafter key id". A key of another type has none, and so wakes nobody.
func countFollowing(x *Request, args Args) error {
	err := withStream(x, args[1], func(s *stream) error {
		found, err := s.following(args[2])
		return cmp.Or(err, x.Integer(int64(found.Len())))
	})
	if errors.Is(err, keyspace.ErrWrongType) {
		return x.Integer(0)
	}
	return err
}

// countUnread is "_xunread key group".
func countUnread(x *Request, args Args) error {
	return withGroup(x, args, func(g *streamGroup) error { return x.Integer(int64(g.s.after(g.delivered).Len())) })
}
