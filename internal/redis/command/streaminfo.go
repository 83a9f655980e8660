package command

import (
	"math"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

var xinfoArity = map[string]int{"stream": -3, "groups": 3, "consumers": 4}

// fullCount is how many entries, and pending entries, XINFO STREAM FULL lists unless it is told.
const fullCount = 10

func xinfo(x *Request, args Args) error {
	sub, err := Subcommand(args, xinfoArity)
	if err != nil {
		return err
	}
	return withStream(x, args[2], func(s *stream) (err error) {
		s.Browsing = true
		i, rest := streamInfo{s, fullCount}, args[3:]
		switch {
		case !s.Exists():
			return errNoKey
		case sub == "groups":
			return s.groups().replyEach(i.x, s.groups().all(), false, i.groupInBrief)
		case sub == "consumers":
			return i.consumersInBrief(rest[0])
		case len(rest) == 0:
			return i.inBrief()
		case !Is(rest[0], "full") || (len(rest) > 1 && (len(rest) != 3 || !Is(rest[1], "count"))):
			return errSubcommandSyntax(args, "XINFO")
		case len(rest) == 3:
			if i.most, err = parseInt(rest[2]); err != nil {
				return err
			} else if i.most < 0 {
				i.most = fullCount
			} else if i.most == 0 {
				i.most = math.MaxInt64
			}
		}
		return i.inFull()
	})
}

// streamInfo writes the maps of XINFO. A limit that one of their lists passes fails the stream's commit.
type streamInfo struct {
	*stream
	most int64
}

func (i streamInfo) startMap(pairs int)   { i.x.Out = i.x.proto.AppendMap(i.x.Out, pairs) }
func (i streamInfo) label(name string)    { i.x.Out = resp.AppendBulk(i.x.Out, name) }
func (i streamInfo) tellName(name []byte) { i.label("name"); _ = i.x.Bulk(name) }
func (i streamInfo) tellID(name string, id streamID) {
	i.label(name)
	i.x.Out = id.appendReply(i.x.Out)
}
func (i streamInfo) tellCount(name string, n int) { i.tell(name, int64(n), true) }

func (i streamInfo) tell(name string, n int64, known bool) {
	if i.label(name); known {
		_ = i.x.Integer(n)
	} else {
		_ = i.x.null()
	}
}

// tellTime spells a running time in some way, or as -1 if it is zero.
func (i streamInfo) tellTime(name string, at cluster.Millis, spell func(cluster.Millis) int64) {
	if at == 0 {
		i.tellCount(name, -1)
	} else {
		i.tell(name, spell(at), true)
	}
}

func (i streamInfo) date(at cluster.Millis) int64 { return int64(keyspace.Shifted(at, i.x.Lead)) }

// state starts the stream's map. It has no radix tree, and counts its own nodes in that one's place.
func (i streamInfo) state(morePairs int) {
	i.startMap(7 + morePairs)
	i.tellCount("length", i.length)
	i.tellCount("radix-tree-keys", i.NodeRows()+min(i.length, 1))
	i.tellCount("radix-tree-nodes", i.NodeRows()+min(i.length, 1)+1)
	i.tellID("last-generated-id", i.last)
	i.tellID("max-deleted-entry-id", i.deleted)
	i.tell("entries-added", i.added, true)
	i.tellID("recorded-first-entry-id", i.first)
}

func (i streamInfo) inBrief() error {
	i.state(3)
	i.tellCount("groups", i.groups().all().Len())
	for n, name := range []string{"first-entry", "last-entry"} {
		if i.label(name); i.length == 0 {
			_ = i.x.null()
		}
		i.entries().each(i.held().Edge(1, n == 1), false, func(name, fields []byte) bool { i.replyEntry(idNamed(name), fields); return false })
	}
	return nil
}

func (i streamInfo) inFull() error {
	i.state(2)
	i.label("entries")
	_ = i.replyEntries(i.held().Edge(i.most, false), false)
	i.label("groups")
	return i.groups().replyEach(i.x, i.groups().all(), false, i.groupInFull)
}

func (i streamInfo) progress(g *streamGroup) {
	i.tellID("last-delivered-id", g.delivered)
	i.tell("entries-read", g.read, g.read != uncounted)
	lag, known := g.lag()
	i.tell("lag", lag, known)
}

func (i streamInfo) groupInBrief(name, value []byte) {
	g := i.decodeGroup(name, value)
	i.startMap(6)
	i.tellName(name)
	i.tellCount("consumers", g.consumers().all().Len())
	i.tellCount("pending", g.pending().all().Len())
	i.progress(g)
}

func (i streamInfo) groupInFull(name, value []byte) {
	g := i.decodeGroup(name, value)
	i.startMap(7)
	i.tellName(name)
	i.progress(g)
	i.deliveries(g, g.pending(), true)
	i.label("consumers")
	_ = g.consumers().replyEach(i.x, g.consumers().all(), false, func(name, value []byte) {
		c := g.decodeConsumer(name, value)
		i.startMap(5)
		i.tellName(name)
		i.tellTime("seen-time", c.seen, i.date)
		i.tellTime("active-time", c.active, i.date)
		i.deliveries(g, c.owned(), false)
	})
}

func (i streamInfo) deliveries(g *streamGroup, from section, withOwners bool) {
	x, all := i.x, from.all()
	i.tellCount("pel-count", all.Len())
	i.label("pending")
	_ = from.replyEach(i.x, all.Edge(i.most, false), false, func(name, value []byte) {
		d := g.listed(name, value)
		if withOwners {
			x.Out = resp.AppendBulk(d.id.appendReply(resp.AppendArray(x.Out, 4)), d.owner)
		} else {
			x.Out = d.id.appendReply(resp.AppendArray(x.Out, 3))
		}
		x.Out = resp.AppendInt(resp.AppendInt(x.Out, i.date(d.at)), d.count)
	})
}

func (i streamInfo) consumersInBrief(group []byte) error {
	g := i.group(group)
	if g == nil {
		return errNoGroup(i.Name, group)
	}
	return g.consumers().replyEach(i.x, g.consumers().all(), false, func(name, value []byte) {
		c := g.decodeConsumer(name, value)
		i.startMap(4)
		i.tellName(name)
		i.tellCount("pending", c.owned().all().Len())
		i.tellTime("idle", c.seen, i.since)
		i.tellTime("inactive", c.active, i.since)
	})
}
